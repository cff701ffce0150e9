# One invented history ended a match that three disks held

**Found.** A model tester of recovery resumed from another match's checkpoint during a restart of all servers.

**Cause.** Silent seats abstained after 750 ms, so one mismatch was a majority.

**Fix.** With three logs it takes two objectors, unless the room has one token. An unopposed objection extends the wait by 20 s if silent seats could
change the outcome. With an empty disk one objection still decides; only a server's MAC on entries could verify it.

**Test.** `one_invented_history_does_not_end_a_match_that_three_disks_hold` failed before. The script passes, with and without `--control`.

**Cost.** With two old disks, which is outside the fault model, a lone honest objector no longer stops the room.

**The script's replacement.** Both of its restarts leave a session absent, so its end now meets the [wait for absent players](recovery-short-logs-end-together.md) and gets 503, and its liar exits before the recovery decides.
`recovery-invented-history-ends-match-2` is the same script with 21 s added to the sleeps after both restarts, so that its limits start after that wait. It also fails if a room is counted as lost. It loses 17 of 24 rooms on `c8de75d`, and none now.
