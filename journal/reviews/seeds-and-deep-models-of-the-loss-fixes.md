# 20,000 untried seeds, and seven deep models

**Question.** Do new seeds find a loss or a wrong answer? Seeds 731000000..731020000 all ran, simulated, on a release build of `8eb0d658`, which precedes the fixes below.

No seed had a conflicting, altered or lost frame, or a broken invariant of replication. 35 failed.

| Failure | Seeds | Example | Traced |
|---|---|---|---|
| A slow creation or denial beside a server with a small MTU | 19 | 731001266 | No |
| The same beside a hung learner | 1 | 731019888 | No |
| A stall over the limit, of 302 to 428 ms | 10 | 731005773 | No |
| **404 for a room that exists** | 1 | 731017617 | From the order of the faults: an old and an empty disk among three rebooted voters. It passes since [the audits](../registry/audits.md) |
| **A listing omits a room** | 1 | 731007878 | From the order of the faults: all three voters had damaged disks, and the recovery kept a log. It still fails, for another room |
| The feed gives 503 for 70 s while all servers run | 1 | 731006683 | The registry's leader hands over to a run that has ended |
| A server is not ready within 30 s | 1 | 731000895 | No |
| A player that keeps relaunching is refused 29 s after its match's end, in a scale-in | 1 | 731001092 | No |

The last two pass on a later build, which may only be another trace.

## Deep models

These ran to their end with [the recorded absence](../recovery/two-intact-logs-reported-lost.md) and without the exception for undated voters, on three shared CPUs. So did all 39 small ones. The other 28 deep ones were not run.

| Model | States | Seconds |
|---|---|---|
| `deep_recorded_absence` | 1,290,374 | 13 |
| `deep_late_undated_voter` | 3,736,544 | 47 |
| `deep_expiries_after_a_move` | 17,801,762 | 314 |
| `deep_expiry_beside_checkpoint` | 9,709,706 | 148 |
| `deep_process_restarts` | 14,263,727 | 125 |
| `deep_stale_marker` | 26,290,760 | 162 |
| `deep_old_disk` | 25,629,845 | 82 |
