# After a majority was down for 15 minutes, the survivor's tombstone vetoed two intact logs

**Found by** a tester of the storage code. Two of three servers returned with their disks after 15.2 minutes. The rooms that the
survivor had led never recovered, and later gave 404.

**Cause.** A timer ended in a deletion: a replica was given up after 15 minutes without a leader. Its tombstone refuses every log
that is shorter than the discarded one, and a former leader's log ends with entries that nobody else got. The veto is right, because
the survivor cannot know what was committed. The deletion was wrong.

**Fix.** The 15 minutes count only while every member's node answers, so they now measure a recovery that fails with all the
evidence present. They also count if the replica has no committed entry, if the room is archived, or if it is known to be
unrecoverable. A silent node is awaited until the cluster counts it as departed and has three other servers. That is after its
drain, or after the longest match and the retention, when its rooms give 404 anyway. A cluster of three waits without a limit.

Storing the log of a given-up replica elsewhere was the alternative. It needs a new stored state, and saves only memory.

**Tests.** `a_room_is_archived_after_its_majority_was_down_for_15_minutes` and
`a_replica_is_given_up_15_minutes_after_the_other_members_have_answered_without_a_log`, in the simulator.

**Cost.** Paused rooms keep their memory, their polls and their alert until the lost servers are back, with any disk.
