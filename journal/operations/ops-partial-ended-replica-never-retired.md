# A scale-in and a deploy left replicas of ended rooms paused

**Found by** a model tester of operations, on real processes and without any fault. One of four servers was removed within a minute of the matches' end, and the others were
deployed with empty disks. 12 of 60 rooms stayed paused for 15 minutes, and once their results had expired they gave 503 and failed a drain.

**Cause.** The leader of an ended room sent the start of its log to the wiped member, and stepped down because the third member was gone. The wiped node also downloaded the record.
A [search](ops-finished-rooms-block-drain.md) keeps such a replica while some holder has one with the end, and a holder with a record reported any local replica as that. So the partial replica kept itself.

**Fix.** A holder does not report a replica that has neither a leader nor an end in its log. If the other replicas outlive the record, no search finds it any more. The local archive
remembers the expiry, so the replica is then discarded once every member has answered or left.

**Rejected,** on paper: reporting only replicas that have committed the end. After a restart they may all hold it uncommitted, and would discard the frames that a returning player is owed.

**Tests.** `a_deploy_after_a_scale_in_leaves_no_partial_replica_of_an_archived_room` failed before, and `…_of_an_expired_room` also with only the first part of the fix.
The first version of both passed without the fix, because the simulator had restarted the removed server.

**Cost.** None in formats. A lagging replica with a record is now discarded while the other two are silent, as one without a record already was.
