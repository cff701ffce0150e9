# A server that changed sides twice split the keys

**Found by** a model tester of the fleet, on real processes.

**Symptom.** Two of five servers were cut off. A third joined them after 35 s, and returned 32 s later. Both sides bound every key.

**Cause.** The two dropped the others from their voters while they had the third, which left without knowing that.

**Fix.** [Agreed voters](agreed-voters.md).

**Test.** `no_server_that_changes_sides_twice_lets_both_sides_bind_a_key`, which failed first. The tester's script holds.
