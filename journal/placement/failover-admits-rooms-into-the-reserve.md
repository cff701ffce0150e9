# After a failover, a full cluster admitted rooms into its reserve

**Found by** a control run on a busy machine, in which three servers admitted 878 rooms, not 750. A model developer reproduced it on real processes:
one pause of 200 ms took a full cluster from 360 rooms to 485. A lost server would then have left the other two at 135% of their capacity.

**Wrong guess.** A false suspicion releases the reserve, but only 5 of the 125 rooms came during the pause.

**Cause.** Admission limited what each node leads. The paused server's rooms failed over, so it returned with its whole share free, and new rooms took that before rebalancing could.

**Fix.** While a node or one of its peers leads more than its share, it estimates the cluster's total from their loads, zone by zone, and suggests no placement if that exceeds the share.
A silent peer counts as empty, because its rooms count elsewhere.

| Rejected, on paper | Why |
|---|---|
| The plain mean of the peers | They are all in other zones, so a zone that returns would refuse rooms in a half-empty cluster |
| A limit on a node's replicas | A small zone follows more than its part, so adding it would lower admission |

| Admitted rooms over the limit, simulated without rebalancing | Before | After |
|---|---|---|
| A zone returns to 3 full servers | 33% | 0.6% |
| A zone returns to 6 | 33% | 2.5% |
| One server returns to 6 | 17% | 8.6% |

On real processes, three such pauses now take the cluster from 360 rooms to 364.

**Tests.** `reserve.rs` in `cluster`. They also check that at least 98% of the limit is admitted.

**What remains.** A node has few or no peers in its own zone, and takes its own load for the zone's. So one server of a larger zone still admits too many rooms:
`known_issue_one_of_two_servers_of_a_zone_that_returns_to_a_full_cluster_admits_no_room`. Assuming that its zone is full would refuse rooms after a zone's return. An exact total needs the loads of all nodes.

**Cost.** Four equal servers in three zones admit 753 rooms, where they had admitted 802; their limit is 750. A pass over the peers' loads for each placement, and one over the members for each zone while a node exceeds its share.
