# A synctest rolls back confirmed frames

**Found by** a model tester of the clients. A game that frees what precedes a `ConfirmFrame` could not use the synctest.

**Cause.** Each `advance` confirmed its new frame, which the next calls simulated again.

**Fix.** It confirms the oldest frame of its rollback, which no later call reaches. The C interface now also reports the confirmed frame count, which was always 0.

**Test.** `synctest_simulates_no_frame_after_its_confirmation` failed before the fix. Two Rust tests and one C# test asserted the old timing, and now
assert the new one.

**Cost.** A `ConfirmFrame` comes `check_distance_frames` calls later.
