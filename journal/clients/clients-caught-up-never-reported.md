# `CaughtUp` is never reported

**Found by** a model tester of the clients. A relaunched player with a prediction window below its round trip played, but stayed `CatchingUp`.

**Cause.** The session waited for the game to reach the clock's frame, which a game at its prediction window never does.

**Fix.** It waits for the lesser of that frame and the received frames.

**Test.** `player_whose_prediction_window_is_below_its_round_trip_catches_up` failed before the fix.

**Cost.** None.
