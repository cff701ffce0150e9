# The pause timeout counts a suspension

**Found by** a model tester of the clients. With `pause_timeout_ms` at 1,000, a hitch of 1.2 s failed the session in a healthy room.

**Cause.** The queued frames reset the timer, and `advance` then added up to 1 s for the interval before them.

**Fix.** The timer counts from the later of the previous `advance` and the latest progress. An interval over 1 s counts nothing unless the
one before it was as long, so a game that is always that slow still gets its timeout.

**Test.** `pause_timeout_does_not_count_a_stall_of_the_game`, with and without queued datagrams, failed before the fix.

**Cost.** None.
