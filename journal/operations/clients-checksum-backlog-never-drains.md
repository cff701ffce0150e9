# After an outage, a distant player's checksums stayed too late to count

**Found by** a model tester of the clients. At 120 Hz and 300 ms of round trip, a difference from frame 1440 was found only in the final batch.

**Cause.** The client sent 64 frames and waited for their acknowledgement, which was no faster than the game. [Keeping 256 checksums](../seats/seats-client-drops-timely-checksums.md) made that backlog
older than what the leader compares.

**Fix.** A pass sends all unacknowledged batches, one in each round, or all at once after a stall of the game. An acknowledgement covers only the batch that it names, so a later batch does not hide a lost one. Servers are unchanged.

**Tests.** `checksums_of_a_distant_player_at_120_hz_count_after_an_outage` fails without the fix. `only_the_unacknowledged_batch_of_a_backlog_is_repeated` covers loss.

**Cost.** After a failover or an outage, a client sends its 1.1 KB of checksums within five rounds, not 1.25 s, and repeats them every 250 ms until they are acknowledged.
