# A spectator that reaches only the leader

**Found by** two model testers, of the record and of the clients (`clients-spectator-awaits-snapshot-forever`). With snapshots, such a
spectator got no frame and no error. Without them it got frames, but stayed `Interrupted`.

**Cause.** Only a follower could be a spectator's primary. Without a primary it neither asked for a snapshot nor stopped waiting for
one, and the leader withheld all entries meanwhile.

**Fix.** A leader that answers an interrupted spectator becomes its primary, until a follower answers one of the keepalives. Running the
snapshot timeout without a primary would have left the wrong state, and cost a replay from frame 0.

**Test.** `spectator_with_snapshots_is_served_by_the_leader_until_it_reaches_a_follower` failed before the fix.

**Cost.** The leader also sends the snapshot to such a spectator.
