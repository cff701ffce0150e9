# Every place that deletes or replaces stored data, and what makes it safe

Five bugs had one shape: a log was discarded on a timer or on a peer's word, and a later step was expected to restore its copies.
This list was made to find the rest. The standard is that of a commit: what one disk discards must be on two others, or stay on this one.

| Data | Place | What proves it safe | Verdict |
|---|---|---|---|
| The end of a log | `Log::merge` truncates | A leader of a higher ballot has other entries there. Committed ones go only in a new epoch | Model check |
| A tail in memory and in the WAL | `Replica::compact` | The run is synced in the history files first | Sound |
| A whole tail | `install_checkpoint`, far behind | Nothing did. Now two voters have acknowledged the prefix | [Fixed](../recovery/recovery-checkpoint-discards-confirmed-tail.md) |
| A whole tail | `install_checkpoint`, the leader lacks the gap | The tail is useless without the gap, and the gap's holder has both | Argued there |
| A whole log | `discard_conflicting_prefix`, an invalid entry | It contradicts the leader's log, or cannot be decoded | Sound |
| A whole log | Removal by a configuration | Three other voters have the tail. The rest goes to the retired files | [Fixed](removed-tails.md) for a power loss and a failed write |
| A whole log | An ended room expires | Only the local record did. Now another node has acknowledged one too | [Fixed](../results/api-low-disk-drops-unarchived-log.md) |
| A whole log | A peer's ended tombstone | Nothing did. Now the local record is stored | Fixed there |
| A whole log | 15 minutes without a leader | Nothing did. Now all members have answered for that long | [Fixed](storage-given-up-replica-vetoes-intact-logs.md) in part, and [removed](timers-deleted-intact-logs.md) later |
| A whole log | `is_log_obsolete` | The boots of all other members still run, and have nothing of the room | [Argued there](../results/deleted-room-returns-with-a-crashed-server.md) |
| An ended room's log | A removed thread's snapshot | Nothing did. Now its record is stored first | [Fixed](../results/archive-fewer-threads-drop-unarchived-rooms.md) |
| Retired history files | `RetiredFiles::advance` | Three voters have the prefix, or this voter has, or the room has an ended tombstone, which now implies two records | Sound |
| Retired history files | The tombstone expires | Only a timer did. Now every successor runs or has departed, and none depends on the files | [Fixed](removed-tails.md) |
| Unknown history files | The same, after a start | No replica or tombstone names them, and no quarantine is left | [Fixed](storage-history-files-leak-after-wal-damage.md) a leak |
| Blocks of a history file | A repair overwrites them | The new run leads to the checkpoint's chain hash | Sound |
| WAL segments | `advance_release` | Every room's snapshot from a later batch is durable | Sound; [also after a restart](wal-bases-after-a-restart.md) |
| The end of the WAL | A torn or corrupt record | Anything but a torn tail is quarantined | Sound |
| A quarantine | `remove_after_repair` | Each of its rooms is archived, or runs without that boot | Sound |
| A tombstone | After 30 minutes | The deletion watermark is durable first | See [lone logs](../recovery/lone-logs.md) |
| A pack | `Store::release_pack` | All its records have expired, or have a newer copy in another pack | Sound |
| A pack | `ArchiveFiles::open` | Its index was read without an error, and has no intact record | Sound: peers restore the records |
| A pack, a replay file | Adoption, migration | The new pack is synced, and every record was read | Sound |
