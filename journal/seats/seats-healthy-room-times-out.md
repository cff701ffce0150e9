# A healthy room times out

**Found by** a model tester of seats and results. With `pause_timeout_ms` at 1,000, a roommate's disconnect at the end failed every session, and so did a room at 1 Hz.

**Cause.** A healthy room has no entry for a tick, and for up to 1.5 s after its last frame.

**Fix.** The timeout is at least that idle time plus 0.5 s. Letting any answer of a leader reset the timer, as before the start, would also keep a
session waiting without end in a room whose last entry never becomes stable.

**Test.** `shortest_pause_timeout_outlasts_the_idle_times_of_a_healthy_room` failed before the fix.

**Cost.** Timeouts under 2 s end up to 1 s later at the end of a match and at low tick rates.
