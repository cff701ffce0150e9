# `Started` came twice, and an outcome after the end was accepted

**Found by** a model tester of the clients, by reading.

**Causes.** `Started` reported each change of a condition that became false again when a match ended before frame 0. `submit_outcome` asked only whether the game had finished,
so during a catch-up after the end it returned `Ok` for an outcome that no server would take.

**Fix.** The start is reported once, and an action fails with `NotPlaying` as soon as the session has received the end.

**Tests.** `match_that_ends_before_frame_0_starts_once` and `outcome_of_a_game_that_catches_up_after_the_end_is_refused` failed before the fix.
