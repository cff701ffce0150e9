# The checks that had been weakened

**Found by** a review of the checks' history. Someone who had written none of them then restored each, or confirmed that the earlier check was wrong. Figures are simulated.

## The stall check excused every room

Each random fault of a seed permits a pause, and its window excused stalls in all rooms. So the whole fault phase tested nothing of P9, not even a lone crash.

The seeds now record when each room had a healthy majority: it had three current voters, and faults have hit at most one of its servers since. A server counts as faulty until 1 s after the heal.
A fault excuses a room only from the end of that time, in the stall, join and reconnect checks alike. A CPU quota, loss or delay on one of the room's own servers still excuses it, as
`expect = "degraded"` does in a scenario; 11 of the first 27,000 seeds exceeded the limit under such a fault, by up to 450 ms, and that is [open](../failover/flapping-leader-links.md).
Scenarios are unchanged, because their records do not name a room's servers.

It found [flapping links](../failover/flapping-leader-links.md) and [clock jumps](../failover/leader-clock-jump.md). **Test:** `a_fault_permits_a_pause_only_once_the_room_has_lost_its_majority`.

## Also restored

| Check | Had been | Now |
|---|---|---|
| Batch acknowledgement model | One fault since `dfb23ce` | Two. It passes with two proposals (2,366,205 states) and with three (64,455,906) |
| Stall limit | A tick counted as 100 ms at any rate, so 60 Hz rooms got 380 ms at a round trip of 30 ms | The room's own tick: 300 ms there |
| Entries behind a gap end a stall | After any loss, also on the uplink | After a loss or hold on the downlink, or a rebind |
| A rival session excuses a refusal | Any refusal, if the rival had any absence | `Superseded` only, if the rival had been relaunched by then |
| A return's unroutable datagrams are lost | If any scripted step followed within 0.5 s | If another absence did |
| Slow creations and runs of missed inputs | Gates that the seeds did not apply | A seed fails on both |

The check of late returns had been restored in `9342fba`.

## Reviewed and kept

| Relaxed rule | Why the earlier one was wrong |
|---|---|
| A partition that begins during a pause starts a new isolation | The paused server's socket holds what the majority confirmed before the partition, so it may rightly deliver that. In seeds the invariant that a committed entry is on two disks covers the gap. On real processes it remains a blind spot |
| A client's gap across a heal is a pause, for up to 5 s | A recovery waits 750 ms for silent players by design, so 300 ms cannot apply. 5 s is also the seeds' limit for the room. No metric has the wait of each client |
| A spectator's wait counts from a player's acknowledgement | [P1, P9 and P23 cannot all hold](../failover/stalls-in-seeds.md#what-physics-forbids) otherwise |
| A seat's stalls end at the request for its kick | The seat is owed no frame once the kick is committed, which no client can time. Its roommates' stalls still count |
| Outages 1 µs apart are one, and a give-up is excused 1 s longer | No datagram arrives in 1 µs, and a client cannot know that its link is back before a round trip |
| A match's schedule starts at the latest possible join timeout | A new leader must give claims time, because none could commit without one |
| No second damaged disk during a creation; no permanent loss before ended rooms have their copies | Both exceeded the fault model |
| The bootstrap server is spared in episodes | It stands for a load balancer. Its failure is therefore untested |
| `stall_max_ms = 1200` while all servers are stopped for 93% of 6 s | No server runs for 280 of every 300 ms. The test is about the reconnect window, and the alternative, `expect = "pause"`, has no limit |
| `stall_max_ms = 2000` in the default process tests | They share two cores with other tests. `stalls.rs` and the promise check apply 300 ms on idle cores |
| The promise check runs four cases at once, and needs 60 inputs for its 10% limit | Overload is no case of it, and 3 of 17 inputs is one short hitch. The 1% limit for a case covers short samples |
| A p99 gate of 50 ms for all frames | A deferred frame repeats what the client has predicted; 30 ms remains for the others |

Not examined: the one run of the scale-out test with 10 of 15 requests refused, and the one timeout of the hostile-input process test.
