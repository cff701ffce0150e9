# One replica that did not hear a delayed spectator ended the room for all

**Found by** a model tester of the core. Spectators with a delay of 100 s were refused with `RoomEnded` after 166 of 1,200 frames, in 12 of 12 rooms,
when one server was cut off after the end. A spectator that merely could not reach one of the three servers failed too.

**Cause.** Each replica judged by its own connections whether a spectator was left. One without any retired after 60 s, and its tombstone removed the others.

| Option | Verdict |
|---|---|
| Count a peer's report of the last frame's age as a spectator | Rejected. Those reports never stop, so two replicas would keep each other for an hour |
| Report only connected spectators | Rejected. A cut-off replica gets no report, and a spectator that is offline for 30 s has no connection anywhere |
| **Share a deadline, as an age of the last frame** | Chosen. It merges by its maximum, so every replica can repeat it without extending it |

**Fix.** The deadline is 60 s after the longest delay, and at least 20 s after any replica last had a spectator's connection. Each ended replica reports it
once a second, and stays until it has passed. A replica that hears no other stays until 5 s after it does again. The limit of 62 minutes is unchanged.

**Tests.** `replica_that_never_hears_the_spectator_outlasts_its_delay` and `replica_that_hears_no_other_does_not_end_the_room` fail without the fix.

**Cost.** A room keeps its log for the whole delay, also if its spectator has left. A replica whose peers are both gone keeps it for 62 minutes.
A server of `c8de75d` ignores the report, so the fault remains during an upgrade.
