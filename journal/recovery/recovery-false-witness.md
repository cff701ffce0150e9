# A recovery from two servers believes its witnesses

**Found by** a model reviewer of the exclusions, who rejected the argument that it is unavoidable. **Open.**

**Symptom.** B lags at *n* while A and C reach *m*, and serve that to a spectator, the API or a new session. A is restored to *n*, and C dies. No honest player has more than *n*. The entries are lost if
a player who acknowledged them reports *n*, or if a lease outlasts a [release](recovery-released-result-discarded.md): a player's clock stopped, or those of A and C were both fast.

**Cause.** A and B see the same if A restarted at *n* with its disk, and C died. No signature helps, because a client can always pretend that a datagram was lost.
While one server is down, A and C must serve those readers, with or without an acknowledgement. So the only fix is to give up this recovery.

**Attempt.** Without it, a room waits for its third server after any restart beside a dead one. That [lost 62 of 91 simulated matches](stable-prefix.md), against 1, with intact disks and honest players.
The loss that it prevents needs the same two failures, a lagging replica, an old disk and a false report. So the recovery stays.

**Closed instead.** [Clients without leases](recovery-clients-without-leases.md), and [one fast server clock](record-fast-clock-discards-result.md).

**Tests.** `known_issue_a_player_who_denies_its_acknowledgements_does_not_discard_reported_frames` and `known_issue_a_player_whose_clock_has_stopped_does_not_discard_a_released_result`.
