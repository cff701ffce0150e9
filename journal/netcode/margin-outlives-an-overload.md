# The margin outlives an overload

**Symptom.** `matches_go_on_with_twice_the_packets_that_the_links_carry` failed in a full CI run of `5377e621`: latency
recovered after 9,466 ms, against a limit of 5,000. About 50 of the 240 rooms kept 30 ms of extra latency until their matches ended.
Seeds 2 to 8 passed, and all eight passed on `5a04d6c7`. No change between the two touches groups or the clock. They only moved the timing.

**Cause.** A server on a full link shrinks its groups about every 2.3 s, fills the link again, and grows them. A player resets its jitter
estimates and its margin for missed runs when its groups shrink. On the failing seed the last such attempt filled the link just as the
fault ended. The players measured that queue with fresh, fast estimates, the groups did not grow again, and so no further reset came.
The estimates take about a minute to fall.

**Wrong guess:** that the margin for missed runs was the whole cause. All four seats of the affected rooms were late in the same frames, so we
stopped counting a run in which the whole room is late. Five of eight seeds then failed. The jitter estimates measure the same queue.

**Fix.** The player resets the estimates a second time, 2 s after its groups last shrank. A room that never had groups is not affected.
A player on a jittery link learns its margin once more.

`latency_recovery_max_ms` on seeds 1 to 8, simulated:

| Build | Range | Seeds over 5,000 |
|---|---|---|
| `5a04d6c7` | 1,463-3,007 | 0 |
| Before the fix | 1,471-9,466 | 1 |
| Runs of a whole room not counted | 2,353-9,469 | 5 |
| Second reset after 3 s | 1,471-3,665 | 0 |
| **Second reset after 2 s** | 1,407-2,906 | 0 |

The test's seed, workload and limit are unchanged.

**What remains.** A queue that is too short-lived to start groups in a room still raises that room's margins for up to a minute.
