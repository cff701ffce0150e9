# An ended room that owed frames kept a returning zone unready

**Found.** A tester of the operator's tools restarted one zone beside an ended room with an absent player or a delayed spectator. The zone was unready until
the reconnect window or the delay was over.

**Cause.** A drain moved the room into a doubled zone, and readiness awaited its move back. Only live rooms made that move.

**Fix.** The leader also moves an ended room that needs repair and has a doubled zone. It ignores the room's leader preference.

A spectator is active at one follower, so the leader saw it only during a hedge. The leader now counts connected spectators.

**Test.** `slow_an_ended_room_that_owes_frames_moves_back_to_a_returning_zone`.

**Cost.** One more move for each such room. A room that owes frames for under 25 s does not move, and readiness waits that long for it.
