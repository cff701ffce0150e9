# A removed replica could drop its tail, or its files, while they were the second copy

**Found by** the author of [the retired files](retired-history-files.md), as that design's limits. The successor of an unreachable voter
votes before it has the prefix, so the removed replica's entries can be one of only two copies for minutes.

| Case | Cause | Fix |
|---|---|---|
| A power loss right after the removal | The tombstone was durable before the tail was in the files | The WAL keeps the log's records until that write ends. A start that finds a log before a tombstone writes its tail again |
| The write fails, as on a low disk | It was tried once | The tail stays in memory, serves repairs from there, and is written every 10 s |
| No successor is reachable for 30 minutes | The files went with the tombstone | The tombstone stays while a successor is down and has not departed, or depends on the files |

Delaying the tombstone until the tail is stored looked simpler. But a removed replica answers nobody, and on a low disk it would stay so.

**Tests,** in the simulator: `the_tail_of_a_removed_replica_survives_a_power_loss_after_its_tombstone`,
`the_tail_of_a_removed_replica_is_written_once_the_disk_has_space` and `retired_files_do_not_expire_while_their_successors_are_down`.

**Cost.** A restart may write a tail a second time. **Limit.** After a failed write the WAL does release the records, because a WAL that releases
nothing would fill the low disk and could then never shrink. A low disk and a restart together so count as that disk's loss.
