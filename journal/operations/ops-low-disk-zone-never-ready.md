# The only server of a zone was never ready with a low disk

**Found.** A tester of the operator's tools restarted a zone's only server with 17% of its disk free, while rooms were created.

**Cause.** Readiness awaited the move of doubled rooms to the server, which refuses replicas while its disk is low. Its request reported only its room capacity.

**A fix that was undone.** The node reported no spare capacity, as a full one does. Its zone was then ready while rooms had two replicas in another, and a deploy
that wiped that zone next lost them, which is worse than a deploy that stops.

**Now.** The server waits, `/readyz` names the room and the disk space, and it is ready as soon as space is free. Other servers of its zone can take the rooms in its place.

**Test.** `a_zone_with_a_low_disk_is_ready_only_once_it_has_space_for_the_rooms_that_lack_it`. It replaces the test of the undone fix,
which asserted the unsafe answer.
