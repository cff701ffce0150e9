# The wait for an absent player timed out the connected ones

**Found by** a model tester of the recovery fixes. With `pause_timeout_ms` of 15,000 and a reconnect window of 5 s, connected players got `TimedOut` in 9 of 9 rooms.

**Cause.** Our regression. The wait was a constant 20.75 s, and counted toward the clients' timeout.

**Fix.** The wait is at most the room's window, and the coordinator tells clients of it. [The original bug's entry](recovery-absent-player-loses-frames.md) has the attempts and the cost.

**Test.** `the_wait_for_an_absent_player_lasts_for_its_window_and_outlasts_a_roommates_pause_timeout`.
