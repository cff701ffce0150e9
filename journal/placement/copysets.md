# Copysets are negotiated, and load is balanced twice

**Problem.** Heartbeats and datagram batching cost per peer, so a node must have few peers at any cluster size. A crash
must still spread over many of them, and new servers must take load. There is no master to compute a layout.

| Option | Why not |
|---|---|
| Triples by rank in hashed orders of the member list (on paper) | Exactly even, but one crash shifts every rank. All copysets change, and peers double until the old matches end. |
| Successors on hash rings (on paper) | Stable, but the number of predecessors is geometric, so some nodes have several times the mean. |
| **Negotiated:** propose a triple while in fewer than 6, accept while in fewer than 8 | Chosen. It needs no agreement on the member list, and a change touches only the changed node's triples. |

Load reports name the shared copysets, so there is no accept message and no separate liveness. Measured on virtual time:
10 to 16 peers and 60 messages a second per node at 90, 300 and 1,000 nodes. I expected 12 as the minimum; two
acceptors may already be peers of each other.

When all nodes start together, proposals cross and most nodes ended at 8, which leaves no slot for a later server. The
eighth slot is now kept for a proposer that has failed three times.

## Placement

90 nodes, 900 rooms a second, busiest leader over the mean (simulated):

| Change, each on top of the last | Ratio |
|---|---|
| Least total utilization among three nodes' copysets; reports every 250 ms | 1.40 |
| The load in the role counts too, so that leading cannot be traded for following | 1.22 |
| A leader reports at once after a rise of 0.4% of its capacity | 1.03 |

After the second row I suspected nodes with 6 copysets against those with 8. The counts showed no such correlation, and
a hard floor with a long upper tail: whichever node was least loaded got every room until its next report. Replacement
replicas herded in the same way (74 of about 230 on one node), and there the fix is noise in the choice, because the
leaders all choose within one report interval.

## Placement is not enough

I assumed that matches are short enough for placement to repair any imbalance. The full simulator disagreed. After one
crash, one pause and a zone loss, a node of 12 led 1,074 rooms against a mean of 745 among the survivors. In a rolling
restart of 6 single-thread servers at 500 rooms each, every drain pushed rooms onto the next server to be drained: the
last led 1,453, probes missed 9% of their inputs, and a stall reached 525 ms.

Leadership now moves toward a follower with 10% less load, one room per 20 ms. A transfer delays one frame, so it is off
below half of the capacity, where imbalance harms nobody. Utilization travels in the heartbeat, not in the copyset
reports, because a restarted node follows rooms of nodes that are no longer in its copysets. `journal/operations/deploys.md` has
the numbers after the change.
