# A leader behind a full queue stalled its rooms

**Found** by a tester on real processes: `sick-congested-leader-stalls-rooms`. One of six servers had its link capped at 30% of its traffic, with a queue of 500 ms. Its rooms stalled for up to 556 ms, where a crash costs 50.

**Cause.** Heartbeats kept arriving, late, so the followers kept their leader. The leader found its bad links, but its handovers crossed the same queue and timed out: 76 transfers for 16 rooms.

| Option | Verdict |
|---|---|
| The leader hands over sooner | On paper: a handover crosses the queue three times |
| Followers wait for the leader's report that it has no good link, as they do for loss | On paper: that report arrives after 370 ms at the earliest, and the stall begins after about 50 |
| **Followers act on the queue that they measure** | Chosen: 130 ms and 2 transfers, one run |

**Fix.** A link is unreliable once its heartbeats have been over 60 ms late for 50 ms, unless most other links have a queue too or the node is overloaded. The election is that for a lossy link: both followers must agree,
so one slow link moves nothing. The rule ends a second after the queue began. By then the leader's report has arrived, and a delay that lasts may be a longer route.

**Cost.** A queue of 60 ms for 50 ms on all of a leader's links now moves its rooms, as a silence of 30 ms does. They do not return for 30 s.

**Test.** `rooms_leave_a_leader_behind_a_full_queue_within_the_stall_limit`, which had a stall of 1,137 ms.
