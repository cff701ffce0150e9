# The WAL grew without a bound under repeated restarts

**Found by** the work on [power losses](../recovery/resuming-after-a-power-loss.md): with one every 6 s, the WAL grew by 17 MB each time.

**Cause.** A start took a room's oldest record for its base, and so forgot the snapshots of the previous run. It wrote all rooms
again, and the next power loss came before it had finished.

**Fix.** The replay recognizes a complete snapshot (`record/base.rs`): a state, then a checkpoint or entry 0, then entries without a gap up
to the log's length, then the stable length. No format changes. Whatever it fails to recognize only costs a rewrite.

**Tests.** A wrong base would delete needed segments, which is why this was left before. So every restart in the replication tests,
the random ones and the model check included, now also restores from the base and compares the two logs.
`a_restart_releases_the_wal_up_to_the_snapshots_of_the_previous_run` shows the release in the simulator.

**Cost.** None.
