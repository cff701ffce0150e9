# A distant zone lost all its replicas

**Found.** A tester of fleets put one of three zones 40 ms from the others. 28 to 30 of 30 rooms had two replicas in one zone, and the loss of a
near zone ended half of the matches.

**Cause.** A node called a link bad above 30 ms, whatever the distance, so the distant servers reported ill health for good. Placement then ranked a
slow node below a second replica in one zone.

**Fix.** Each cause has its own.

- A link within 15 ms of the shortest round trip that the node has seen to that zone is no fault.
- A slow node in the missing zone ranks above a healthy one in a zone that the room has. A voter that is only slow moves only if the room keeps its zones.
  This covers a route that gets longer while the servers run.

Judging all links by their own minimum was rejected on paper: a peer's minimum is forgotten 3 s after its last room, and nodes of uniformly distant
zones would start to accuse themselves. The new rule only removes diagnoses.

**Tests.** `a_server_that_has_been_distant_since_its_start_is_healthy` and `a_slow_zone_keeps_its_replicas_and_gets_those_of_new_rooms` fail without it.
The sources of the script's two programs, a proxy and the players, were lost and were written again. With them the old build had 28 rooms in two
zones and lost 14 matches. The new one has 0 and 0, as has the control.

**Cost.** A distant zone leads its share of rooms, whose commits take its round trip. A delay that is present from a server's start is not diagnosed.
If a whole zone is slow, a room that loses another replica commits at that zone's speed until it is repaired.
