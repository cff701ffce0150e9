# One empty disk beside an unreachable server or zone made a second room

**Found by** a [model reviewer](../reviews/review-of-the-exclusions.md) of the exclusions, who saw that 503 is allowed after two such faults.

**Symptom.** A key was on two of three servers. One stopped, the other lost its disk, and after 10 s a retry made a second room.
So did a key that nine servers had bound during one zone's outage, if the next zone died and the key's third server was wiped as the first returned.

**Cause.** The wait for one server or zone ended by a timer, because a second copy was assumed to be elsewhere.

**Fix.** For three servers, [agreed voters](agreed-voters.md): an empty disk has no vote. For a zone, a node says in its confirmations that it has an empty disk and has not caught up.
A node that knows of no handover of the earlier run, and whose last round did not cover three zones, then awaits the failed zone as a mass failure.

**What failed.** The empty node could confirm before the zone was listed as down, so it is now asked again after a departure. It also finished its own round and then told the others that the zone needed no wait, so it now asks for their verdicts.

**Tests.** `a_key_outlasts_one_empty_disk_beside_one_stopped_server` and `…_zone` failed first. The simulator no longer excuses a second room after one empty disk and an outage.

**Cost.** If a zone dies and a disk is wiped without a drain, during a power loss or the third zone's outage, new keys wait for that zone, at most 5 h 25 min.
