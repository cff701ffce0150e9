# A player whom the leader still heard got no frame through a cut-off follower

**Found by** a model tester who tried all states of the links between three servers and one player, on real processes. `c8de75d` has it too.

**Symptom.** The leader had no link to one follower, and the player received datagrams only from that follower. It got no frame, and timed out.

**Cause.** The [handover for such a player](record-no-relay-from-cut-off-follower.md) required that the leader does not hear it. That says nothing about the other direction.

**Fix.** The evidence is now that one player has kept contacting the cut-off replica for 0.5 s. A player who gets frames sends it only a keepalive every 3 s. The reports are counted for each token,
because those of several players' keepalives would add up.

**Cost.** A player with a lag spike can cause one handover, to the replica that reaches both others.

**Test.** `player_who_hears_only_a_follower_that_is_cut_off_from_the_leader_plays_on` failed before.
