# A game did not report its freeze, and jumped at the frame limit

**Found by** a model tester of [the second fix for frozen games](../seats/seats-game-stays-frozen-after-pause.md). `is_frozen` stayed false through a pause at 30 Hz or less. With an input delay, a game stood still before the frame limit for a round trip.

**Cause.** That fix limited the target frame to the sampled inputs. A game that has reached its target is not frozen, and sampling also ends at the frame limit.

**Fix.** The limit applies only to prediction, and not once all of the match's inputs are sampled. That has no cost.

**Tests.** `game_reports_its_freeze_throughout_a_pause` and `game_with_an_input_delay_steps_evenly_up_to_the_frame_limit` fail without the fix.
