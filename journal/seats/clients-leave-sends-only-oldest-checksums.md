# A leave sent only the oldest 64 checksums

**Found by** a model tester of the clients, against [an earlier fix](seats-leave-drops-last-checksums.md). A game differed at the end of an outage, or just after a failover, and left. 12 of 12 results said `agreed`.

**Cause.** The leave had one batch, from the oldest unacknowledged frame. A hedged leave, which may be the first that a new leader gets, had none.

**Fix.** Every leaving message has the newest 64 frames, whatever is acknowledged and whichever replica it goes to. Older unacknowledged batches precede it in the same round,
as they do the final batch. Waiting for their acknowledgements was rejected: a game that transmits once and exits would keep its seat. So packet loss can still
hide a difference that ended over 64 frames before the leave, but not one that lasts.

**Tests.** `a_leave_after_an_outage_has_all_its_checksums` and `a_leave_at_any_step_of_a_failover_has_the_newest_checksums` fail without the fix.

**Cost.** A leaving message has about 200 more bytes.
