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

**Cost.** Readiness takes as long as the moves: 1.3 s in the script. A returning server that is slow or low on disk space gets no such move, and
stays unready while doubled rooms run. A zone that is too small for all rooms is ready once it is full, with some rooms still doubled.

**Still open.** The first version also waited for a server that had failed three times, which gets no optional replica for 60 s. That kept it unready for
longer than the seeds' limit of 30 s in 8 of about 3,300 (9000798, 9001601). Such a server is now not awaited, so a deploy that follows within those 60 s can
still wipe a doubled zone: `known_issue_a_zone_that_kept_crashing_is_ready_while_rooms_lack_it`. Removing the exception closes that, and needs a limit of 90 s
for such servers.

Followers checked too at first. One that had seen fewer of the server's failures than its leader then waited for a move that never came (seeds 9001077 and
9001499). Without them, a doubled room is missed if its leadership passes to a node that has confirmed already.
