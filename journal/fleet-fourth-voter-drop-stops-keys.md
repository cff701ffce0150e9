# With four servers, a brief outage let a zone's loss stop all keys

**Found by** a model tester of the corrections to the [agreed voters](agreed-voters.md). Of the zones aa, b and c, b was away for 8 s, and then a failed. Every new key gave 503 on the two ready servers.

**Cause.** Our regression. [A failed fourth voter was dropped at once](fleet-quick-replacement-leaves-tie.md), which made zone a the majority.

**Fix.** It is dropped at once only if its zone keeps a voter.

**Cost.** A replacement in another zone than the dead server's still leaves a tie for 60 s.

**Test.** `keys_outlast_the_loss_of_the_larger_zone_just_after_an_outage_of_one_of_four_servers` failed before.
