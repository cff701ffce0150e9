# Under a leader of `c8de75d`, new followers refused no closed seat

**Found by** two model testers, of the recovery and seat fixes (also reported as `seats-old-leader-withholds-refusals`). During a rolling upgrade, a kicked player who played through a follower still had an open session after 25 s, in 16 of 16 rooms.

**Cause.** Our regression. A refusal waited for a confirmation entry, which that release never appends.

**Fix.** Half a second of later frames also confirms a closure, and in a lobby 1 s with the whole log committed. [The original bug's entry](recovery-departed-player-blocks-recovery.md) has the attempts and the cost.

**Test.** `frames_confirm_a_kick_in_a_log_without_confirmations`.
