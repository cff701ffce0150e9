# The checker expected inputs from a player who returned after the end

**Found by** the simulator's seed 36009856. The product was right.

**Cause.** The checker dates a frame by its first receipt. The match was ended by a request 3.5 s before its only player relaunched. With one server
dead, the new session got the last 54 frames 20 s later, and they counted as played after its return.

**Fix.** A return is owed no input if the end was requested before it, and no roommate has a confirmed input from after it.

**Test.** `a_return_after_a_requested_end_is_owed_frames_only_if_a_roommate_plays_on`, which also shows that each condition alone excuses nothing.
