# The cost of slow sends outlived them

**Found by** a tester: a firewall ruleset made each datagram cost 0.6 ms for 40 s. From 15 s after its deletion, servers that were 7% busy admitted 12 of 150 rooms.

**Cause.** Only batches of 16 or more datagrams moved the estimate, and the few rooms that it admitted made none.

**Fix.** The estimate expires after 5 s without such a batch. A smaller batch also lowers it, if it took under half of the estimate, because one large batch every few seconds would keep it from expiring and moves it by only a 64th.
Small batches alone would not do: rooms that wait for their players send nothing.

**The cost.** A slow machine with little load forgets its measurement, and then admits a wave of rooms like one that has never measured.

**Test:** `the_cost_of_slow_sends_ends_with_them_even_without_a_large_batch`.
