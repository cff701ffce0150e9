# A partition that spread in steps split the keys

**Found by** a model tester of the fleet, on real processes.

**Symptom.** One of five servers was cut off, and two joined it 20 s later. After 11 minutes both sides bound every key.

**Cause.** The two that were left saw no mass failure, and dropped the first voter after 10 minutes.

**Fix.** At first a minority awaited all missing voters after 8 minutes, which [blocked keys after a scale-in](fleet-scale-in-after-zone-loss-blocks-keys.md). With [agreed voters](agreed-voters.md) a minority drops none.

**Test.** `no_majority_that_is_cut_off_in_two_steps_lets_both_sides_bind_a_key`, which failed first. The tester's script holds.
