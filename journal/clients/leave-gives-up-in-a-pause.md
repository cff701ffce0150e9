# `leave` gave up during a pause, and the outcome was lost

**Found by** reading, as a lead. On virtual time, all servers restarted while one player was offline, so the recovery waited 21 s. A roommate that had called `leave` closed after 20 s. Its seat stayed claimed, and its outcome was in no result.

**Cause.** [The earlier fix](clients-leave-lost-in-lag-spike.md) repeated the request for the reconnect window, "after which the seat has expired". No seat expires in a pause.

**Fix.** A leaving session waits for the pause timeout, as a playing one does. It closes sooner only if no replica has answered for the reconnect window, and it has no outcome that the log lacks.

**Tests.** `leave_and_outcome_outlast_a_pause_that_exceeds_the_reconnect_window` and `leave_gives_up_at_the_pause_timeout` fail without the fix.

**Cost.** In a pause, or offline with an outcome, `is_closed` can take `pause_timeout_ms`. A leave without an outcome is still lost if no server answers for 20 s. That seat then expires.
