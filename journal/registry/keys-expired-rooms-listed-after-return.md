# A returning server lists expired rooms that were once paused

**Open.** **Found by** a model tester of the [fix for paused rooms](api-stalled-holder-hides-key.md#a-paused-room), of which it is a regression. c8de75d does not have it.

**Symptom.** Two of six servers crash for 15 s, and all rooms recover. Another server drains, the rooms end and expire, and that server returns with its disk.
In two runs, 10 and 13 of 60 expired rooms were then listed with `state: null` and gave 503. By the code that lasts 10 minutes.

**Cause.** A stalled record is [removed only once the room has a replay](../results/stalled-room-stays-listed.md), so it stays in the `members` file while a recovered room runs. A start restores it with a new lifetime.

**Rejected, on paper: drop the record when a search finds a current leader and all replicas.** Each node searches on its own schedule, and a holder announces a room only when it inserts its own record.
If the owners have dropped theirs, and the room pauses again before the holder has dropped its own, nothing is announced. A power loss would then give the key a second room.
A safe removal needs holders that repeat the announcement, also during a drain, and a model test of that race. It was not attempted.

The fix for paused rooms stays, because a second room is worse than a stale listing.

**Test.** `known_issue_a_returning_server_does_not_list_an_expired_room_that_was_once_paused` is expected to fail.

**A more ordinary trigger.** A later model tester got the same after a restart of all servers of which one booted 15 s late: 19 to 44 of 60 expired rooms were listed, in three runs, and none at 506e2db.
