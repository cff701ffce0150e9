# A disk stall at the last frame lost the outcome

**Found by** a model tester of the core. Two of three disks were frozen for 2.5 s as matches reached their last frame. 24 of 24 results had no outcome, and listed every connected player as silent.

**Cause.** The 1.5 s for final checksums and outcomes began when the leader proposed `Stopped`. It then appended `Ended` before any player could have the last frame.

**Fix.** The timeout begins when the log up to `Stopped` is committed. The join timeout has no such fault, because a claim counts once it is proposed.

**Test.** `a_commit_stall_at_the_last_frame_makes_no_seat_silent` fails without the fix. **Cost.** A match with a silent seat ends one commit later.
