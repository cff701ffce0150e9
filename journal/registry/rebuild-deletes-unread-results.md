# A rebuild deleted results that no reader could get

**Found** by two testers independently, on real processes. With `retention-s` 60, the registry had no leader for 75 s, and the feed gave 503. After the rebuild or the import, a complete feed lacked the rooms that had ended before, and their results were deleted from intact disks.

**Cause.** A holder reports a result's age by its own running time, which includes the outage. A sweep kept that age for a room that it did not know, and closed one that was past its retention without a row.

| Option | Verdict |
|---|---|
| Stop the archive's clock without a leader | A server on a full disk needs that clock to free space before it reaches the registry. Ages also order the rooms of a key. |
| Subtract the time since the holder last heard a leader | It is in memory only, and operators restart servers in a long outage. |
| **A sweep starts every retention again,** as it did for the rooms that it knew | Chosen |

**Cost.** After a rebuild or the upgrade, results stay for up to one more retention. A pack can still hold results that the lost registry had closed, about 1/32 of a retention's worth, and those return after a restart and a rebuild.
At the upgrade they do not: a result that had expired before the first upgraded start is reported without a retention.

My first version kept that start's time in memory, and I noted the restart as a limit. The next tester restarted the servers during a blocked import, and the feed had 0 of 12 results. The retention clock of that start is now in a file until the import.
`a_sweep_after_an_upgrade_drops_only_the_results_that_had_expired_before_it` failed before that.

A reviewer found two more gaps by reading. The file went after the import's first stage, so a restart before the second brought expired results back. And a failed write only warned, so the next start took its own time and dropped unread results.
The file now outlasts the second stage, and the write is repeated. `a_restart_between_the_stages_of_an_import_restores_no_expired_result` and `a_failed_write_of_the_upgrade_time_drops_no_unread_result` failed before that.

**Tests.** `a_sweep_keeps_a_result_that_is_older_than_its_retention` failed before the fix. Two tests asserted the exact second at which an adopted result expires, and now assert that of the new rule:
`an_expiry_from_before_an_outage_closes_no_adopted_result` and `a_key_of_a_live_and_an_ended_room_without_players_is_refused_until_it_has_expired_for_the_ended_one`.
