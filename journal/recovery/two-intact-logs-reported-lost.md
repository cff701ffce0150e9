# Two intact logs were reported as lost after 30 minutes

**Found by** a model tester on real processes. Server C misses a room's creation, and hosts B and C lose power. C returns at once and B after 30 minutes. The room gave 410 beside two intact logs.

**Cause.** C's [watermark](admission-times.md) passed its admission time while the room waited for B, so C might have deleted the room, and counted in no quorum. Yet C had told A all along that it had never had the room. Nothing kept that fact.

| Option | Verdict |
|---|---|
| Store each tombstone's time, so that a restart does not date it again | The tester's proposal. It passes only on an idle cluster: under load C makes and deletes new tombstones |
| A remembers C's earlier answer | B may have the better log and decide. A may restart |
| C deletes no tombstone while it is polled, or while two servers are down | One room that waits for a dead server would keep millions |
| The registry's "live" and a search of all servers override the watermark | Also covers a C that nobody reaches. A recovery would then rest on the registry, which a sweep can mislead, and no model has both. On paper only |
| **C stores that it has nothing of the room** | Chosen |

A replica without a quorum sends `RecordAbsence` to each voter whose disk counts as a log, has no entry, and cannot have deleted the room. The message names the watermark that the sender saw.
C stores a tombstone with a flag, unless that watermark has risen: the sender may have been paused while the match ended. A state with the flag reports no watermark, like one that has joined.
The tombstone does not expire until it has held a log. A backup that has it says no more than a backup from before the deletions.

**Cost.** One more message and one more state flag. A room that never reaches C again leaves 256 bytes in its WAL.

**What remains.** If neither A nor B reaches C for 30 minutes and one of them has rebooted, the answers equal those of a backup beside a stale log, and the room is reported as lost.
That needs both to fail before C is replaced, which takes 3 to 20 s, in a cluster whose registry keeps its leader.

**Tests.** `two_logs_recover_beside_a_node_that_one_of_them_has_polled_before_its_deletions` failed before the fix. The planted bug `late-absence-record` omits the check of the watermark.
The models `recorded_absence` and `expiry_after_a_recorded_absence` start from the stored fact.
