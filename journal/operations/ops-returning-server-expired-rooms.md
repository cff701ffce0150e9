# A returning server turned expired rooms into paused ones

**Found by** a model tester of operations, against [an earlier fix](ops-finished-rooms-block-drain.md). One of three servers drained and was replaced. Its matches ended and expired, and a deploy emptied
the other disks. When it returned, those rooms gave 503 in place of 404, and its next drain failed.

**Cause.** A drain on three servers leaves live replicas on the disk, and only a record or a tombstone told them of their room's end.

**Fix.** Every thread records a complete drain, after which its disk may be emptied anyway. The next run discards a restored replica that has had no leader for 3 s, if all its members have answered or left for good and no recovery is possible.

**Test.** `a_drained_server_discards_the_replicas_of_expired_rooms`. **Cost.** One small file write at the end of a drain.

## After a crash

The replica stayed for 15 minutes. The answers that it gets are those of a live room whose other two disks are missing, and then it is the last copy of the match. Two reviews, on paper, found no evidence that tells them apart:

| Evidence | Why it fails |
|---|---|
| All members answer, and no recovery is possible | Two servers on the wrong volumes answer the same, and one of them may return with its log |
| The members have run for 15 minutes | Nothing alerts on their wrong volumes while the last replica is down |
| The cluster has had no room that names this node since its crash | Sound, but it needs a round of all nodes and a record that each new disk inherits. That is a new rule of the directory, which needs a model first |

**A failed attempt** (ade287e). A room cannot have expired unless the replica was out of contact for longer than the retention. So each run measured its downtime, and discarded a replica at once
after such an absence, if every member had answered and none had a log. That [lost live matches](../placement/placement-missed-expiry-discards-best-log.md), and was undone.

**Fixed** if the other members [have kept running](../results/deleted-room-returns-with-a-crashed-server.md), and **not fixed** otherwise. `known_issue_a_crashed_server_discards_the_replicas_of_expired_rooms` shows it. The table's last row is left to try.
