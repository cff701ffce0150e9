# A successor that discarded its inherited schedule stalled the room for 450 ms

**Found by** simulator seed 221, after other changes had altered its trace.

**Symptom.** A leader's clock jumped by 391 ms, and half a second later it handed over. The next frame came 478 ms later.

**Cause.** The successor's estimate of the schedule was over 100 ms behind the frames in its log, so it discarded the estimate. A leader without a schedule takes itself for restarted, and gives its players 450 ms to reconnect.

**Fix.** It now continues on a schedule that follows from the latest commit, as a follower that never got a report does.

**Test.** Seed 221 of `the_first_seeds_pass_and_reach_every_recovery_rule` failed before. `successor_that_discards_its_inherited_schedule_does_not_wait_as_after_a_pause` waits 450 ms without the fix, and 200 ms with it.
