# A drain left a room with a voter that cannot store the prefix

**Found by** the full CI at 07bf27f. `a_drain_abandons_a_learner_that_cannot_store_the_prefix` timed out in one of 66 runs, and kept
no logs. Repeated on real processes with debug logs, eight at a time on a busy machine, it failed once in 40 runs.

**Wrong guess.** From the code I expected a false suspicion of the draining server, which lets its learner vote without the
prefix. The log had no suspicion before the exit.

## Cause

| Time | Event |
|---|---|
| 0 s | Server 0 begins to drain. The leader starts no move, although server 3 joined 60 ms earlier. It will try again after 250 to 750 ms, and meanwhile confirms every 100 ms that the other two copies count |
| 0.65 s | The leader adds server 3 as a learner, and stops confirming |
| 1.01 s | Server 0 has seen no move for a second, and its last confirmation holds for 500 ms. It exits. Only a leader knows of a learner |
| 1.19 s | Server 0 is suspected, so the learner becomes a voter without the prefix, as for a dead voter |
| Later | Server 3 never stores the prefix. Nothing replaces it, and every starting server stays unready: "room lacks a copy" |

So it was two bugs. The first needs a retry between 0.5 and 1 s, hence the rarity. The second is a hang, and follows any death of a voter
whose replacement cannot write history files.

## Fixes

**A leader voids its confirmations** while it moves a replica of the draining node (`DrainPostponement`, every 100 ms). A move that starts in
the last 100 ms before the exit is still too late. That case equals a server that joins just after the exit, and the second fix covers it.

**A voter reports each failed write of its prefix,** and the leader replaces it like a slow voter: after 10 s, and without giving up a
zone. The old voter stays until the new one has the prefix. The record ends with a stored run, not with a timer.

| Other option | Why not |
|---|---|
| Replace a voter whose prefix makes no progress for some time | A restarted node verifies four prefixes at a time. With 500 large rooms, each waits about 8 s for its next step (extrapolated from 8 MB/s), so a busy node would look stuck, and lose rooms when that costs most |
| Failed history writes make the whole node unhealthy | It would move all its rooms, though an ordinary match has no prefix |
| Require a confirmation from after the second without a move | The same window of 100 ms, but the drain would report live rooms as its blocker during that second |

**Tests,** on virtual time. Both failed before the fix: `a_drain_waits_for_a_move_that_starts_after_its_confirmation` and
`a_voter_that_cannot_store_the_prefix_is_replaced`. The process test is unchanged.
