# `framelog_unexported_replays` was 0 although the bucket lacked results

**Found** by a tester. Twenty matches ended while the disks were below their reserve. The metric said that all disks could be discarded, which lost all twenty.

**Cause.** It counted only the records that were written. The check before an expiry already counted those that wait for the disk.

**Fix.** The metric counts them too. They are still exported only once they are written.

**Test.** `a_record_that_a_full_disk_cannot_store_counts_as_unexported` failed before, and the tester's script holds.
