# A leader that could only send was replaced 45 ms later than a dead one

**Found by** the promise check's case `repeated-cuts`, on real processes: players of two 60 Hz rooms stalled for 309 and 312 ms. In both, the cut came during the wait for an absent player.

**Cause.** A heartbeat is echoed for 50 ms. The followers took those echoes for a working link, so their timeout started 50 ms after the cut. The wait for a player leaves
time for one timeout only, and earlier cuts had raised that to its maximum. My first scenario, without earlier cuts, reached only 277 ms.

**Fix.** A heartbeat without an echo dates the link's failure 50 ms back. That does not apply within 300 ms of the node's own stall, which explains missing echoes.
Simulated, the worst of eight times of the cut fell from 295 to 251 ms. Shortening every room's wait by 50 ms was rejected, because it costs inputs without any fault.

My first version acted on the first such heartbeat. A jump of the leader's clock also drops an echo, and so started an election. The echoes must now be missing for 20 ms.

**Cost.** A one-way outage now starts an election at the same length as a two-way one, or at about 70 ms if that is longer.

**Test.** `a_leader_that_only_cannot_receive_is_replaced_as_soon_as_a_dead_one`.
