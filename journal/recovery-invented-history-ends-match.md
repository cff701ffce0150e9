# One invented history ended a match that three disks held

**Found.** A model tester of recovery resumed from another match's checkpoint during a restart of all servers.

**Cause.** Silent seats abstained after 750 ms, so one mismatch was a majority.

**Fix.** With three logs it takes two objectors, unless the room has one token. An unopposed objection extends the wait by 20 s if silent seats could
change the outcome. With an empty disk one objection still decides; only a server's MAC on entries could verify it.

**Test.** `one_invented_history_does_not_end_a_match_that_three_disks_hold` failed before. The script passes, with and without `--control`.

**Cost.** With two old disks, which is outside the fault model, a lone honest objector no longer stops the room.
