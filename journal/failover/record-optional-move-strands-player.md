# An optional move took the only replica that a player reached

**Found by** a model tester who checked a record of clients' requests, on real processes.

**Symptom.** One player reached only one server of its room. The room's preferred server started in that zone and took the replica, and the player timed out.

**Cause.** Moves for a preference, for balance or to a missing zone chose the leaving member without regard to whom it served.

**Fix.** A room with a relayed player makes no move of the first two kinds. For a missing zone, the other member of the doubled zone leaves. If players depend on both, the room still moves,
because a deploy waits for that.

**Cost.** Such a room stays off its preferred server.

**Tests.** `a_preferred_server_does_not_take_the_only_replica_that_a_player_reaches` and `a_returning_zone_takes_the_replica_that_no_player_depends_on` failed before.
