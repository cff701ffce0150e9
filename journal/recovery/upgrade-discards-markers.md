# The upgrade discarded the markers, and did not bar the earlier release

Both were **found by** a tester's scripts on real processes.

## Markers of format 1

`ops-upgrade-discards-disk-markers`: one of four servers did not return from the upgrade's full stop, and its 5 of 12 matches timed out beside two complete disks.
**Cause:** the marker's format had changed without its version, so that of `54a09d53` was dropped as invalid. That also forgot an outdated verdict, and left the old marker to vouch for a restored copy.

My first fix read it only as evidence against a disk, because it has none of the fields that [expose a copy](marker-vouches-for-copies.md). That was safe, and still ended those matches.
Now the files' own times stand in, and the new marker overwrites the old one.

| Check | Exposes |
|---|---|
| The checksum, with the kernel's boot id and the inode | Most copies, as before |
| `ctime` equals the modification time | A marker that a backup tool has restored, in place or not |
| The last write is 100 ms after the file's birth | A plain `cp` to a new `tmpfs` |
| `wal/` is no younger than the marker | A directory that was restored as new files |

At that one start, a disk that is restored in place is still verified if its marker missed the later run, or was overwritten by a plain `cp`. The earlier release had the same gap.
Without birth times, as on `tmpfs` before Linux 5.18, that start is unverified.

**Test:** `a_marker_of_version_1_is_replaced_and_verifies_only_if_neither_it_nor_the_disk_is_restored`.

## The layout version

`ops-downgrade-then-upgrade-deletes-results`: `54a09d53` served from an upgraded directory, and the next upgrade deleted the results that it had stored, because the surviving registry did not import again.
**Cause:** the registry was added without a new layout version. It is now 3, which that release refuses. **Test:** `an_earlier_layout_version_is_raised_and_a_later_one_refused`.
