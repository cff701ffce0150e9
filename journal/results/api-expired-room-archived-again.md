# An expired room was archived again

**Found by** a model tester of the API. With `retention-s` 60, a pause of one server brought back 40 to 62 of 2,000 expired rooms, some without a
replay. Those then blocked a drain and readiness.

**Cause.** An ended replica lives for 60 s or more, so it can outlive its result. Any change of its status then looked like a new end.

**Fix.** The archive remembers an expired room while the node has its replica, and the control plane treats that replica as removed. The record's
pack is kept for that time. A flag on the replica, as the report suggested, would not survive a restart, which restores the replica from the WAL.

**Tests.** `a_replica_that_outlives_its_result_is_not_archived_again` and `an_expired_room_is_remembered_across_restarts_until_its_replica_is_gone`.

**Cost.** With a retention of a few minutes or less, a pack can stay on the disk until its last replica retires.
