# Slow syncs let history flushes starve catch-up and replays

**Found by** a model tester of the storage code, on real processes.

**How it showed.** Three servers with syncs of 25 ms ran 44 rooms of 8 seats, 120 Hz and 128 bytes. Ten players who returned
after 8 s got no frame and timed out, and a stored replay gave 503. Every server reported health.

**Cause.** `FileQueue` ran one job at a time in strict priority. A flush takes two syncs, so about 30 flushes a second kept
the first priority non-empty, and no read, archive write, repair or deletion ever ran.

**Fix.** The queue is a weighted round robin: two flushes, eight reads and two background jobs in each round. An unused share
goes to the other priorities. The first job of any priority waits for at most ten others. Ranking reads above flushes was not tried,
because a reconnect storm could then starve flushes in the same way.

**Test.** `a_permanent_backlog_starves_no_other_priority` in `crates/file-queue` failed before the fix. With the fix, the
tester's script passed, as did its control (one run each): all ten players caught up within 0.7 s, and the replay was served.

**Cost.** On a saturated disk flushes wait longer, so tails take more memory. That was not measured. No format changed.
