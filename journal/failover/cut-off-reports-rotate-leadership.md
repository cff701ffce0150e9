# Leadership rotated for as long as a player contacted every replica

**Found by** the simulator's seed 36012310. A stopped match changed its leader twelve times in 9 s. Each new leader started the wait for the final
checksums again, so the end came 13 s late.

**Cause.** A leader [hands over to a follower that forwards the reports of a cut-off replica](record-no-relay-from-cut-off-follower.md). Two assumptions were wrong.

- Any forwarded report counted as that of a suspected member. In a joint configuration with a dead member, a third live replica's reports are forwarded too.
- The forwarder was taken to reach the reporter. A replica that only cannot receive, or whose disk hangs, still sends reports, and follows nobody. I found
  this while writing the test. It also rotates running matches.

My first guess was that clients asked for a relay because a stopped match sends no frames.

**Fix.** A report counts as a suspected member's only if no other can have sent it. A replica hands over once for each unbroken series of a player's reports.

**Rejected.** A hold-down of 30 s. A second real cut within it would cost the player its inputs for that long.

**Cost.** In the second case two needless handovers remain, because no message says whether the forwarder reaches the reporter.

**Test.** `players_who_contact_every_replica_do_not_make_leadership_rotate`. Its first case had 46 takeovers in eight rooms.
