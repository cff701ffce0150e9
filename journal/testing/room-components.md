# The room's components

**Problem.** `Room` had 22 fields and eight files of methods that all read them, a `Player` held the state of six unrelated jobs, and
the crate had no tests of its own. Five files decided the reconnect window, and two of them disagreed ([reconnect window](../seats/reconnect-window.md)).

| Decision | Alternative | Why |
|---|---|---|
| A role enum, built anew at each change of the leader | Optional fields that each handler resets | One time served as both the leader's next report and a follower's next subscription. Now nothing of a role outlives its term. |
| An ended room has no sequencer | Keep it for the `Finished` entries | They need only a set of seats, and the tail, inputs and checksum ring are freed. |
| Components borrow each other through two structs, one for sequencing and one for delivery | Queues of events between them | No copy on the frame path, and each struct lists what that side may touch. |
| One array of deadlines, indexed by an enum | A field for each | The progress timer is the one that wakes no room: a report of its own would not share a frame's datagrams. |
| Lateness budgets live in the leader's deadline policy, behind a set of late seats | In each player | A punctual message does not read them, and a player's per-frame state is 32 bytes. Relay and recovery state are behind one pointer. |

Times are still plain microseconds, as in the crates on both sides, and `Connection` is not yet split into a hot and a cold part, apart
from its handshake's nonces. The cost of a frame was not measured for this change.

The rules of sequencing and delivery were meant to stay the same. In one simulated run each of `mixed-networks.toml`, before and after,
probe latency was 24.4 ms at p50 and 27.9 ms at p99 in both, mean rollback depth 4.83 and 4.82 frames, misses 0.167 and 0.165 times the
reference, and freezes 1.22 and 1.28 times. Neighbouring commits gave freezes of 1.15 and 1.46 times.

One of the 60 session tests caught a slip: I had taken "this replica
has recorded no contact" for "this replica has no connection", but a follower gets its hello before it knows that entry 0 is committed.
