# The upgrade brought back expired rooms of threads that c8de75d had removed

**Found by** the author of [the fix for restarts](../operations/ops-fewer-threads-revive-expired-rooms.md). On real processes, 12 of 12 rooms that gave 404 were new results after the upgrade.

**Cause.** That release keeps a removed thread's logs in its WAL for good. Their records move to another thread and expire, and then they look like [rooms that never had one](../results/archive-fewer-threads-drop-unarchived-rooms.md).

| Evidence | Why it fails alone |
|---|---|
| The successor's member file lacks the thread | A room that never had a record would be dropped within its retention |
| The thread's stored retention clock is behind the successor's | An idle thread stores no clock, so a room that ended just before a crash would look old |

**Fix.** With both, and no record left to move, the rooms count as that much older, plus the 60 s for which a thread keeps an ended room.

**Test.** `expired_rooms_of_a_thread_that_c8de75d_removed_are_not_archived_again` opens a directory of that release. It has 9 records without the fix, and checks both rows above.
It replaces a test that only deleted the packs of a crashed server, which is exactly a server whose rooms must be archived.

**Cost.** That start reads the successor's index once more. Threads that were removed just before the upgrade needed [other evidence](upgrade-revives-rooms-of-just-removed-threads.md).
