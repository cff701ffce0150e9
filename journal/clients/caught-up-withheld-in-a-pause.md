# A player who relaunched in a pause stayed `CatchingUp`

**Found by** a model tester: the game had the last frame, but no roommate got `CaughtUp` before the resumption.

**Cause.** The session decided that it had caught up only in a call that ran a tick, and a paused session runs none.

**Fix.** It also decides that in a pause.

**Test.** `player_who_relaunches_in_a_pause_catches_up_before_the_resumption` failed before.
