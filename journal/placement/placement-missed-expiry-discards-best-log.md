# A long full stop discarded a room's best log

**Found by** a model tester of a [fix for expired rooms](../operations/ops-returning-server-expired-rooms.md). After a full stop longer than the retention, one disk was wiped and a lagging server ran on an empty volume for 12 s.
12 of 12 live matches then gave 404. Without that fix they all recovered.

**Cause.** Our regression. The absence showed only that the room could have expired, yet it ended in a deletion.

**Fix.** That change is undone, because the bug that it closed costs only 15 minutes of 503.

**Test.** `a_full_stop_longer_than_the_retention_discards_no_log_beside_two_empty_disks` failed before.
