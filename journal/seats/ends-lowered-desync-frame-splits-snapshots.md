# Clients of two releases disagreed on snapshots after a late desync report

**Found by** a model tester of the checksum fixes. With clients of both releases in a room, a spectator at frame 1300 restored frame 240 or no snapshot, in 3 of 3 runs.

**Cause.** Our regression. A snapshot contains the encoded history with its `desync.frame`. The new client lowered that frame and `c8de75d` did not, so their digests differed.

**Fix.** The frame is lowered only after the last frame (966c1c0). [The original bug's entry](late-report-keeps-later-desync-frame.md) has the attempts and the cost.

**Test.** `a_late_report_of_an_earlier_difference_lowers_the_first_frame`.
