# A drained zone outvotes the survivors

**Found by** a model tester of the [agreed voters](agreed-voters.md), on real processes.

**Symptom.** Of the zones aaa, cc and b, b is scaled in. Two servers crash within 10 minutes, and the other three refuse every key until one of the absent ids runs. This is a regression.

**Cause.** The drained server stays a voter, so that zone a is no majority alone.

**Not fixed.** Without that, [zone a's death during a deploy of b](fleet-zone-loss-in-deploy-blocks-keys.md) blocks keys, which takes one fault and not two.

**Test.** `known_issue_keys_resume_after_two_crashes_that_follow_the_scale_in_of_a_zone`.
