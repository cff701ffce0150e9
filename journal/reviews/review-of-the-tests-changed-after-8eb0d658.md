# Review of the tests changed after `8eb0d658`

By a tester who wrote none of them, by reading only, through `2ca6fdce`. Items 1, 2, 3, 5 and 6 were then acted on, and those changes have had no second review. The test of item 4 was seen to fail without its fix.

**Verdict:** no replaced test hides a regression that I could show. One is weaker (1), one has a dead case (2), and one can fail on a busy host (3).

## To change

1. **Weaker: `new_owners_deny_nothing_for_as_long_as_publications_are_outstanding`** (e581b3d8). Its checks for a 404 or a second room remain. But the old precondition
   showed that a *request* met a missing publication; the new one shows only that over 10% of the records are late. With several owners per room, every request may still find one.
   The commit says that the old 503s came from the registry, so the old test may not have shown that either. Assert that some room has no record on any of its new owners.
2. **Dead case: `seat_whose_leave_crosses_the_last_frame_is_not_silent`.** `flat_map(|count| [(count, false)])` never sets `has_failover`, so the test looks as if it covered a failover.
   If `true` fails, that is an unlisted known issue; otherwise enable it.
3. **Can fail by load: `the_address_of_a_dropped_gateway_is_free_at_once`.** The drop waits at most 5 s for SCHED_IDLE threads, 50 times. Real servers exceed that beside
   8 busy processes on their CPU , and need seconds beside 4.
4. **May pass without its fix: `undrain_waits_for_a_slow_disk`.** It removes the impairment as soon as `undrain` returns, and asserts nothing about a sync that is still running. A host stall can only make it pass.
5. **`batches_shrink_until_they_beat_the_timeout...`** models only a duration that is proportional to the size. A fixed latency pins the size at 1.
6. **`an_invalid_variable_is_named_and_not_printed`** lacks an invalid port.
7. **`padded_variables_work_and_a_download_may_take_minutes`** has no timeout on `accept`, so it hangs if `HTTP_PROXY` is set without `NO_PROXY`. A stall must last 15 s to fail it.
8. **`the_feed_delivers_an_exported_result_whose_three_disks_are_lost`** must finish its restarts within the 60 s retention. Only a very long stall fails it. It has one lost room, so the path for over 64 is untested.

## Replaced or changed, and acceptable

| Test | Judgement |
|---|---|
| `a_death_and_a_restart_among_15000...`, 128 callers | Same rooms, limits and faults. `create_room` retries, so a 503 of the new back-pressure does not fail it. The 45 s limit is still wall-clock, with 16 s measured. |
| `two_logs_of_an_earlier_release_recover_...` | Reversed on purpose: it now requires a pause where it required a recovery. That trades availability for the fork, and KNOWN_ISSUES.md lists it. The case without a watermark has its own test. |
| `a_drain_that_leaves_one_server_is_a_handover`, `stop_gradually`, `an_empty_disk_is_not_ready_...` | Stricter: they require that the drain does not complete. The first one's name is now half wrong. Its simultaneous case fixes which node completes, so a change of timing can flip it (deterministic). |
| `servers_that_are_added_after_a_scale_in...` | Was an expected failure; one drain must now stay open. |
| `no_drained_server_is_needed_again` (new) | Exempts a reboot while the drained server is still a listed voter, and up to 250 ms before its exit. maintenance.md documents only the first. |
| Reconnect tests, 19.x to 20.0 s, and both checkers | Stricter; the 21 s side is unchanged or earlier. Presence unit tests shift by the margin, with the same total. |
| `replica_that_learns_of_a_recovery_late_...` | Counts from the resumption, as the promise does; its interval narrows from 1.6 to 0.5 s. |
| `seat_that_drops_or_leaves_after_the_last_frame...` | Same verdict. The leave is now forged with `edit_upstream`, since the real one is the fixed case. |
| Two `..._keeps_the_seats_of_an_undecided_tie` | The returning seat withholds reports to keep the tie; same assertions. |
| `a_result_that_expired_while_its_server_was_absent...`, the upgrade's tests | Stricter: all nodes, and a partition too. |
| `an_old_and_an_empty_disk...` | Replaced by 12 seeds. The case without players and without a delay is left out, and journal/registry/audits.md says so. At 5ceeba3f KNOWN_ISSUES.md still names the deleted test, and should name that remainder. |
| Freeze checker (8ac909f0) | Stricter, so wall-clock scenarios that assert `clean_match_share` get less excuse from a host's repeated short stalls. Watch those in CI. |
| Bevy `known_issue_list_...` | Narrowed to a direct dependency; the rest has a stronger test. |

The new cluster, replication, metadata, node and simulator tests run on virtual time with fixed seeds.

`deep_random_operations_of_the_manual` (2ca6fdce) is ignored by default. Its seed fixes no timing and each wait has a wall-clock timeout, so a failure may not repeat. It asserts exit status 0 for every planned drain.
