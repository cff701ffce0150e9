# A delayed spectator freezes at the last frame

**Found by** two model testers, of seats and of the clients' record. The freeze lasted the 1.5 s in which the leader waited for a last checksum.

**Cause.** The delay advanced by frames until `Stopped`, and by time only from `Ended`.

**Fix.** It advances by time from the last frame's commit.

**Test.** `frames_go_on_while_the_leader_waits_for_the_last_checksums` failed before the fix, with a gap of 1,490 ms.

**Cost.** None.

A second report of this bug is `record-delayed-spectator-freezes-before-end`.
