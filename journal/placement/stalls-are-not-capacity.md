# A stalled server is not a full one

**Found by** CI, twice, in the promise check's case `scale-in`: 503 `at_capacity` after 546 ms, and spectators refused with `TooManySessions`, on three servers that led about 8 rooms each of 375.

## Provoking it

The case `scale-in` on real processes, with a fault from 36 to 48 s. One run each. The runs before were a release build on a busy disk, and those after a debug build on `tmpfs`.

| Fault | Before | After |
|---|---|---|
| Two busy loops beside the case, on two CPUs | Passed | |
| Eight busy loops, on two CPUs | 27 refused creations, the first after 534 ms, as in CI | Passed |
| Two of the three servers that stay are stopped for 30 ms in every 60 | 84 refused or slow creations | Passed |
| One CPU, and one busy loop | 453 refused or slow creations, and 57 refused spectators | Passed |

## Causes

| Path | Fix | Test |
|---|---|---|
| A loop that had stalled for 1.5 s accepted no rooms, whatever its load. After 500 ms the creation reported that as `at_capacity`. This was CI's. | It ranks last, unless it is also over half busy and not nearly idle | `an_empty_cluster_creates_rooms_while_two_of_three_servers_stall` |
| A loop's utilization includes time without a CPU, so a preempted one counted as overloaded | A nearly idle node ranks last | `nearly_idle_nodes_whose_loops_are_preempted_take_rooms_last` |
| Two saturated windows group all frames, and that refused spectators, whose sessions then fail | It takes eight, on a node that is not nearly idle | `nearly_idle_servers_whose_loops_are_preempted_admit_a_spectator`, `a_short_saturation_of_busy_servers_refuses_no_spectator` |
| A transient refusal became final by the request's age, even if the registry had used that time and the suggestions were old | The time of the suggestions counts | `an_overload_that_ends_before_the_registry_answers_refuses_no_room` |
| A refusal survived into later rounds, one adviser or one full leader sufficed, and among two servers `Timeout` counted as a shortage | Each round has its own verdict, from two advisers. One of two servers reports its own shortage as such | Found by reading; no test of its own |
| A full or hung disk, or an unreachable address, was reported as room capacity | `too_few_servers`, with those causes in the message | `servers_that_cannot_store_rooms_are_not_reported_as_full` |

[Estimated loads](silent-peers-look-full.md) and [the cost of a datagram](send-cost-never-recovers.md) were two further paths.

## Telling overload from a stall

Only the last option was built.

| Option | Verdict |
|---|---|
| Measure the thread's CPU time instead of its wall time | A server whose rooms have used up its CPU quota would look idle, and admit more. |
| Refuse only after several seconds | The stops above can last for any time, and a wave of real load would be admitted meanwhile. |
| A floor as a share of `max-rooms-per-thread` | An operator who sets that very high and relies on the measured overload would get no refusal. |
| **An absolute floor: 32 running standard rooms, or 40,000 datagrams a second** | Chosen. The rooms count because groups divide their datagrams by up to eight. The datagrams count because floods of creations or hellos have few running rooms. |

**A wrong step:** the floor first weighed a followed room as a tenth, like the utilization. Three real servers with 150 matches and slow sends then admitted 3, 4 and 8 of 15 further rooms, and none without the floor:
one had lost all leadership and looked idle, although it served the others' players. All replicas together now count for at least a third each (`a_node_that_follows_many_rooms_and_leads_none_is_not_nearly_idle`).

**The cost.** A server whose CPU cannot carry even 32 rooms is admitted that many, unless it is [starved](starved-server-admits-rooms.md) or its sends are slow, which is measured apart. Above the floor, a machine that takes most of a server's CPU time still makes it refuse:
its rooms then do lack that time.

Three tests made an empty node overloaded by a flag, and expected a refusal. They now give it the traffic of an overloaded one, and assert the same.

`known_issue_matches_go_on_with_four_times_the_packets_that_the_links_carry` stopped failing on its one seed, although nothing had fixed that issue: seeds 1 to 4 had 32, 26, 19 and 33% frozen frames before, and 18, 25, 25 and 30% after, against a limit of 25%.
It now requires the same limit of all four.
