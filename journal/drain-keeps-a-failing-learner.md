# A drain once did not move a room past a learner that cannot store the prefix

**Found by** the full CI at 07bf27f, on an otherwise idle machine. `a_drain_abandons_a_learner_that_cannot_store_the_prefix` failed after 67 s with "timed out waiting until server 4 is a voter". It usually takes 14 s.

**Repetitions.** The same binary then passed 64 times, in batches of 16 and 48 at once. The test had also passed at be8e7f6.

**Cause.** Unknown. The test prints neither the room's voters nor the servers' logs, so it is not known whether the drain kept its first learner, or ended in another way. It may be a hang of the product.

**Open.** No fix was tried, and the test is unchanged, so it can fail CI now and then. The next step is to repeat it until it fails, with the servers' logs kept.
