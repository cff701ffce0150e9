# A review of the checks and promises that changed from 506e2db to deb259a

A model reviewer who wrote none of the fixes read every changed or removed line of a test, a checker and `docs/reference/guarantees.md`. No `#[ignore]` was added, and no limit, seed or checker exemption was relaxed.
The fixes were not reverted to see their tests fail.

## Checks

| Change | Verdict |
|---|---|
| `reconnect_with_fast_clock` counts the time of its fault as part of the absence | The earlier one was wrong: the absence exceeded its stated length. The end's case now has both limits |
| The expected failure for a 404 after a gradual full stop moved to `denials/minorities.rs` | Its 404 check passes because no room is created. A second test asserts that refusal, and its end |
| Keys after two crashes that follow a scale-in | Nine pairs, with the earlier one. Stricter |
| The move after a restart, a paused room's key, memory snapshots, late receipts | Their cases are kept, and more are added |
| The model's `has_absent_witness` | Off in the earlier configurations, whose properties are unchanged |
| A seed observes a late room for 25 s more | It fails in both cases, as before |
| The simulator ignores the start of a running server | The earlier behaviour was wrong. Four tests reach this. In `a_returning_zone_relieves_the_doubled_zone_and_not_a_slow_one` the simulator's own restart comes 4 s before the test's, so **its poll of readiness starts late, which is slightly weaker** |
| Two tests became expected failures: a crash loop during a recovery, and a seed that resolves only itself | Their assertions are unchanged. Both fixes were undone or narrowed after regressions, so **both bugs are open** |
| The narrow uplink's expected message, `freeze_share` | It also matched a metric that was not measured, and is now exact |

## The guarantees

| Change | Verdict |
|---|---|
| The refusal at 21 s has no exception for browsers; the rows on memory snapshots, former members and drained servers are narrower | Stricter |
| Every creation gives 503 "at once if only one voter is left with its disk" | **Weaker.** It is the price of [closing a wrong 404](../registry/fleet-minority-rooms-denied.md). One server down and one wiped now stop creation without a key |
| With two damaged disks that have also lost a recovery, a client "can still pause the match" | **A wider exclusion,** from [the fix for memory snapshots](../recovery/memory-snapshot-after-a-recovery.md). It adds a pause, and no changed frame |
| "Three or more" servers with empty disks that know only each other, in place of three | **A wider exclusion,** written after [a sweep](../registry/api-stalled-holder-hides-key.md) had a second room on four. The proof is the same: they look like a new cluster |
| A session that the logs do not name makes a recovery wait for the cluster | Less progress, for [a closed fork](../recovery/former-members-trust-relaunched-apps.md) |
| A relaunch shortly before a pause blocks a recovery from two servers | Weaker in words. The behaviour is older, and is a known issue |

## Known issues

All 56 tests named `known_issue_*` were run, and each failed with its expected message. Each file that has one is linked from the README, and each linked test file has one. Six lines have no test, and say so.

- The tests for the early readiness beside `c8de75d` and for a spectator that leaves it imitate that release, and do not run it.
- `known_issue_seeds_with_stalls_of_other_causes_pass` shows only that one of ten seeds stalls. Any change of a trace can alter its cause.

## Earlier reports that have neither a fix, a test nor a known issue

| Report | State |
|---|---|
| [History files](../storage/history-files.md) are not scrubbed | They are verified at a start and on a read |
| Rooms of 0.1.0 report `max_wait_ms` 200, and [waited 75](../netcode/longer-waits.md) | Not examined |
| A server that is sick only under load [sheds and regains its rooms](../placement/leader-preferences.md) | Damped, and not examined again |
| A refusal after 18.1 s, 194 refused first joins, a drain of over 60 s, a scale-out that refused 10 of 15 requests | Each was seen once, and never explained |
| 32% of keys refused under constant faults; `at_capacity` after a shortage of CPU time | Not measured again |
