# Bevy: the last frames never became final with sparse saving

**Found by** a model tester of the clients. With a save interval of 8, `ConfirmedFrameCount` stayed at 176 of 180.

**Cause.** `bevy_ggrs` discards snapshots by that count, so it follows the newest saved confirmed state, which the last frame need not have.

**Fix.** Once the match's last frame is confirmed no rollback follows, so the count moves to it, at no cost. Raising it at a
`ReportChecksum`, as the report suggested, would leave out spectators.

**Test.** `.ci/bevy` checks the count of a player with a save interval of 7 after 600 frames.
