# `set_ready` overtakes earlier commands

**Found by** a model tester of seats and results. Of a loadout of 1,500 to 4,096 bytes before `set_ready`, the later commands missed frame 0.

**Cause.** `Ready` was first in the next message, which has room for 800 bytes of commands.

**Fix.** `Ready` is last in a message, and waits until the commands from before `set_ready` are logged or precede it there. It does not wait for a
command that exceeds the burst, because the budget only refills with frames.

**Test.** `commands_before_the_ready_signal_are_in_frame_0` failed before the fix.

**Cost.** The start waits a round trip for each further message of commands: seven for a full burst of the largest ones.
