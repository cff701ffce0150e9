# After an outage of 3 s, the client dropped checksums that still counted

**Found by** a model tester of the fixes for results. A seat differed and left while another was offline for 3 s. A duel gave `agreed`, and a room of three named a correct seat.

**Cause.** The leader waits 256 frames for a checksum, but a client kept only 64 to 128. It assumed that a desync persists, which fails once the differing seat has left.

**Fix.** The client keeps at least 256.

**Test.** `checksums_of_an_outage_of_three_seconds_count` fails without the fix. **Cost.** A client repeats about 1 KB of checksums to a new leader, not 0.4 KB.
