# A player who was offline for 750 ms could not object to a short log

**Found.** A review of the weakened promises: with two damaged disks and a restart of all three servers, the match went on without frames that a player with a valid seat had.

**Cause.** A silent seat abstained after 750 ms.

| Attempt | Result |
|---|---|
| Wait 20 s for every silent seat in every recovery by three servers | Closes the case. But every power loss then pauses each room with a dropped phone or an unclaimed seat for 20 s, and `/readyz` with it. 20 tests of the client, the server and the simulator failed, among them those of the reconnect window and the join timeout. The livelock below explains some of them |
| Wait unless three logs end together and a connected player's history ends there too | One room without a connected player still keeps a cluster unready for 20 s after each power loss. `a_return_in_time_is_accepted_under_any_fault` failed |
| Wait unless all three logs end together | A restart of two servers beside one that was down then waits too. Two tests of hostile input failed |
| Always give a silent seat its 750 ms | After a power loss, a player who had been away for 21 s got its seat |
| **Wait if a disk is lost, or fewer than three copies end together.** The players count as one copy, and the tolerance is 150 ms and four entries | Chosen. With four such copies and half of the seats, nothing waits, as before |

Frames are lost only if the intact replica lagged. Its log and both old copies then end at unrelated points, while a power loss leaves three that end together.

**A livelock on the way.** A node with an equal log starts a new epoch after 2 s, which restarted the wait for ever. The earlier 20 s wait for a disputed objection had the same flaw. The deadline now spans the attempts of one pause.

**Tests.** `a_player_who_returns_within_its_window_objects_to_a_short_log` failed before in its first case. `an_absent_player_delays_a_recovery_with_an_empty_disk_by_its_window_each_time` bounds the wait.
The simulator starts a room's 5 s for resuming up to 20 s later while the room waits in this way, and its checker counts that wait as a permitted pause.

**Cost.** Such a recovery takes 21 to about 26 s if a seat is silent, and the servers are unready meanwhile.

**Superseded.** If the old disks were copied within about 200 ms of the moment at which the third replica or a roommate fell behind, three copies ended together, and the wait was still at most 750 ms. [Another rule](recovery-short-logs-end-together.md) has replaced this one.

## What testers of the fix found

| Find | Cause | Fix, and the test that failed without it |
|---|---|---|
| Connected players timed out although all servers were back: 16 of 16 rooms after an outage of 42 s | The wait counted toward `pause_timeout_ms`, and ignored a shorter reconnect window | The coordinator tells clients of the wait, and their timeout is up to 30 s later meanwhile. The wait is at most the room's window. `the_wait_for_an_absent_player_lasts_for_its_window_and_outlasts_a_roommates_pause_timeout` |
| In 3 of 4,000 simulator seeds, a player who went offline during the wait timed out | The extension lasted only while notices arrived | The time of the wait stays excluded until the pause ends. `the_wait_for_an_absent_player_does_not_count_toward_the_timeout_of_a_roommate_who_then_goes_offline` |
| The same with released clients | They cannot be told | A room whose connected players all lack receipts keeps the 750 ms of its release |
| 3 of 12 rooms forked | A roommate caught up from a short log, and then counted as a copy that ends with it | A client says whether its history is from replicas with a leader. `a_roommate_that_catches_up_from_a_short_log_does_not_end_the_wait_for_an_absent_player` |
| A seat that had left delayed a room with backfill by 22 s | The lost entries may have given it to a new player | Kept: recovery-backfilled-objection-ignored.md is that case |
