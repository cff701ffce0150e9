# A referee's verdict, and the backend's pause

## Problem

Two players who each claim the win end their duel at once, with a null outcome. A tournament also has technical breaks, and a break of over 20 s cost the absent player the seat.
Both decisions must survive a failover and a restart, and games of 96f8036 must play through them.

## Where the state is

| Option | Verdict |
|---|---|
| New entry tags, and a `Feature` | Rejected. A client of 96f8036 fails on an unknown tag and is refused for an unknown feature, so a backend would have to know every player's build. |
| The registry | Rejected. No frame may wait for it, and a pause must be ordered with the frames. |
| **An annotation with the whole state** (`Supervision`) | Chosen. Old clients skip it. It needs no replication rule, and a client that starts from a checkpoint learns the state from the next one. |

Snapshots must not have it, because clients of all releases compare their digests. Servers' checkpoints have it as a suffix, which is empty in other rooms. A frame reads two flags that fit the padding of `History`.
Results of version 4 have one more field. No release has stored that version; the fixtures of the four releases cover versions 1 to 3.

## The verdict

The first plan was one request that records the verdict and ends the match. It does not solve the problem: the liar's and the winner's outcomes end the match within one round trip, before any referee,
and a result cannot change afterwards, because the feed, webhooks and the bucket have copied it. So a room must know in advance that a verdict will come.

- **A field of the creation** would be the most direct, but it is part of what an idempotency key is bound to, and of two stored formats. Issuing the referee token logs the fact instead.
- **A referee with a UDP grant** needs a new token version, and a relay for its action, because followers serve spectators. A referee is a server of the studio, so it can call HTTP. Its token is a keyed hash of the room id.
- The wait is 10 s, also if the players agree, since they may collude. A referee without a delay needs well under a second.

## The pause

A pause is the sequencer closing no frames. Seats expire on room time, so that alone stops their expiry. Three things did not follow by themselves:

1. **Clients time out** after `pause_timeout_ms` without an entry, which can be 1 s. The leader therefore repeats the annotation every 500 ms, about 12 bytes. The same entries count the pause's duration and the wait for a verdict,
   so both limits survive restarts without a clock. Without the limit of one hour, a forgotten room would hold its capacity for good.
2. **The path for outages is wrong for a pause.** There clients sample 750 ms of inputs, and the leader closes those at once afterwards. In a tournament that is 45 blind frames.
   A client now drops its schedule while the log is paused, so it runs no tick, and the leader starts a new schedule 200 ms ahead when it logs the resumption.
   That lead must stay below the 300 ms beyond which a client runs on at half speed instead of waiting.
3. **Admission** extrapolates the measured CPU only for rooms that have not started. A paused room now counts as one of those, so that its load is not given to others.

Pause and resume are planned against a count of changes, like a kick against a generation, so a late retransmission cannot undo the opposite request.

## Results

Simulated on three production nodes, in `crates/node/tests/rooms/supervision.rs`:

| Case | Result |
|---|---|
| Pauses of 0 to 3 s, round trips of 20 and 150 ms | No missed input, no frozen frame, no step of over 2 frames |
| A pause of 10 s with a window of 3 s and `pause_timeout_ms` of 1 s | A relaunched player keeps the seat. One who stays away expires after the rest of the window. |
| The leader dies 0 to 30 ms after a pause, a resumption or a verdict is requested | The request, repeated if it failed, takes effect once |
| All nodes restart, with and without their markers | The pause, the wait for a verdict and the verdict remain |

With real sockets and disks, `crates/server/tests/supervision.rs` drains the leader of a paused room and restarts all servers twice, and `earlier_release.rs` takes games of 96f8036 through a pause to a verdict.
Six of the eight simulated tests failed in a build in which the client kept its schedule in a pause, and the last checksum ended a match that awaited its verdict.
The simulator's random seeds do not draw pauses or verdicts.
