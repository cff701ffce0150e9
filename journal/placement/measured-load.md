# Balancing and handovers by measured load

**Found by** testers, with 12 µs added to each datagram, so that a thread carries about 95 rooms of a configured 375. One pause of 2 s left three servers with 122, 129 and 0 rooms for good, and every creation was refused.
With rooms of a slow tick beside them, 83% of the frames still froze 45 s later, and the empty server was saturated by hedges.

**Cause.** Admission used the measured CPU load, but balancing started only at half of the configured capacity, and a handover looked at no load at all.

**Fix.** A node derives three states from its measurements, and its load reports carry them. It is *reserved* if its rooms' datagrams will take 80% of its time, *overloaded* if they already saturate it,
and *busy* if it is either, or if its turns and its waits for the CPU take 80%.

| Rule | Gain by itself | Test |
|---|---|---|
| A busy node balances at any utilization | Real processes, one run each: 10 of 10 creations instead of 0, with 90, 86 and 79 rooms. With the slow ticks, 0% frozen instead of 83%, and under 2% from 6 s after the pause. The other rules were present, and moved nothing that was seen | `rooms_return_to_a_paused_server_if_the_others_are_busy_*` |
| No optional move goes to a reserved node, and a node that stalls or has a slow disk sheds only to those that are neither reserved nor overloaded | Simulated: a slow disk beside full peers keeps 84 of its 140 rooms | `a_server_with_a_slow_disk_keeps_the_rooms_that_the_others_cannot_carry` |
| An overloaded node is slow if most peers carry as much and are not busy | Simulated: a server with an eighth of a core goes from 100 rooms to 47 | `rooms_leave_an_overloaded_server_while_its_peers_have_cpu_time_to_spare` |
| A received datagram counts with its own measured cost, and not with that of a sent one | Real processes, one run each: two servers with 340 rooms each refuse no creation, instead of 8 of 10. The benchmark at 450 rooms a thread, on loopback, passes its checker in two of two runs instead of none, with a saturated load generator | `a_received_datagram_counts_with_its_own_cost` |

**Why balancing still compares room costs.** The first design put the measured share into the heartbeats. But a loop's busy time is no measure of load: small turns fill the idle time, so 50 rooms kept a loop 63% busy and 85 rooms 85%.
And a datagram's cost differs between equal machines with their batch sizes, so rooms would keep moving. The measurements therefore only start a move or forbid one, and the rooms' costs choose its direction.

**Hedges got no further budget.** They ended by themselves within 2 s of the rooms' return.

**Costs.** A server with a slow disk or a stalling loop now keeps rooms when its peers are full. A server with bad links or in a drain sheds as before, and no failover waits for any of this.
A handover is faster than any measurement, so only the estimate stops it, and that is reached at about saturation: in one simulation the receivers still grouped some frames.
