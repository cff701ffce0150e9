# A drained zone outvotes the survivors

**Found by** a model tester of the [agreed voters](agreed-voters.md), on real processes.

**Symptom.** Of the zones aaa, cc and b, b is scaled in. Two servers crash within 10 minutes, and the other three refuse every key until one of the absent ids runs. This is a regression.

**Cause.** The drained server stays a voter, so that zone a is no majority alone.

**Fix.** Dropping it would let [zone a's death during a deploy of b](fleet-zone-loss-in-deploy-blocks-keys.md) block keys. It now weighs half as much as another voter, so a majority of the running servers is enough if it spans both zones.

**Tests.** `keys_resume_after_two_crashes_that_follow_the_scale_in_of_a_zone` failed before. It has every pair of crashes but the loss of zone c, after which zone a [must refuse](agreed-voters.md#what-no-rule-can-close).
`exactly_one_side_of_every_partition_is_a_majority` checks the weights of 256 lists.
