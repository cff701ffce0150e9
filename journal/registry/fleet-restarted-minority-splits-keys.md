# A replacement beside a restarted minority split the keys

**Found by** a model tester of the fleet, on real processes.

**Symptom.** The [replacement on the smaller side](fleet-replacement-in-minority-splits-keys.md) made second rooms despite its first fix, if that side had restarted.

**Cause.** That fix exempted restarted nodes, so that a power loss would not stop keys.

**Fix.** [Agreed voters](agreed-voters.md).

**Test.** `no_replacement_beside_a_restarted_minority_lets_both_sides_bind_a_key`, which failed first. The tester's script holds.
