# Longer waits

**Problem.** On mixed networks 0.5 to 0.6% of inputs were missed at the default window. [The first deadline](adaptive-deadline.md)
stopped at 75 ms, so that no gap between frames exceeded 100 ms, although that window hides 500 ms. Its budget had grown
to a peak estimator, free waits, priced overruns and a special wait for longer routes.

All figures are simulated, in percent of player-frames.

## Rejected before the rewrite

An idealized model gave 0.615% missed with 75 ms and 0.086% with 200 ms. **Wrong guess:** that committing each seat separately
would make rollbacks much shallower. The model's mean fell by only 4 to 8%, because a player's own round trip sets it, and a late
player would see the others' inputs before choosing its own.

Raising only the constants showed three things that the model lacked. With the presence timeout left at 250 ms, a wait of
200 ms missed 0.17 to 0.20%, against 0.09 to 0.13% with 400 ms. A wait and a failover added up, to 357 ms. And without a budget,
`reconnect-storm.toml` failed its bystander gate.

## The rules

A wait counts from the frame's due time and ends at the room's limit, the roommates' slack or the player's budget
([netcode.md](../../docs/internals/netcode.md#the-deadline)). The limit shrinks by the node's estimate of its own failover, so a raised suspicion
timeout or distant zones shorten the wait instead of adding to it. A successor waits for resends, but only until the gap is 270 ms.

The budget is one token bucket. Its income per frame is the mean delay that one player can impose, which is what the lag
switch's test limits: a roommate's mean latency must stay under 40 ms. Seed 11, 120 rooms:

| Budget: income per frame, time to fill | Missed, mixed | Missed, other | Lag switch's roommate |
|---|---|---|---|
| The first deadline | 0.557 | 0.638 | passes |
| 8 ms, 10 s, charging only the awaited frame | 0.082 | 0.204 | **82 ms** |
| 8 ms, 10 s, charging every delayed frame | 0.133 | 0.538 | passes |
| 7 ms, 30 s | 0.104 | 0.546 | not run |
| 6 ms, 10 s, the first 12 ms free | 0.127 | 0.493 | not run |
| 3 ms, 25 s, the first 18 ms free | 0.194 | 0.629 | not run |
| 12 ms, 6 s | 0.092 | 0.381 | **45 ms** |
| **12 ms, 6 s, waiting only as long as the budget pays for in full** | **0.107** | **0.505** | passes |

The second row was a bug: the frames that fall due during a wait close in a burst without being awaited, and were free. It is
also the only row that meets the target of 0.25% on `other-networks.toml`. So the budget, not the limit, decides that figure:
an honest link that is late most of the time costs its roommates what a lag switch does. We kept the protection and miss the target.

A wait of *w* delays about *w* / tick frames, and costs *w*² / (2 tick). Allowing a wait as long as the remaining budget overdrew
it in every cycle of the lag switch, which is the difference between the last two rows.

## Fresh seeds

`mixed-networks.toml`, 300 rooms, before and after. The later build also has selective loss repair and the new pacing.

| Seed | Missed | Frozen | Mean rollback depth | Its p99 |
|---|---|---|---|---|
| 7301 | 0.517, 0.089 | 0.0157, 0.0183 | 4.62, 4.57 | 14, 14 |
| 7302 | 0.527, 0.096 | 0.0176, 0.0196 | 4.62, 4.57 | 13, 14 |
| 7303 | 0.539, 0.104 | 0.0206, 0.0213 | 4.66, 4.60 | 13, 14 |
| 7304 | 0.566, 0.116 | 0.0180, 0.0233 | 4.75, 4.69 | 14, 15 |

The allowed rise in freezes is 0.006 points, and the last seed is close to it: a slightly earlier build with the same deadline
gave **0.0246**. The later build with `max_wait_ms = 75` gives 0.0217, so the longer limit is the smaller part of that rise.

## Waiting for only a share of the slack

At a window of 12 the slack binds, and no rule tried improves both figures. Seed 11, 120 rooms:

| Wait | Missed | Frozen |
|---|---|---|
| **All of the slack** | 0.559 | 1.267 |
| The same, at most 75 ms | 0.695 | 1.212 |
| Two thirds | 0.794 | 1.174 |
| Half | 0.915 | 1.147 |

Each avoided frozen frame costs two to three missed inputs. At the default window, half gave 0.126 and 0.0225 on seed 7304.

## The encoding

`max_wait_ms` is encoded only if it is not 200, behind a flag in the seat count. Stored logs and tokens therefore decode
unchanged, and a creation that is repeated across an upgrade still has equal settings. Rooms of 0.1.0 report 200, although they waited 75 ms.

## Reconnect storms on real processes

`reconnect-storm.toml` on an idle machine, three alternating runs of each:

| | `402d2b3` | `f6659bb` |
|---|---|---|
| Roommates' p99 increase, ms | 4.6, 11.9, 2.8 | **178**, 15.6, 13.1 |
| Probe freezes, % (the gate is 0.01) | 0, 0, 0 | **0.015**, 0, 0 |
| Catch-up p99, ms | 212, 214, 217 | 222, 215, 204 |
| Rooms per core | 308, 304, 328 | 292, 345, 306 |

On an overloaded machine, void runs of both storms missed their freeze and missed-input gates, with increases of 164 and 179 ms.

**Cause.** Each thread granted 100 long waits a second. Links with spikes need far more, so a player who had been 10 ms late within
a minute was exempt. One scheduling delay of the load generator exempted nearly everybody. A 32 ms spike on each link every 10 s
reproduces it in the simulator.

**Fix.** A thread compares its silences with its own previous 100 ms, so no rate is fixed and nobody needs an exemption. Rooms poll
the result during a wait. That also ends the waits that began before the detection, which had caused the 13 to 15 ms of the other runs.
A silence counts only while a roommate is heard: if a whole room is silent, closing its frames helps nobody. Four constants of the
deadline and one of the node became one and two.

| Roommates' p99 increase, ms; 5 s absence, all rooms probes | Budget of waits (`f15d712`) | Outage detector |
|---|---|---|
| Simulated, 450 rooms | 17.3 | 3.5 |
| The same with earlier spikes | 193 | 8.4 |
| Its missed inputs, % | 0.023 | 0.002 |
| Real processes, 360 rooms, alternating | 53, 184, 179, 190, 160, 191 | 28, 26, 1, -10, 5, 16 |
| Their bystanders' increase | 29, -5, 31, -1, -14, 9 | 29, 30, -1, -11, 4, 18 |
| Their missed inputs, % | 0.003-6.2 | 0.000 |

The real runs shared an overloaded machine and are **all void**: the load generator's p99 lateness was 4.7 ms or more.
With the detector, roommates stay within 2 ms of the bystanders. The full scenario has not been repeated on an idle machine.

The return costs nothing: without quits, no roommate's latency exceeds 30 ms in the 2 s after it. The remaining 3.5 ms, against a
target of 2, come from the drop. Its first frame waits one tick, as for a lost datagram, and that frame is 0.83% of the 2 s.

The full `reconnect-storm.toml` then gave 2.8 ms, simulated, but `reconnect-storm-with-failover.toml` gave **200 ms**, against 19 before.
Two defects could explain it. The detector's periods were fixed, so an outage that began just before a boundary raised its own
threshold; they now slide. And a successor did not know who was still returning. A copy with 450 rooms did not reproduce the 200 ms
(it gives 31), and the full scenario has not been measured with the two fixes.

**Wrong guess:** that the waits caused the freezes. With an increase of 193 ms nobody freezes in the simulator, and on the overloaded machine
both builds freeze 0.2 to 0.5% at a load generator lateness of 9 to 14 ms. A client that does not run for a tick counts as frozen,
so the delay that exempted the players probably also missed the gate. That is inferred, since the run kept no record.

[Margin from missed inputs](margin-from-missed-inputs.md) continues with the budget's size and the remaining targets.
