# After a suspension, commands and outcomes waited for almost as long again

**Found by** a model tester of the clients. After 15 s, commands took 13 s in 10 of 10 rooms, and Chromium showed a round trip of 9 s.

**Cause.** Without socket timestamps, each datagram that had waited through the suspension was a sample of that length. The next repeat of the actions was scheduled from that estimate, and stayed when it recovered.

**Fix.** A round trip that includes a stall of the game, 250 ms without a round, is no sample. A repeat is due by the current estimate, which also covers a link that holds datagrams for seconds.

**Test.** `suspension_neither_counts_as_a_round_trip_nor_delays_commands` measured 12.8 s before the fix.

**Cost.** A game without timestamps that runs at under 4 Hz keeps its previous estimate, or else shows its shortest round trip.
