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

**A low disk.** At first the WAL released the records after a failed write, because a WAL that releases nothing fills the low disk and can then never
shrink. A restart then lost the tail. Only keeping the records would have traded that loss for a stopped server. But the write moves bytes out of the WAL,
so it may now use the first half of the WAL's reserve, and the WAL always keeps the records until it succeeds. Both
`the_tail_of_a_removed_replica_moves_from_the_wal_to_its_files_on_a_low_disk` and `the_wal_keeps_the_tail_of_a_removed_replica_while_its_write_fails` fail without that.
A first test with a power loss passed without the fix: the power loss also removed the unsynchronized file that filled the disk.

**Cost.** A restart may write a tail a second time. With less than half of the reserve left, the WAL grows until three voters have the prefix.
