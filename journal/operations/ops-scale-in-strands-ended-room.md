# A scale-in left an ended room without a majority, and no server became ready

**Found.** A tester of the operator's tools drained two of six servers beside ended rooms with delayed spectators. A new server stayed unready for the delay.

**Cause.** A drain finished once one replica of an ended room stayed, so two could leave together. The third cannot repair the room, yet readiness awaited that.

**Fix.** A draining voter of an ended room that needs repair waits until two voters stay and no move is running. Readiness does not await the repair of an
ended room with fewer than two running nodes.

**Tests.** `slow_an_ended_room_that_owes_frames_keeps_a_majority_when_two_replicas_drain` and `slow_an_ended_room_without_a_majority_does_not_keep_a_new_server_unready`.

**Cost.** A drain waits up to 10 s after its latest move if the room cannot move, and then leaves it on the one server that stays, as before. Readiness does not
protect that last copy; its server's drain does, by waiting for the clients.
In the tester's script the new server is ready after 17 s, against 0.5 s beside running rooms. The cause of that wait is not known.
