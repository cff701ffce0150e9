# Moving rooms off an overloaded node, when all are overloaded

**Problem.** A node that stalls for a quarter of three windows hands its rooms to healthy followers. That is right for one
throttled server. When every server is short of CPU, the receivers stall next, while the node that has shed its rooms
looks healthy again after 5 s and gets them back. `4c0b64f` added the rule `is_ill_health_rare` without a test or
figures: overload moves rooms only while at most a third of a node's peers were unhealthy in the last 15 s.

**Reproduction.** Simulated: six servers in three zones, 400 three-player rooms, every server throttled from 1 s to
30 s to a quota per 30 ms period. One run each; the simulator is deterministic. "Without" makes the rule always true.

| Quota, ms | Transfers without / with | Suspicions without / with | Longest stall without / with, ms | Rooms on the busiest leader without / with |
|---|---|---|---|---|
| 3.5 | 0 / 0 | 0 / 0 | | 78 / 78 |
| 3.0 | 3,883 / 78 | 63 / 0 | 360 / 73 | 187 / 83 |
| 2.8 | 3,449 / 94 | 84 / 0 | 451 / 105 | 196 / 84 |
| 2.5 | 3,656 / 16 | 137 / 0 | 631 / 116 | 158 / 78 |
| 2.0 | 3,093 / 32 | 211 / 0 | 1,860 / 120 | 108 / 79 |

Without the rule each room moves nine times in 29 s, and the rooms pile up on two or three servers, which makes the
overload far worse than it was. No run had a safety violation.

With the rule at 2.8 and 3.0 ms, the busiest server is the only one that stalls at first. It sheds all of its rooms, and
then the others stall and the moves stop. That leaves one server idle, at a cost of 7% more rooms on the busiest.

I first guessed quotas of 4 to 8 ms in periods of 40 to 50 ms. They moved nothing: the cascade needs stalls of
over 15 ms for a quarter of the time, which begins within 15% of the quota at which nothing happens.

**Choice.** Keep the rule. `a_cluster_that_is_overloaded_everywhere_does_not_pass_its_rooms_around` runs 2.8 ms for 8 s:
16 transfers, and 619 without the rule. `rooms_leave_a_throttled_server` shows that one slow server is still relieved.
