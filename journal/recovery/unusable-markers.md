# A deleted marker was silent, and an unopenable one stopped the start

**Found by** a tester's scripts on real processes.

- `host-deleted-marker-is-reported-present`: after `rm /dev/shm/*`, as `RemoveIPC` does at a logout, the gauge stayed 1, and none of six matches resumed after two restarts. The server went on writing to the unlinked file.
- `host-unopenable-marker-stops-start`: one marker with mode 0400 made every start of that id exit, even with an empty disk.

**Fix.** The marker's content is in the process, so the disk check of each second now compares the file with its name and length, stores it again if needed, and sets the gauge from that. It also retries a marker
for which there was no space at the start. The old file is emptied first, because it may only have been moved, and would go stale. A marker that a server has deleted after a memory rollback is never stored again.

No error in finding, reading or deleting other markers stops a start now. One that cannot be opened [voids the proof of older ones](marker-vouches-for-copies.md).

**Tests.** `a_marker_that_is_deleted_while_its_server_runs_is_stored_again` on real processes, `a_running_server_stores_a_deleted_moved_or_truncated_marker_again`, and `a_marker_that_cannot_be_opened_stops_no_start_and_voids_the_proof_of_older_ones`.
