# A second death paused a room for good, although two of its new voters ran

**Found by** simulator seeds, and a model reviewer who noted that the failure had become an exclusion.

**Symptom.** A server dies while a room's players are offline, and its replica is replaced. A second server dies within 20 s of the last acknowledgement. The players return in time, and their match ends with a timeout.

**Cause.** A move [stays joint until a player has its entry](a-move-needs-a-witness.md), and only a leader appended the final configuration. The outgoing half had lost its majority, so there was no leader to take the returning player's acknowledgement.

**Fix.** A candidate that knows the joint entry to be stable needs only the votes of the incoming half, and its first entry is the final configuration. Those are the conditions under which a leader appends it.
A candidate without the entry cannot win the outgoing half, because the entry is committed. Every other one needs two incoming voters, so all quorums still intersect. Recoveries are unchanged.

That passed the model and not the simulator: a follower sent entries only to a player who was a few frames behind. A replica without a leader now serves all players while it waits for that acknowledgement.

**Rejected.** Keeping the leader in office would not help the rooms whose leader is the second to die.

**Cost.** None measured. Without any player the room still pauses, as it must: the two silent nodes may be recovering it with those players.

**Tests.** The model `move_without_player` has the property "the incoming half completes a committed move". It failed before, as did `the_incoming_half_completes_a_committed_move_alone_once_a_player_has_it`.
`deep_move_without_player` adds an old disk. `a_returning_player_completes_a_move_after_a_second_death` has the whole system.
