# A player could not join through a voter that never got the room

**Found by** a model tester who checked a record of clients' requests, on real processes.

**Symptom.** A room was created while its leader had no link to one follower. A player who reached only that follower timed out.

**Cause.** The [handover for such a player](record-no-relay-from-cut-off-follower.md) starts with the follower's contact reports, and a node without entry 0 sends none. It forwards the hellos, which reached only the other follower.

**Fix.** A follower passes a voter's forwarded hello on to the leader. A leader that suspects a voter then hands over to that follower.

**Cost.** One more message for each such hello.

**Test.** `a_player_joins_through_a_voter_that_has_had_no_link_to_the_leader_since_the_creation` failed before.
