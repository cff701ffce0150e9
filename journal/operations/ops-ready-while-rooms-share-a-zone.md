# A returning zone was ready while rooms had two replicas in another

**Found.** A tester of the operator's tools deployed by zone with empty disks, and left the first zone down for 25 s. Its servers were ready before the rooms had
moved back, and the wipe of the next zone lost matches.

**Cause.** Readiness counted copies and not their zones. After 20 s the rooms had three good copies in two zones.

**Fix.** A leader does not confirm a starting node while its room lacks that node's zone and has two replicas in one. A node also waits until it has a
copyset in the returning zone, or ten proposals have failed, so that its next rooms are not doubled either.

The request says how large a room the node still has capacity for, in a trailing field, and larger rooms do not count. Otherwise the first server of a
returning zone, which cannot hold all rooms, would never be ready, and a deploy that starts one server at a time would not start the second.

**Test.** `a_returning_zone_is_not_ready_while_rooms_have_two_replicas_in_another`. With 100 rooms it passed without the fix, because they moved before the
other conditions of readiness held. With 600, 185 replicas were in doubled rooms. The script now holds, also with its control and with a drained first zone.

**Cost.** Readiness takes as long as the moves: 1.3 s in the script.

## The exceptions

The first fix did not wait for a server that could not take the rooms, so the next zone's wipe still lost them. Its author found that by reading.

| Server | Cause | Now |
|---|---|---|
| Has failed three times | It got no optional replica for 60 s, and waiting for that exceeded the seeds' limit of 30 s in 8 of about 3,300 (9000798, 9001601) | It is awaited. If rooms need it for a third zone, it is trusted after 20 s without a failure, and its next failure bars it again at once. At first that required a zone without a stable server, and a full one kept it unready (seed 13009596) |
| Low on disk space | It [reported no capacity](ops-low-disk-zone-never-ready.md) | It is awaited, and `/readyz` names the cause |
| Slow | Zone repair had the priority of rebalancing, which a slow node refuses, so it stayed unready | Zone repair has its own priority, in a trailing field. A slow node accepts it |
| Full | Zone repair stopped at 90% of its capacity | It goes on to 95%, like new rooms. The server is then ready |

Followers check again too, which they could not while they disagreed with their leader on a server's failures (seeds 9001077 and 9001499). So a room is no longer
missed if its leadership passes to a node that has confirmed already.

The slow server's test showed one more cause: *new* rooms were doubled after it was ready, because a copyset of three fast nodes in two zones outranked any placement
with a slow node. Zones now rank above slowness.

**A full server cannot be awaited.** I built that first. Seed 9000576 then failed: five servers in zones of two, two and one are at their admission limit and lose
power, and the single one is never ready again. Admission must allow that load, because no added server may lower it. The server sees the same in a power loss or a deploy by server,
which must need no operator, as in a deploy that will wipe a zone next. Nor would waiting protect the first zone of a deploy, before which nothing restarts.
A drain does: it exits with status 0 only once the rooms no longer need the zone.

**Tests.** `lab/simulator/src/simulation_tests/zones.rs`. Those of the crashed, the low and the slow server failed before the fix.

**Cost.** A zone's only server is ready about 20 s after its third crash, and one that crashes every 20 to 60 s gets its replicas back each time.
