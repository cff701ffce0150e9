# A deleted clock file made a server refuse copies until its restart

**Found by** reading the code. A cleanup of empty files is enough to cause it.

**Symptom.** After `N.clock` was deleted, the server acknowledged no copy of a replay, so another server's drain never ended. The feed's two clock files were not written again either.

**Cause.** Each write renames the previous file. Its failure was meant to show that the whole directory had been emptied, and counted as a failing disk.

**Fix.** The file is created again if every pack in use still exists. The feed's files always are.

**Test.** `deleted_clock_files_are_created_again_and_the_node_takes_copies` failed before. `a_drain_is_never_complete_without_a_working_disk_that_stays` has the emptied directory.

**Cost.** None.
