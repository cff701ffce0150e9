# A leave decided a desync early, and named correct seats

**Found by** a model tester of [the fix for failovers](record-failover-hides-desync.md). Two of five seats differed in the same way while two others were offline for 1 s, and one of the first two left. The result named all five.

**Cause.** That fix let a departure, and an earlier one a backfill, vote with the reports that there were. Two beat one, and the correct seat lost its vote.

**Fix.** A departure or a backfill names only its own seat, and only if all missing reports together could not make its side win.

**Test.** `a_leave_names_no_seat_that_missing_reports_could_clear` fails without the fix. **Cost.** A backfill in such an outage can leave its differing seat unnamed.
