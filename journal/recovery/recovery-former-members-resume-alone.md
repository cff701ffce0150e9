# Three former members with old disks resumed behind a partition

**Found by** a model reviewer of the exclusions.

**Symptom.** A room had moved from three servers to three others. The first three got their old disks back, reached nobody else, and ran a second history once they had waited for absent players.

**Cause.** They took the silence of half of their cluster for the absence of an objection.

**Fix.** A recovery by three servers waits until its coordinator has heard of most of the servers in its member file, as readiness does.

**First attempt.** It finished at the first gossip after the heal, a moment before the room's members had reported the move. It now waits as long again as it was isolated, up to 3 s.

**Rejected.** Only waiting for all but one of the other servers rules out every current majority of the room. Among hundreds of servers two are usually down, so no match would survive a power loss.

**Test.** `former_members_with_old_disks_wait_for_the_rest_of_their_cluster` failed before.

**Cost.** If half of the servers do not return from a power loss, a room whose three servers did return stays paused too, unless [all its players are connected](recovery-three-intact-disks-wait-for-cluster.md).
