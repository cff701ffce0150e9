# Presses are lost at a low render rate

**Found by** a model tester of the clients. At 2 Hz, 75 to 90% of presses were lost, although half of the frames had the seat's input.

**Cause.** A press took the first frame of a batch of ticks. That frame is due first, so it is missed whenever any is, and so was each retry.

**Fix.** After a confirmed miss in a game that renders below 10 Hz, presses take the newest frame of the next batch. My first version reserved as many of the newest frames as presses
were waiting, and still lost 10 of 66: until the clock has learned the render rate, only the very last frame of a batch is in time. My second version applied
after any miss. The simulator's press checker then failed 1 seed in 20, rightly: a press after an ordinary loss came a tick late for nothing.

**Test.** `presses_arrive_at_a_render_rate_that_misses_half_of_the_frames` failed before the fix.

**Cost.** After a miss below 10 Hz, a press is up to one rendered frame later.

**A second cause.** A later run of the tester's script, on a busy machine, still lost 3 of 60 presses. The timeout of 1 s gave a game at 1 Hz one attempt and a game at 2 Hz two, so any delay lost the press.
It is now also 10 rendered frames, up to 10 s. Counting calls of `advance` would have revived a press after a suspension, so the rate comes from the shorter of the last two intervals.
`press_of_a_missed_frame_is_retried_at_a_low_render_rate` failed before, and `suspension_does_not_extend_the_timeout_of_a_press` guards the other side.
