# A pause during a catch-up costs inputs afterwards

**Found by** a model tester of seats and results. A relaunched player in a room with commands missed 5.7 s of inputs after a pause of 8 s.

**Cause.** The session samples inputs up to a queue's length beyond the room's frames, and estimated those as the received frames plus the backlog. The backlog counts
entries of every kind, so each command let it sample one frame further into the pause, and the queue dropped the oldest.

**Fix.** The estimate is at most the frame that was due when the room's log was last seen to grow. Sending the frame count with each span would change the wire format.

**Test.** `pause_during_a_catch_up_costs_no_inputs_afterwards` failed before the fix, with 60 of 60 inputs missed.

**Cost.** None.
