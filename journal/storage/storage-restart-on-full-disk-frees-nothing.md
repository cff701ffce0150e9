# A server that restarted on a full disk never deleted its expired replays

**Found by** a tester of the storage code. Without the restart the server freed space and recovered after 55 s. With it, never.

**Cause.** A node may tell no peer its boot id before its WAL lists it, so its turn returned at once. That also skipped the expiry.

**Fix.** Until the boot record is durable, a turn deletes expired packs and obsolete history files (`Node::delete_obsolete_files`).
The archive and the retired files get an empty member list, so they send nothing.

**Test.** `a_server_that_restarts_on_a_full_disk_deletes_its_expired_replays`, in the simulator.

**Cost.** None.
