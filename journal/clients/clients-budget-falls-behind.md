# A game with a catch-up budget falls behind

**Found by** a model tester of the clients. At 4 to 6 rendered frames a second, a 30 s match took up to 65 s.

**Cause.** The floor under the budget was the lesser of two consecutive tick counts, capped at a tenth of a second. The cap failed at low rates, and the
minimum at uneven ones.

**Fix.** The cap is gone. The floor is also at least the mean of the last 32 tick counts without the largest, so that one stall is still a backlog, and it has an
eighth more to gain on the room. The mean alone would take 8 s to follow a drop to 4 Hz.

**Test.** `game_with_a_catch_up_budget_keeps_up_at_a_low_or_uneven_render_rate` failed before the fix, at 620 of 1,262 frames.

**Cost.** Two long stalls within 32 calls raise the floor above the budget, up to `catch_up_frames_per_advance`.
