# A lobby with offline players takes 40 s to repair after a zone's loss

**Found by** a model tester of rooms, on real processes.

**Symptom.** The players of five `ready_signal` lobbies were suspended while the only server of a zone died. A second death 32 s later paused all five until a server returned,
and none if the players were online. No data was lost.

**Cause** (by reading). The wait for the zone and `ACKNOWLEDGEMENT_TIMEOUT_US`, 20 s each, add up. `Release::is_move_overdue` skips the second only after an earlier release,
and a lobby has no unstable entry that would start one.

**Still open.** No fix was tried. The second wait could count from the last contact with a player at any replica.

**Test.** `known_issue_a_lobby_with_offline_players_is_repaired_within_30_s_of_the_loss_of_a_zone` is expected to fail: the lobby survives a second death after 42 s, but not after 32 s.
Two earlier versions, whose lobbies had seats that nobody had joined, did not show the bug.
