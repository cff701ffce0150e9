# With a long retention, every room stalled for half a second

**Found by** a model tester of operations, who predicted the count from the code. At the 1,835,008th retained room, all players on three servers stalled for 453 to 564 ms.

**Cause.** The directory kept its holders in one hash table, which grew on the event loop. Owners have equal numbers of records, so all stalled together. The sweep for
expired records also visited the whole table every 5 s.

**Fix.** The holders are in a B-tree, and a sweep visits 4,096 rooms in each call. No other table that grows with the retention is a hash table.

**Test.** `a_sweep_of_many_rooms_is_spread_over_calls_and_reaches_every_room` fails without the fix. The table's growth has no test in CI: that needs two million records and a limit on real time.

**Measured** once on real processes after the fix, on a busy machine: the longest stall was 31 ms across the threshold, and 30 ms when idle. `/healthz` succeeded at once, and `/readyz` after 119 s.
