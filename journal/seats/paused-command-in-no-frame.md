# A command in a pause got 201 for a frame that never existed

**Found by** a model tester: a pause, a command and a verdict left a result whose last frame preceded the command's.

**Cause.** In a pause a command is answered at once, with the next frame. An end in the pause, or in the 200 ms after the resumption, closed no such frame.

| Option | Verdict |
|---|---|
| Answer only after the resumption | Rejected: the request would time out, and backends rely on the 201 |
| Name the exception in the manual | Rejected: a confirmed command would still be lost |
| **The end first appends that frame** | Chosen |

**Cost.** That frame has no inputs, so each connected player has one more late input. The exception for frame 0 remains, as the manual says.

**Test.** `command_of_a_pause_gets_its_frame_if_the_match_ends_first`.
