# A returning server kept finished matches as paused rooms

**Found by** a tester of operations. A crashed server returned after a deploy had emptied the other disks, reported 14 paused rooms, and could not drain.

**Cause.** Only tombstones told a replica of its room's end, and a deploy does not hand those over.

**Fix.** A replica that has had no leader for 3 s, and cannot recover, searches the directory. It retires if some server has the replay and none has a replica with the end,
which would tell it by itself. A room that the directory does not know is kept: the other servers may have been started on the wrong volumes.

**Test.** `a_returning_server_discards_the_replicas_of_rooms_that_are_archived`.

**Cost.** One search for each paused replica every 3 s, and at most 128 a second for a node. If the replay has expired, the replica still blocks a drain for 15 minutes; the error names it.
