# A marker in the host's memory

**Problem.** A restarted server may vote for its earlier boot only if its disk has everything that this boot acknowledged, and a disk cannot show that it is no older
copy of itself. The recovery rules therefore take the evidence from a file on `tmpfs`. This entry has the decisions about that file. [A later one](marker-vouches-for-copies.md) replaces those about copies.

## What it holds

For each log, which is a thread's sequence of batches: the boots that wrote it, how many of the newest were verified, the newest synced batch, and the oldest batch that may not be deleted.

| Choice | Alternative | Why |
|---|---|---|
| Sequences of each thread | The shared WAL's sequence and oldest segment | A log need not be in the shared WAL, so a further WAL is one more entry, and a test world without segments runs the same code. A missing first segment shows as a late first batch |
| One verdict for all logs | One for each | An idle thread's log can be complete in a backup whose history files are not |
| The new boot is stored before it is on the disk | Store it with the first sync | A kill between that sync and the marker would look like a run on another host, so a crash loop would lose its proof |
| The boot must match, and not only the sequence | | A copy with the unsynced tail of an earlier boot can be longer than the real disk (`a_longer_copy_of_an_earlier_boot_is_outdated`) |
| 4,096 boots | The WAL's 128 | A crash loop makes 128 boots in two minutes, and is a likely reason to restore a backup |
| An added or removed thread leaves the others verified | The whole start is unverified | Their logs lose nothing |

**Two markers can match one disk.** A server runs on a backup, and then returns to its newest disk. The first marker says complete, and the second run may have acknowledged
writes since. The rules are safe with a verified boot there only while one disk is damaged. "Outdated" would lose the rooms of an operator who has just corrected a mistake.
The boot is unverified: its log counts, and all three servers must answer.

After a run on an *empty* volume the right one is verified, because an empty disk shares no boot with it, and equal server ids prove nothing on a host with several clusters.

## Where it is

| Option | Verdict |
|---|---|
| `/run/framelog` or `$XDG_RUNTIME_DIR` | Needs root, or a login session |
| `/dev/shm/framelog-UID/` | Any local user can create that name first, and so deny the marker |
| **Files with random names and mode 0600, directly in `/dev/shm`** | Chosen. The sticky bit protects them, and other users' files and links are ignored |
| A name from the data directory's path | Misses a copy under another path |

The systemd unit uses its runtime directory, because `DynamicUser` implies `RemoveIPC`, which empties the user's part of `/dev/shm` at each stop. The checksum is seeded with the
kernel's boot id and the file's inode, so a marker that a backup tool puts back as a new file is void.

Nothing shows that a disk is gone for good. Deleting the markers of missing directories would delete that of an unmounted volume, so each server id keeps its 256 newest.
Reading that many takes 2.2 ms at a start.

**A wrong guess: clusters with equal ids never meet.** Two tests that start copies of one stored fixture do: the second copy is exactly a restored backup. Those tests now name a directory of their own.

## Cost

One `pwrite` of 8 bytes plus 16 for each thread, after each sync. Measured on the real code, with 2,000 syncs of 600 bytes on a virtual disk of a busy machine, three runs each:

| Logs | Write and sync, p50 | Marker, p50 | Marker, p99 |
|---|---|---|---|
| 1 | 287 to 311 µs | 2.4 to 2.5 µs | 20 to 21 µs |
| 8 | 263 to 312 µs | 2.5 to 3.0 µs | 21 to 22 µs |
| 64 | 255 to 324 µs | 3.7 to 4.3 µs | 11 to 25 µs |

That is about 1% of a fast sync. A shared mapping would save the system call, and was not built: it needs `unsafe`, and turns a truncated file into SIGBUS.

## On real processes

Three servers and 50 four-player matches at 60 Hz on loopback, on four cores, with 5% of the players gone. The time runs from before the first process is started until every remaining player has six new frames.
All matches then finished, and every player's frames were those of the replay. `restarts.rs` in `cli` has these tests.

| Fault | Three runs | Limit |
|---|---|---|
| Two killed, one back after 30 s | 81, 78, 106 ms | 1 s |
| All killed, two back after 2 s | 114, 114, 132 ms | 1 s |
| Power loss of all, back after 2 s | 830, 825, 823 ms | 2 s |

Of the last row, 750 ms is the wait for receipts. The WALs held only seconds of play, so no figure includes a long replay.

**A miss with long WALs.** `scenarios/total-power-loss.toml` has about 450 rooms on three single cores, minutes of play in each WAL, and Wi-Fi and cellular links. In one run of a release build without LTO,
all 868 matches finished, and the slowest room of each of ten power losses took 1.50 to 2.28 s. Two exceeded 2 s, and all missed the scenario's target of 1 s, which was [nearly met](resuming-after-a-power-loss.md) before.
The 750 ms begin only after the replay, and connected players no longer end them early. Nothing was tried against that.

On a slower machine (an Intel Xeon at 2.8 GHz, with other tests on other cores), release builds took 1.6 to 3.9 s at `2b161c60` and 1.4 to 3.7 s at `2d06a125`, in one run each. In both, the first three power losses took under 1.7 s and the last four
over 3.3 s. I took that for a WAL that grows with each restart, and [it was frame groups](groups-after-a-power-loss.md). An earlier run of `2d06a125` beside the heaviest process tests took 1.6 to 3.4 s, refused 92 of 868 rooms, and missed the stall gate at 552 ms.

`disk_markers.rs` restores one, two and three disks, copies a directory, swaps volumes and deletes segments, while the players are offline. With a planted bug that takes every known disk for complete,
six of its eleven tests fail, three of them because a room ran without its confirmed frames. Simulated, 2,000 seeds and 600 varied ones passed, and 110 of the first restored two or three disks.

Not run: a real reboot, systemd, a container, and the deletion of the marker by a server that is really restored from a memory snapshot.

## Tests that changed

| Test | Change | Why |
|---|---|---|
| `the_api_serves_no_result_that_a_recovery_from_an_old_disk_discards` | Now `a_result_that_only_two_replicas_have_outlasts_an_old_disk` | It required that the API withholds a committed end, and that an old disk then discards it. Now the end is served, the same two disks must pause, and the result must return unchanged |
| `the_only_log_of_a_room_has_three_copies_again_once_all_servers_are_ready` | The server with the snapshot also loses power | The snapshot stands for a disk that never got the room. Its marker would show a second damaged disk |

The promise check excused a pause of up to 21 s while a player was absent, and now excuses none. Its cases `partial-restarts` and `power-losses` are new.
The first run of `partial-restarts` broke no rule about frames or seats, but had 41 slow or refused creations: keys give 503 for about 10 s after servers restart beside a dead one.
The guarantees [list that](../registry/api-keys-wait-after-restart.md) with a limit of 15 s, and the check now applies this limit after such a restart.
