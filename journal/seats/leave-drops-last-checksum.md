# A player who left after the last frame was reported as silent

**Found by** a tester. Games answered the last checksum, submitted their outcome and called `leave`, with 5% loss. 13 of 60 results were `unreported`, and named honest seats.

**Cause.** Only an active session repeated its final batch, and a leaving one closed without waiting for it.

**Fix.** A leaving session that has the last frame's checksum repeats its final batch until the log has the end.

**Cost.** `is_closed` then follows the end, which waits up to 1.5 s for the slowest player.

**Tests.** `a_leave_after_the_last_frame_repeats_its_checksum`. `seat_that_drops_or_leaves_after_the_last_frame_is_silent_but_not_one_that_left_earlier` asserted the bug; its leaving seat now withholds that checksum.

## A leave that crosses the last frame

A player who left within a round trip before the last frame never simulated it, and the leader ignored that leave, so that nobody could evade the last comparison. The seat stayed `claimed`, and was listed as silent.

**Fix.** The leader logs a leave after the stop if its message shows that the game had not reached the end: its batch is not final, or it has none and does not acknowledge the stop. Its checksums are still compared, and its outcome still counts.
A modified client can claim that falsely. It gains no more than by leaving a round trip earlier, which it always could. Handing further frames to a game that has left was rejected, because that could cause false desyncs.

**Tests.** `seat_whose_leave_crosses_the_last_frame_is_not_silent` was the expected failure. The leaving seat of `seat_that_drops_or_leaves_after_the_last_frame_is_silent_but_not_one_that_left_earlier` had left when a nearer player had
the last frame, which is this case. It now has that frame itself, and then asks to leave.
