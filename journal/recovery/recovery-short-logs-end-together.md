# Short logs that ended together were trusted after 750 ms

**Found.** By the author of [the first fix](recovery-absent-player-loses-frames.md), who left it open. Simulator sweeps and a tester of seats found that the same fix
paused harmless rooms for 21 to 25 s.

**Cause.** The wait for absent players depended on whether the logs ended together. That guess is wrong both ways. Two disks that are copied just when the third server
falls behind end together, and in a lobby, where no entries flow, they nearly always do. Intact logs end apart whenever one server stopped first.

**No shorter wait is safe.** A, B and C are the servers, and P and Q the players. Power fails at entry *n* while P is offline. Or B and Q are cut off at *n*, A, C and P go on, and
A and C are restored to *n*. Until P returns, everyone sees the same. The brief owes P its frames for 20 s and permits a pause, so the pause wins.

**Fix.** One rule replaces the guess. A recovery by three servers goes on at once if it has the reports that a recovery by two needs, and otherwise waits for one reconnect window.
Those reports show that no player had more, and that nothing was [released](recovery-released-result-discarded.md) to a session that the log does not name.

| Case | Before | Now | What a wait would protect |
|---|---|---|---|
| All players answer, and a seat with `backfill` is vacant or kicked; a disk is empty or lags | 21.8 s | 750 ms | Nothing: its next player gets only what a witness or all three disks have |
| A player reaches a replica, but not the coordinator | Counted as absent | No wait: its report is relayed | Its objection was lost before |
| A player is absent, has not joined, or has relaunched its app in the pause | 0 to 1.5 s, or 21 to 25 s | 20.75 s | That player's frames |
| No player was caught up in the 18 s before the servers' return | No wait | 20.75 s | The frames of a replacement or a second device |

**Repeated attempts.** A node with an equal log took over every 2 s, and each coordinator had its own deadline, which explains the 25 s. Between distant zones the rivals also
collided. The coordinator now sends a notice every 200 ms, which extends the others' promises.

| Rejected | Why |
|---|---|
| Wait only for a token of which no session answers (built) | It changed 4 fewer tests, but leaves the last row open |
| Keep the servers unready during the wait (built) | In the promise check, the load balancer had no server for 21 s, and four creations failed. They are now ready after 5 s if all three have their logs and two have every committed entry |
| Wait also before the first frame, if every token answers (built) | Players who are joining have no claim. With a power loss every 10 s, `total-power-loss.toml` at 100 rooms left 17 joins unanswered, for up to 67 s |
| Expire the silent seats when the wait ends (on paper) | The window is documented to stop in a pause, and a refusal cannot be undone |

**Tests.** In `objections.rs` and `seat_waits.rs` of the client, on virtual time. These failed before:
`a_returning_player_objects_to_short_logs_wherever_they_end`, `a_returning_new_session_objects_although_the_sessions_in_the_short_logs_confirm_them`,
`a_player_who_reaches_only_one_replica_objects_to_short_logs`, `an_objection_to_two_servers_holds_when_the_third_returns`,
`a_vacant_seat_does_not_delay_a_recovery_by_its_window` and `the_wait_restarts_the_pause_timeout_as_a_resumption_would`.
Tests that restart all servers beside an absent player now start their limits when the wait ends, and bound the wait at 21.3 s. The simulator used to excuse any wait after a damaged disk.
With reliable players it now does so only for an unclaimed seat, or after 16 s without a frame. The promise check excuses a room until its own absent player returns.
On real processes, the tester's room with a vacant seat resumes after 0.9 s instead of 21.9 s. After an outage of 42 s it takes 20.8 s, by the table's last row, and no session fails.
`a_recovery_between_distant_zones_waits_for_absent_players_once` bounds the wait at 240 ms between zones. The seed that had repeated its recovery no longer did so before this fix, so its cause is inferred.

**Found on the way.** Ten power losses 10 s apart restarted the wait until connected players timed out, because they excused only 30 s of it. They now excuse 5 minutes
(`power_losses_that_keep_restarting_the_wait_do_not_time_out_a_connected_player`). A drain that begins during the wait takes that much longer.

A tester of the fix found two forks. The wait had counted the time in which only two servers were back, but those ask only the coordinator's clients. It now starts when all three have promised
(`the_time_with_two_servers_does_not_shorten_the_wait_for_an_objection`). And an objection was forgotten if the third server returned with a longer short log. The former coordinator now passes it on.
Two testers also found a hang: the time was in the coordinator's memory, so one server that kept crashing or pausing restarted the wait for ever. Each replica now counts it, and the second longest count
decides (`one_server_that_keeps_crashing_does_not_restart_the_wait`).

**Cost.** The last two rows, also with intact disks. Meanwhile the room's API gives 503 and a match of which two servers keep restarting within 21 s stays paused. An absent player keeps
its seat that much longer. Clients restart their pause timeout when the wait begins, so it ends no match that would otherwise have resumed. 1,000 seeds simulate 24,634 s instead of 16,745 s.

**Left open.** [Clients of `c8de75d`](recovery-clients-without-leases.md), [repeated restarts](recovery-wait-restarts.md) and [a log without frames](recovery-full-lobby-loses-frames.md).

While every notice was answered, seed 255 stalled a spectator for 370 ms after a follower was cut off from its leader, with no recovery running. That is an [open stall](../testing/varied-seeds.md#open-failures), and not fixed:
answering only long checks merely leaves the traces of short ones unchanged.

Of 4,000 fresh seeds, 31003621 was still checking its history 5 s after the heal, with an empty disk and reliable players. Its player [had no lease](recovery-waits-for-connected-players.md). The earlier check excused any wait beside a damaged disk.
