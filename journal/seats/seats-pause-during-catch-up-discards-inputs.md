# A pause during a catch-up costs inputs afterwards

**Found by** a model tester of seats and results. A relaunched player in a room with commands missed 5.7 s of inputs after a pause of 8 s.

**Cause.** The session samples inputs up to a queue's length beyond the room's frames, and estimated those as the received frames plus the backlog. The backlog counts
entries of every kind, so each command let it sample one frame further into the pause, and the queue dropped the oldest.

**Fix.** The session counts how many entries the clock has shown to be no frames, and subtracts them. That needs a clock from before the pause, so a paused room sends
no first timing report until its schedule has moved. Sending the frame count with each span would change the wire format.

**Failed attempt.** I first bounded the estimate by the frame that was due when the log was last seen to grow. The test passed, but the script still failed in 2 of 6 rooms: the log also
grows when the room wakes, before the schedule moves, and a session that joins just before the pause has no earlier clock. The test had tried only one moment.

**Test.** `pause_during_a_catch_up_costs_no_inputs_afterwards` tries eight moments. It failed before the fix and with the first attempt, with 60 of 60 inputs missed.

**Cost.** A player who joins in a pause starts its inputs one round trip after the pause, not before its end.
