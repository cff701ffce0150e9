# A jump of the leader's clock stalled its rooms for 450 ms

**Found by** the seeds, once [a lone fault no longer excused a stall](../reviews/stall-check-excused-every-room.md). It was the most frequent cause: 6 of the first 13 failures, among them seed 1768 at 60 Hz.

**Cause.** After a forward jump of the monotonic clock the next frame is far overdue. The sequencer took that for a pause, waited 450 ms for a player who was absent or had
no input due, and then started a new schedule, which costs up to a tick more.

**Failed attempt.** Waiting only 100 ms whenever the sequencer itself had not run cost a distant player 50 inputs after a real pause of two servers, in an existing test.
The local clock cannot tell the two apart.

**Fix.** The peers' clocks can: their heartbeats show that little time has passed. The node then reports the size of the jump, and the sequencer moves its schedule by that much.
It ignores heartbeats for 20 ms, because those may have waited in the socket through a real pause. A wrong verdict, such as from a peer whose clock was frozen, costs only missed inputs.

**Cost.** One comparison for each heartbeat.

**Test.** `a_jump_of_the_leaders_clock_meets_the_stall_limit`.
