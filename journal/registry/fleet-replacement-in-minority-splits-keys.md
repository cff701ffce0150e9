# A replacement on the minority's side split the keys

**Found by** a model tester of the fleet, on real processes.

**Symptom.** Two of five servers were cut off for 80 s. A third started on their side with its id and an empty disk. Both sides bound every key.

**Cause.** Only its old disk knew that the other two had become a majority.

**Fix.** [Agreed voters](agreed-voters.md). An empty disk has no vote until a majority lists it.

**Test.** `no_server_that_is_replaced_on_the_other_side_lets_both_sides_bind_a_key`, which failed first. The tester's script holds.
