# A server exited at its start if it had to create a directory on a full disk

**Found by** reading, during the work on [host accidents](../operations/host-accidents.md).

**Cause.** Each thread created `replays/THREAD` at the start. A server that got more threads while its disk was full so exited
again and again, and never ran long enough to delete its expired replays.

**Fix.** `ArchiveFiles::open` takes a directory that a full disk refuses for an empty one. The thread's file worker creates it before
its first job that finds space.

**Two other creations stay errors.** `wal/` is missing only in a new data directory, where the server has nothing to delete. An upgrade
from layout 1 must write `identity.toml` and the packs. Both exit with the disk's error before they change any data.

**Test.** `a_missing_directory_on_a_full_disk_is_an_empty_archive`.
