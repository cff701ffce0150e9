# A start with fewer `threads` on a full disk ended the server

**Found by** a model developer from a lead, on real processes: status 2 with only `No space left on device`. With the earlier thread count the server waited.

**Cause.** [An earlier fix](../operations/ops-start-on-full-disk-exits.md) missed two writes: copying a removed thread's packs, and archiving its rooms that had no record.

**Fix.** Both wait for space. A failed copy deletes its partial pack, or each attempt would take the space that the operator had just freed.
The archiving runs on virtual time, so it sleeps through each step while the disk is full. Merely repeating it would have used up the retention within minutes, and dropped the results.

**Test.** `a_start_with_fewer_threads_on_a_full_disk_waits_for_space` has both writes, and failed before.

**Cost.** While the copy waits, the server deletes no expired replays, so an operator must free the space of one pack.
