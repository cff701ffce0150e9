# A server that drained on one side and started on the other split the keys

**Found by** a model tester of the fleet, on real processes.

**Symptom.** Two of five servers were cut off. A third drained 15 s later and started on their side. Both sides bound every key.

**Cause.** A handover removed a voter at once, so the two that stayed won the tie of four. The other three were a majority of five.

**Fix.** [Agreed voters](agreed-voters.md). The drained server has stored its own removal, and tells the other side.

**Test.** `no_server_that_drains_and_starts_on_the_other_side_lets_both_sides_bind_a_key`, which failed first. The tester's script holds.
