# A server that started as a partition began split the keys

**Found by** a model tester of the fleet, on real processes.

**Symptom.** Two of four servers were cut off just as a fifth started beside the others. 16 of 24 keys got two rooms.

**Cause.** One side counted four voters and the other five. The second saw that, but its established owners went on deciding keys.

**Fix.** At first those owners discarded their confirmations. With [agreed voters](agreed-voters.md), the new server also has no vote until a majority of the four lists it.

**Test.** `no_server_that_starts_as_a_partition_begins_lets_both_sides_bind_a_key`, which failed first. The tester's script holds.
