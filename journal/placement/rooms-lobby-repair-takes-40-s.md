# A lobby with offline players takes 40 s to repair after a zone's loss

**Found by** a model tester of rooms, on real processes.

**Symptom.** The players of five `ready_signal` lobbies were suspended while the only server of a zone died. A second death 32 s later paused all five until a server returned,
and none if the players were online. No data was lost.

**Cause** (by reading). The wait for the zone and `ACKNOWLEDGEMENT_TIMEOUT_US`, 20 s each, add up. `Release::is_move_overdue` skips the second only after an earlier release,
and a lobby has no unstable entry that would start one.

**Fix.** While a room without frames waits for a zone, its leader appends an empty entry every 2 s, unless one is still unacknowledged. Absent players so time out during
that wait, as in a running match, and the rule for releases is unchanged. Counting from the last contact with a player was rejected: it is a new rule, and the lost replica may
have heard the player later.

**Cost.** Up to nine entries of one byte in a lobby or an ended room, for each lost replica that is not replaced at once.

**Test.** `a_lobby_with_offline_players_is_repaired_within_30_s_of_the_loss_of_a_zone` failed before.
Two earlier versions, whose lobbies had seats that nobody had joined, did not show the bug.

## Transfers started the wait again

A new leader gives the players a new 20 s. In seed 13011210 two transfers so kept a move incomplete until a death 30 s after the first fault. Once entries have waited 2 s for an acknowledgement,
a leader now hands over neither for its health or load, nor to a relay. A drain or a failover still restarts the wait. `an_unhealthy_leader_does_not_delay_the_repair_of_an_offline_lobby` failed before.

The seed then failed through a third kind of transfer: for a player who is heard only by the replica that is being replaced. That one is now skipped while the move awaits its acknowledgement.
The seed is the test, `a_player_at_a_replica_with_a_hung_disk_does_not_restart_the_wait_of_its_replacement`, so other changes can make it miss the case.

## Players who all leave 10 to 20 s into the outage

That move still ends after the 30 s (seed 5097047). A review proposed to get the acknowledgement early in the wait. It does not help. Let C be the lost replica, and let the player
acknowledge any entry before the joint one, which is appended at 20 s. A restarts with its disk of 19 s, C returns, B and the new node are cut off, and the player, whose lease runs for 19 s after its last contact, testifies for
A's log. A and C see the same as if B had died at 19 s, so they recover. B and the new node must therefore not have completed the move before that lease has expired.
Appending the joint entry earlier is the doubling up that [the wait](waiting-for-a-zone.md) exists to prevent.
