# A delayed spectator freezes after a start from a checkpoint

**Found by** a model tester of the storage code. After a deploy with empty disks, the spectator froze for 4 s and fell 6 s further behind.

**Cause.** The index from frames to log lengths began at the checkpoint. For earlier frames the server assumed that the log has no other entries.

**Fix.** A replica that starts from a checkpoint already verifies or fetches its prefix, from the newest part to the oldest, before it is ready. Each part now extends the
index backwards. The report suggested storing the samples in the checkpoint, but servers of the previous release could not decode that during an upgrade.

**Test.** `nodes_that_start_from_a_checkpoint_keep_the_delay` failed before the fix, at 1,455 frames of delay for 1,200.

**Cost.** One pass over each verified part of the last hour. Until a replica has the part, the spectator is served by another one.
