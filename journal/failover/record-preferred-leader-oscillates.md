# Leadership oscillated between a preferred server and the one that players reached

**Found by** a model tester who checked a record of clients' requests, on real processes. `c8de75d` has it too.

**Symptom.** The players of a room could not reach its preferred server. A lobby with a no-show never started, and while a third server was down, a relaunched player got no frame and timed out.

**Cause.** The leader handed over to the relay after 0.5 s. The new leader had no relayed player, so the preference moved the room back. Each new leader starts the wait for claims (2 s) and for
acknowledgements (20 s) again, and no term lasted that long. Balancing by load or health could drive the same loop.

**Fix.** A follower that has relayed to a leader for 0.25 s gives it no optional transfer for the next 30 s, which exceeds both waits. A drain and a missing prefix still move the room.

**Cost.** A room returns up to 30 s later to a preferred server that a player did not reach. If that lasts, the room tries again every 30 s.

**Test.** `leadership_does_not_keep_returning_to_a_preferred_server_that_the_players_cannot_reach` had 49 transfers in 24 s before, and has none.

The lobby was also reported as `record-oscillating-leader-blocks-start`.
