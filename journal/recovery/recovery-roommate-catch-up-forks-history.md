# A roommate that had read a short log counted as a copy of it

**Found by** a model tester of the recovery fixes. With two old disks, 3 of 12 rooms went on before the player with the lost frames returned, 6 s later.

**Cause.** A replica without a leader streams its log to players. Their histories then ended with it, which the rule took for independent evidence.

**Fix.** A client says whether its history is from replicas with a leader. A [later rule](recovery-short-logs-end-together.md) no longer counts copies that end together. [The original bug's entry](recovery-absent-player-loses-frames.md) has the attempts and the cost.

**Test.** `a_roommate_that_catches_up_from_a_short_log_does_not_end_the_wait_for_an_absent_player`.
