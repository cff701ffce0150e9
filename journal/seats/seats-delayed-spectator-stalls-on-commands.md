# A delayed spectator freezes at a cluster of commands

**Found by** a model tester of seats and results, as gaps of 0.5 to 0.8 s.

**Cause.** The index from frames to log lengths had one sample a second, and counted each other entry before that sample as a frame.

**Fix.** It keeps a sample whenever the uncounted entries reach 50 ms of ticks, so it is exact at low tick rates.

**Test.** `cluster_of_commands_does_not_hold_back_frames` failed before the fix, with a gap of 450 ms.

**Cost.** By calculation, at most 8 bytes for each three other entries of the last hour at 60 Hz: about 300 KB if four players send commands at their limit, against 29 KB.
