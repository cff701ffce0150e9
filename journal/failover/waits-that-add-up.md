# Waits that add up, and a verdict that outlived its cause

**Problem.** Of 250,000 varied seeds, four had no frame after a death that came 30 s after a server fell sick, two stalled for over
300 ms (P24), and seven refused a creation for capacity in an almost empty cluster (P35). All figures are simulated.

## Repair

The guess from the failure text was one cause, a slow repair. The traces showed four, and in none was copying slow.

| Seeds | Cause | Rule now |
|---|---|---|
| 4149910, 4171405, 4227236 | The move waited 20 s for the zone, and its joint configuration then 20 s for players whose acknowledgements were stuck | A move does not wait again for players whose timeout has expired, so both waits run from the fault |
| 4226214 | Each boot of a crash loop rejoined as a learner and died before its promotion. Progress and exclusions were kept by boot, so each boot began a new timeout. The node did not count as unstable either | A failed move is held against the node, and a restart of a learner is one |
| 4051309 | Players could not reach a server. Its replica moved to another thread of it, which had to find that out again | That evidence holds for all threads of the server |
| 4099601 | The episode's final reboot hit the leader 10 ms after another voter's restart | The episode was wrong: two restarted voters may pause a room. If the sick server may still vote, the reboot now waits until the other is ready |

The invariant of the first three: **no change of boot, thread or phase restarts a wait whose evidence is already in.**

The first rule is limited to moves. Releasing every entry after the first timeout would also shorten spectators' waits, but would hand them
entries that a recovery can discard all the time, not once in 20 s. A timeout of 8 s for moves would fit the 30 s in every case, but a
player who is absent for 9 s could then return as the witness of [a fork](../placement/a-move-needs-a-witness.md). So one case stays: if all
players stop acknowledging 10 to 20 s into a zone's outage, the move can be incomplete at the 30 s.

While reading I also found that a server's silent earlier boots counted it as silent, which after a few restarts kept a node from recording
any outage. That is corrected. Its share in seed 4226214 was not measured.

## Admission

In all seven seeds a server had stalled until shortly before. A node stays unhealthy for 5 s after its stalls, so that
leadership does not oscillate, and the same flag refused rooms. **A hold-down timer may rank a node last, but only a present shortage may refuse.**

- A node refuses rooms until it has run for 250 ms without a stall. For the rest of the 5 s it counts as slow, and one stall makes it refuse again.
- It reports that change at once. Before, only a change of its overall fitness was urgent.
- Any detector lags, the utilization average by up to 400 ms. So a coordinator asks again for 500 ms if a node in view takes no rooms. A cluster
  that is merely full still refuses in two round trips. The price is a later 503 in a cluster that is overloaded for good.

The three were not measured apart. Twelve of the seeds were run just before and after these changes; the ten that still failed before pass.
