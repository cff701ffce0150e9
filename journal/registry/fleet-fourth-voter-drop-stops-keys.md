# With four servers, a brief outage let a zone's loss stop all keys

**Found by** a model tester of the corrections to the [agreed voters](agreed-voters.md). Of the zones aa, b and c, b was away for 8 s, and then a failed. Every new key gave 503 on the two ready servers.

**Cause.** Our regression. [A failed fourth voter was dropped at once](fleet-quick-replacement-leaves-tie.md), which made zone a the majority.

**Fix.** It is dropped at once only if its zone keeps a voter.

That left a tie for 60 s after an immediate replacement in another zone. So it is also dropped if the fourth voter has joined within 10 s, as it would have been had its death been detected first.
`keys_resume_after_a_death_30_s_after_an_immediate_replacement_in_another_zone` failed before.

**Test.** `keys_outlast_the_loss_of_the_larger_zone_just_after_an_outage_of_one_of_four_servers` failed before.
