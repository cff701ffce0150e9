# A drain long after three losses stopped all creation

**Found by** a model tester of the fleet, on real processes.

**Symptom.** Three of seven servers died. After 30 minutes another drained, and every creation got 503. A fix for long partitions had caused this.

**Cause.** A node counted the dead servers against the running ones, although they had never been a majority.

**Fix.** At first the refusal was only delayed by 30 minutes. With [agreed voters](../registry/agreed-voters.md) the dead servers have been removed, so there is none.

**Test.** `a_departure_long_after_a_mass_failure_makes_no_minority`, which failed first. The tester's script holds.
