# Checkpoints in the model check

**Problem.** A replacement can vote with only a checkpoint and the tail, and no model had a log long enough to flush.

**Choice.** Such a configuration starts with one flushed block. Loading entries and fetching the prefix are steps of the scheduler, and a flush is an
action with a budget. Old disks that differ only in how many of the initial frames they hold are skipped.

**The first version could not fail.** It passed with both bugs that I then planted.

| Bug | Why it passed | Change |
|---|---|---|
| A checkpoint is acknowledged but not written | After a restart that is one old disk, which the room survives | A restart with all records must restore the same log |
| A replica without its prefix votes as if it had no log | The move took the budget that the deciding election needs, and the prefix arrived at once | `checkpoint_vote` starts after the move, and withholds the prefix while the network is split |

Each now fails one small configuration. Without them no configuration found a fault.

## The deep configurations after the changes to epochs and lone logs

[Replication](../../docs/internals/replication.md#model-check) lists some, and these passed too. `deep_stale_configuration`, `deep_move_with_two_restarts`, `deep_power_loss`, `deep_sessions_with_two_restarts` were not rerun to their end. The models delete no
tombstones, so only scripted tests cover the [deletion watermark](../recovery/lone-logs.md).

| Configuration | States |
|---|---|
| `deep_move_with_old_disk` | 14,198,324 |
| `deep_reordered_recovery` | 2,620,716 |
| `deep_sessions` | 21,443,488 |
| `deep_election` | 4,029,853 |
| `deep_two_moves` | 41,638,269 |
| `deep_two_wiped_disks_in_a_partition` | 4,048,562 |
| `deep_reordering` | 2,802,392 |
| `deep_former_members` | 42,545,821 |
