# Bevy: `MatchSetup` saw the previous match's frame count

**Found by** a model tester of the clients. A game that stamps entities with `RollbackFrameCount` in `MatchSetup` desynced from a
roommate who had played no earlier match, in 3 of 3 matches.

**Cause.** `set_up_match` reset the entity order and the time, but only the first `SaveState` reset the frame count.

**Fix.** It also resets `RollbackFrameCount` and `ConfirmedFrameCount`, at no cost.

**Test.** `.ci/bevy` checks both counts at the setup of a second match.
