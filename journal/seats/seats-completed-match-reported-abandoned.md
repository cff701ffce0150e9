# A completed match reported as abandoned

**Found by** a model tester of seats and results. When every game submitted its outcome and left, `end_reason` was `abandoned`.

**Cause.** One message appended `Outcome` and `Left`, and the majority was examined only after both, when the seat no longer counted.

**Fix.** The leader examines the majority before it appends `Left`, and appends `Stopped` first if there is one. I first meant to count the
outcomes of seats that have left. Then a player who submits a win and quits would complete the match alone as soon as the opponent leaves too.

**Test.** `match_is_completed_if_every_player_leaves_with_an_outcome`, with 1, 2 and 4 seats, failed before the fix.

**Cost.** None.
