# A backfilled seat expired early at low tick rates

**Found by** a tester of seats. At 1 Hz a backfilled seat expired after 18.5 s, or after 1.5 s of a 3 s window.

**Cause.** The window from the log assumed that a player is silent for the presence timeout before its first absent frame. An unclaimed seat is absent at once.

**Fix.** For an unclaimed seat the log's window starts one tick, and at least 0.4 s, before the first absent frame. That is up to 1 s early, so the leader also takes
a reopening as a contact, which reaches the other replicas and the disk like any other. What a replica knows of a seat's hellos no longer passes to the next generation.

**Rejected.** Subtracting nothing, as the report suggested. With a tick of 1 s and the allowance for redirects, the seat would stay open for up to 21.7 s.

**Test.** `backfilled_seat_has_the_whole_window_at_any_tick_rate`.

**Cost.** Contact reports until the new player joins.
