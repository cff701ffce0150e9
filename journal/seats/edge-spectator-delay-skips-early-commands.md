# The commands of frame 0 reach a delayed spectator at once

**Found by** a model tester of the network edge. A spectator with a delay of 10 s read a character pick after 41 ms.

**Cause.** The delay withheld only frames, and what follows them.

**Fix.** Until frame 0 is due, a delayed spectator's log ends before the first command.

**Test.** `commands_of_frame_0_are_delayed` failed before the fix.

**Cost.** In such a room it also learns of later joins and of the start only with frame 0.
