# History files stayed after a damaged WAL was repaired

**Found by** a tester of the storage code. After one flipped bit in a WAL, each room's earlier prefix stayed until the next restart.

**Cause.** A quarantined WAL may name files that no restored room does, so the node dropped its directory listing for the whole run.

**Fix.** Such files are [retired](retired-history-files.md) like any others: they serve repairs, and go once the room has its prefix
again or is archived. Only the files of rooms of which the node knows nothing wait, until the server has deleted its last quarantine.

**Test.** `history_files_that_a_damaged_wal_named_are_deleted_once_they_are_not_needed`, in the simulator.

**Cost.** None.
