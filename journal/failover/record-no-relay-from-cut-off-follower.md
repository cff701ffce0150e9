# Players lost their seats at a follower that was cut off from the leader

**Found by** a tester who checked a record of clients' requests. The link between the leader and one follower was down, and players reached only that follower. 9 of 9 lost their seats.

**Cause.** The follower had no leader to relay to, and could not win an election. Its contact reports reached only the other follower, which did not pass them on.

**Fix.** A follower forwards another's report to the leader, once, if the reporter has no leader or the seat has no input. That keeps the seat open. If such reports last for 0.5 s,
the leader does not hear the player, and the reporter has no leader or is suspected, the leader hands over to the forwarder. The cut-off replica then follows and relays.
Load balancing and leader preferences leave a room alone while it has a relayed player, or they would move it back.

**Rejected.** A handover whenever a leader loses one follower. It would move every room at each server's death, although few players need it.

**Test.** `player_who_reaches_only_a_follower_that_is_cut_off_from_the_leader_plays_on`, for a cut in both directions and in each.

**Cost.** Two trailing bytes in a report, which older servers ignore, and one more message for each forwarded report. The player misses its inputs until the handover.
