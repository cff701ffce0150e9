# A synctest refused every press after the 4,096th

**Found by** a tester. Four seats that each pressed once in ten frames got `TooManyPresses` from frame 10,240 on.

**Cause.** The synctest bound presses to frames, and never told the latch that those were delivered.

**Fix.** It does so when it samples a frame, because a synctest misses no input.

**Test.** `synctest_confirms_more_presses_than_may_be_unconfirmed`.
