# A player who left after the last frame was reported as silent

**Found by** a tester. Games answered the last checksum, submitted their outcome and called `leave`, with 5% loss. 13 of 60 results were `unreported`, and named honest seats.

**Cause.** Only an active session repeated its final batch, and a leaving one closed without waiting for it.

**Fix.** A leaving session that has the last frame's checksum repeats its final batch until the log has the end.

**Cost.** `is_closed` then follows the end, which waits up to 1.5 s for the slowest player.

**Tests.** `a_leave_after_the_last_frame_repeats_its_checksum`. `seat_that_drops_or_leaves_after_the_last_frame_is_silent_but_not_one_that_left_earlier` asserted the bug; its leaving seat now withholds that checksum.

**Still open.** A player who leaves within a round trip before the last frame never simulates it, and the leader ignores that leave: `known_issue_seat_whose_leave_crosses_the_last_frame_is_silent`.
The leader cannot tell it from a player who has seen the last frame and evades the comparison. Handing further frames to a game that has left could cause false desyncs.
