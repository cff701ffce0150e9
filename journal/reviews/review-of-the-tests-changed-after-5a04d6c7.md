# Review of the tests changed after `5a04d6c7`

Three model reviewers, who had written none of the changes, read every change to an existing test or CI script up to `7151e94b`. They ran no test.

Two replacements were weaker, and were made strict again: the private `tmpfs` and the slow server's counts ([both](../testing/wall-clock-tests.md)).
The delayed spectator of `96f8036` had lost its coverage, and has it back. The other changes are as strict, or follow a changed rule.

These gaps are open:

| Test | Gap | What closes it |
|---|---|---|
| `a_late_report_of_an_earlier_difference_lowers_the_first_frame` | The event's `minority_seats` is not asserted | Compare the whole event |
| `a_relayed_message_with_the_largest_fields_*` | A released game's checksum batch is not relayed at the size limit | Loop over both batches |
| `assert_key_is_bound` | It accepts 201 beside an inspection's 410 | Require `RoomLost` from both or neither |
| The simulator's backend | It accepts `RoomLost` for a key without checking that the room is lost | Record the id, and require it among the feed's lost rooms |
| `a_drained_server_discards_the_replicas_of_expired_rooms` | Deleted with the function that it called. Nothing shows that a drained server discards an expired room's log | A test through a real drain |
| `the_log_of_a_lost_match_is_discarded_once_the_retention_*` | It does not cover the minimum of 15 minutes | A second case with a short retention |
| `check_death_after_replacement` | It watches the blocked drain for only 1 s | Watch for 30 s |
| `.ci/isolate` | A failed `LD_PRELOAD` only warns | Assert that a sync takes 1 ms |
