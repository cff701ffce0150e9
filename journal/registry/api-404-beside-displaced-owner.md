# A new room got 404 just after a server's start

**Found by** the simulator, in seed 51001046: distant zones and a server in a crash loop. It failed at 506e2db too.

**Symptom.** A room without a key was created, and a request for it a few milliseconds later got 404.

**Cause.** For 10 s after a node's start, a creation also asks the owner that the node has displaced. Without a key, any two of those four were a quorum. The displaced owner and one current owner accepted the room,
and the other two, 90 ms away, denied it.

**Fix.** Only current owners count, as they already did for a key.

**Test.** `a_new_room_is_not_denied_by_two_owners_that_have_not_heard_of_it` failed before. It has not been shown on real processes.

**Cost.** In those 10 s, a creation without a key can wait for a more distant owner.
