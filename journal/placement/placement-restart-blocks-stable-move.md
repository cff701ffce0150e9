# A second server's restart keeps a move from completing

**Found by** a model tester of [the fix for a second death](joint-move-after-a-second-death.md), on real processes. `c8de75d` has it too.

**Symptom.** A replica is replaced while one player is offline and another has gone. A second server restarts. The first player returns, and 8 of 8 matches time out. None does if that server stays dead.

**Cause.** With the new boot, the outgoing half satisfies rule 3, so all nodes promise an epoch. That recovery needs the absent player, and the promise rules out an election by the incoming half.

**Fix.** Two running incoming voters of a stable move may also start a new epoch alone, with the final configuration as its first entry. That is the quorum that could already elect a leader.
A player who is asked to testify discards the move's entry, so a replica that can send that entry asks only after an acknowledgement, or 1 s after it first hears a player.

**Rejected.** Not starting the recovery meanwhile (on paper) delays the promises, and the leases that a later recovery needs would expire.

| Rooms of 40 that stay paused, simulated, for three choices of the second server | Without the delayed request | With it | The same with 10% loss |
|---|---|---|---|
| It restarts with its disk | 17 to 22 | 0 | 0 to 1 |
| It restarts with an empty disk | 17 to 22 | 14 to 22 | 8 to 15 |

**Open.** A replica with an empty disk knows nothing of the move, and passes the request on at once. The coordinator can also miss the acknowledgement before another replica asks.

**Tests.** The model `move_with_absent_witness` and `a_returning_player_completes_a_move_after_a_restart_without_its_roommate` failed before. `known_issue_a_returning_player_completes_a_move_after_a_wipe_without_its_roommate` has the rest.
`deep_move_without_player` (55.9 million states), `deep_move_with_old_disk` (16.7) and `deep_move_with_two_restarts` (17.9) found no violation.

**Cost.** A recovery by witnesses during such a move takes up to 1.75 s longer.

**A regression.** While the request was held back, each step restarted the 750 ms for reports. With no player to hear, that had no end, so a room whose match had ended during the move never recovered from two servers.
A model reviewer found it by reading, and a model tester on real processes, where 4 of 12 results gave 503 until the test ended. The timeout now restarts only in the 1 s after the first player is heard. That also covers
a match that has not ended and needs no witness, which an exemption for ended matches would have missed. `an_ended_room_without_players_recovers_from_two_servers_during_a_move` has the case: before, no room recovered by witnesses, and now one does.
Two other rooms of that run recover by all replicas only at its end, as they did before this correction.

**Still open.** On real processes and a saturated machine, one run of that case had all 12 results after 25 s. In another, two took 41 s and two had none after 56 s.
`506e2db`, which lacks the regression, also had two without a result after 95 s in one run. The simulator shows [a second, older cause](../recovery/recovery-rival-coordinators-delay-result.md) of such delays.
