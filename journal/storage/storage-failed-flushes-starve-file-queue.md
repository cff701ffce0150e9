# Failed flushes starved reads and deletions

**Found by** a model tester of the storage code, on real processes.

**How it showed.** Three disks fell just under the WAL reserve while 24 large rooms ran. After 25 s replays gave 503. Obsolete
history files were not deleted, the WAL filled the reserve, and all rooms stopped.

**Cause.** After a failed write, each room submitted its whole, growing tail again every second, and each attempt was charged
to the file queue's 64 MB/s. Once the tails added up to 64 MB, flushes always waited, and strict priority let nothing else run.

**Fix.** [Every priority has a share of the queue](storage-slow-syncs-starve-catch-up-and-replays.md), and a flush takes at most
1 MiB, so the cost of a failed one no longer grows with the tail. The two changes were only run together.

**Test.** `a_permanent_backlog_starves_no_other_priority` in `crates/file-queue` failed before the fix. The size limit has no
test of its own. With the fix, the tester's script passed, as did its control (one run each): the obsolete files were deleted,
replays were served, and no room stalled.

**Cost.** A room's backlog leaves memory at no more than 1 MiB a second. No format changed.

**What remains.** At the end of that run the disks had 25 MiB available, against a reserve of 100 MiB: the deletions had not
lifted them above it. A disk that stays under the reserve cannot flush, so large rooms go on filling it with their WAL.
