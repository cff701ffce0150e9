# With slow disks in one zone, a deploy by zone lost matches

**Found by** a model tester of operations, on real processes. `c8de75d` has it too.

**Symptom.** Zone b had syncs of 60 ms. Zone c was drained and restarted, and zone a was wiped once all were ready. 11 of 12 matches were lost.

**Cause.** The drain left rooms in a, a and b. The slow voter was due for a replacement that kept the *number* of zones, so c took its replica. The room then had c's zone, and c became ready while it was still doubled.

**Fix.** In a doubled room, the voter of the other zone is replaced within its zone if possible. One that is only slow otherwise stays, and the [move to the missing zone](ops-slow-disk-keeps-other-server-unready.md) no longer waits for its health.

**Rejected.** Making every server wait for every doubled room. One full zone would then keep the two others unready.

**Cost.** A doubled room keeps a slow voter until it has three zones.

**Tests.** `a_doubled_room_does_not_exchange_its_other_zone_for_a_third` failed before. `a_returning_zone_relieves_the_doubled_zone_and_not_a_slow_one` has the whole system, and passed with the other fix alone.
