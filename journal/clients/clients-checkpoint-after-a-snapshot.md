# A checkpoint directly after a snapshot did not match the game's state

**Found by** a tester of the clients, as a lead from reading.

**Cause.** The manual says to store a checkpoint with the state of the last `ConfirmFrame`. For about a round trip after `RestoreSnapshot` there has been none, so such a game still has its initial state.
The checkpoint was already at the snapshot's frame, and the resumed game applied frame 120 to the state of frame 0.

**Fix.** Until a frame is confirmed, the checkpoint contains the snapshot's state, and the resumed session starts with `RestoreSnapshot`.

**Rejected.** A checkpoint at frame 0 until then. It breaks a game that also stores the restored state.

**Test.** `checkpoint_before_the_first_confirmed_frame_of_a_snapshot_resumes_with_either_state` failed before the fix.

**Cost.** Such a checkpoint is as large as the snapshot. The flag is a new bit in the unreleased version 4.
