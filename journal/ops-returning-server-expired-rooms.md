# A returning server turned expired rooms into paused ones

**Found by** a model tester of operations, against [an earlier fix](ops-finished-rooms-block-drain.md). One of three servers drained and was replaced. Its matches ended and expired, and a deploy emptied
the other disks. When it returned, those rooms gave 503 in place of 404, and its next drain failed.

**Cause.** A drain on three servers leaves live replicas on the disk, and only a record or a tombstone told them of their room's end.

**Fix.** Every thread records a complete drain, after which its disk may be emptied anyway. The next run discards a restored replica that has had no leader for 3 s, if all its members have answered or left for good and no recovery is possible.

**Test.** `a_drained_server_discards_the_replicas_of_expired_rooms`. **Cost.** One small file write at the end of a drain.

**Still open** after a crash: the replica stays for 15 minutes. The answers that it gets are those of a live room whose other disks are missing, and then it is the last copy of the match.
Telling the two apart needs a list of expired rooms that outlives deploys, which was not built. `known_issue_a_crashed_server_discards_the_replicas_of_expired_rooms` shows it.
