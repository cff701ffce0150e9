# A scale-in just after a zone's loss blocks new keys

**Found** in a check of the fixes for [long partitions](api-long-partition-splits-keys.md). It is a regression: at `7f93014` keys resumed within 11 minutes.

**Symptom.** Five servers are in the zones a, b, c, a and b. Zone a dies, and the server in zone c is scaled in 25 s later. New keys are still refused after 15 minutes.

**Cause (by the code, not traced).** The dead servers stay voters for 60 s, so the scale-in leaves the other two without a majority. After 8 minutes `await_possible_majorities`
makes every missing voter part of a mass failure, which is still awaited once the voters have expired.

**Fix.** [Agreed voters](agreed-voters.md). The drain waits for a change that drops it and the dead servers. The rule of 8 minutes is gone.

**Test.** `keys_resume_after_a_scale_in_25_s_after_the_loss_of_a_zone`, which failed first.
