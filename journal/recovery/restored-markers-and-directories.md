# Four faults in the fix of copied markers

**Found** by a new tester who was asked to break [that fix](marker-vouches-for-copies.md), on real processes, each in every run. The first two were regressions: the fix had begun to read copies of markers, as lower bounds.

| Fault | Effect | Cause | Fix |
|---|---|---|---|
| A backup's marker lies beside the current one | A restored disk was "unverified", not "outdated". With a second damaged disk, matches ended with 376 of 577 confirmed frames. | The copy matched the backup, and any match outranked a marker that shows a loss | Only a proof outranks it |
| An old copy of the marker is put back after a reboot | Three intact disks were "outdated" for good, and every match was lost | The oldest needed batch rises, so in a copy it is no lower bound of what the disk must have | Only a proof is compared on it |
| A directory is restored in place, after a run with another marker directory | It was "verified", and with a second one matches ended with 255 of 580 frames | An overwrite keeps the inode that identifies the disk | Each start replaces `identity.toml`, so any run changes the identity |
| A start finds a corrupt WAL and is then refused | The next start was "unverified" | The damaged segments had moved to the quarantine before the verdict was stored | The WAL reports the damage until it has had an append |

For the last one I first meant to count any quarantine as corruption. A quarantine stays for as long as one of its rooms is lost, so that disk would be outdated after every reboot. A flag file would need another write on a disk that may be full.
The quarantine already has a copy of the newest valid segment, and an append always begins a new one, so comparing the two needs no new state. The registry's WAL deleted its quarantine before opening, and now does so afterwards.

The next tester killed a start between the replacement and the marker's write, which a directory sync separated, and the disk was unverified. The marker is now written first, and the rename follows without a sync between them.

**Cost.** Three more syncs at each start. A kill between those two system calls makes the next start unverified. A full disk keeps its identity, with a warning. A marker that is no proof does not expose a missing oldest segment.

**Tests.** These three failed before the fix: `a_copy_of_a_marker_does_not_hide_the_loss_that_another_marker_shows`, `a_copy_of_a_marker_does_not_outdate_a_disk_that_has_since_released_batches` and `damage_is_reported_until_a_batch_is_appended`.
`a_directory_that_is_restored_in_place_after_a_run_without_its_marker_needs_both_others` runs on real processes.
