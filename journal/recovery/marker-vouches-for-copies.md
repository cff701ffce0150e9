# The marker vouched for copies of itself and of its disk

**Found by** a tester's scripts on real processes. In both, six of six matches resumed with other frames than their players had confirmed.

- `host-copied-marker-verifies-old-disk`: one server's two volumes were restored from a file-level backup. The marker was bound to the kernel's boot id and its inode number, and each `tmpfs` numbers its inodes from the start. A `cp` over the marker even keeps the inode.
- `host-stale-marker-verifies-rollback`: two servers ran as another user, whose markers are separate, and were then rolled back. Their first markers matched the backups. Another `marker-directory` or a container's own `/dev/shm` does the same.

**The rule now.** A marker is a lower bound on what its run has synced, wherever it comes from, so any readable one can expose an old disk. It is also an upper bound, and so verifies, only under the checks below.

## A copy of the marker

| Evidence | New file | `cp` over it | Verdict |
|---|---|---|---|
| The kernel's boot id | No | No | Removed. `tmpfs` outlasts no reboot, and LXC and `systemd-nspawn` show another id at each start of a container, so nothing was ever verified there |
| Device, inode and birth time | Yes | No | Kept. `tmpfs` has birth times from Linux 5.18 |
| The inode's generation | Yes | No | Needs `name_to_handle_at`, which containers often forbid |
| Writes through a mapping, which leave `ctime` constant | Yes | Yes | Needs `unsafe`, and a truncation kills the server |
| The `ctime` in a second file | Yes | Yes | A kill between the two writes loses the proof, at each sync |
| **Each write has the wall clock, which must match `ctime`** | Yes | Yes | Chosen. No program can set `ctime`. One more clock reading for each sync |

`ctime` may be 100 ms later, for a writer that was preempted, or 2 s earlier, because the kernel's coarse clock lags on a stopped virtual CPU. Outside that the disk is only unverified.
A `chown`, `chmod` or relabelling of a stopped server's marker has the same effect.

## A marker that a later run could not update

A server stops, and its directory is copied. Either the copy replaces the original at once, or the original first runs where the marker is invisible. The marker and the copy are the same in both.
So a copy is either always verified or never. It was always, to let an operator move a directory to another volume, and is now never: the marker names the inode and the birth time of `identity.toml`.

- Not its `ctime`, because Kubernetes' `fsGroup` and many entry points change every file's owner at each start. Not its device number, which changes when a volume is attached again.
- `rsync` restores only the files that differ, and that file never changes. So each start renewed its modification time, and [now replaces the file](restored-markers-and-directories.md).
- A volume's snapshot keeps its inodes. For that case a newer marker of the same id that cannot be opened voids the proof. Another local user can thus make a restart count like a reboot, which the log then says.

**Still open, and not closable on one host:** a snapshot or an untouched original, after a run on another host or with another marker directory. The host then has exactly the bytes of a plain restart.
The recovery rules tolerate one such disk in a room, and the fault model lists two.

**Cost.** A copied directory needs both other servers if its rooms have lost their majority just then. `mv` within a file system keeps the proof.

**Tests.** `a_backup_that_overwrites_its_marker_in_place_proves_nothing`, `a_copy_with_the_same_inode_number_on_a_new_tmpfs_proves_nothing`, `a_copy_that_matches_its_marker_needs_both_others`,
`a_marker_of_version_1_exposes_an_old_disk_and_passes_on_its_loss`. [Markers of format 1](upgrade-discards-markers.md) have their own rule.

| Replaced test | Now | Why |
|---|---|---|
| `a_complete_copy_of_the_directory_under_another_path_recovers_with_one_other_server` | `a_moved_directory_recovers_…`, and the test of the copy above | It asserted the replaced rule |
| `the_right_volume_is_verified_after_a_start_on_an_empty_one` | The same name and assertions | The right volume was a copy, and is now the original |
| The case "of another kernel" in the test of changed markers | The two tests of copies | The boot id is no longer used |
