# A second server's restart keeps a move from completing

**Found by** a model tester of [the fix for a second death](joint-move-after-a-second-death.md), on real processes. `c8de75d` has it too.

**Symptom.** A replica is replaced while one player is offline and another has gone. A second server restarts. The first player returns, and 8 of 8 matches time out. None does if that server stays dead.

**Cause.** With the new boot, the outgoing half satisfies rule 3, so all nodes promise an epoch. That recovery needs the absent player, and the promise rules out an election by the incoming half.

**Not fixed.** The recovery could wait for a player's acknowledgement of the joint entry while two incoming voters run. That changes a rule, and was not attempted.

**Test.** `known_issue_a_returning_player_completes_a_move_after_a_restart_without_its_roommate`.
