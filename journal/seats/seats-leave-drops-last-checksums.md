# `leave` dropped the last checksums

**Found by** a model tester of the fixes for results. A game differed for 10 frames and left, and 14 of 32 results said `agreed`.

**Cause.** Checksums go out every 250 ms, and the leader ignores a seat after its first leaving message.

**Fix.** Every leaving message has the unacknowledged checksums. That costs about 64 bytes in each on a working link.

**Test.** `a_difference_just_before_a_leave_is_found` fails without the fix.
