# The only server of a zone was never ready with a low disk

**Found.** A tester of the operator's tools restarted a zone's only server with 17% of its disk free, while rooms were created.

**Cause.** Readiness awaited the move of doubled rooms to the server, which refuses replicas while its disk is low. Its request reported only its room capacity.

**Fix.** A node with a low disk reports no spare capacity, as a full one does.

**Test.** `the_only_server_of_a_zone_becomes_ready_with_a_low_disk`.

**Cost.** Such a zone is ready while rooms have two replicas in another, like a full one. A server that is only slow still waits until it is no longer slow.
