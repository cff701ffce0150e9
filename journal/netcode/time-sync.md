# Time sync: align on arrival

**Problem.** A client must sample frame f at the right moment. Too late and it holds up the room or is marked missed; too
early and it rolls back further than its link requires.

All figures are simulated: 90 rooms for 45 s on the profiles of `scenarios/mixed-networks.toml`. *Freeze* and *missed* are
percentages of player-frames. Commit c28794e holds the alternatives (`SAMPLE_IN_PHASE`, `FIXED_WAIT_US`); 3bae22d removes them.

## The two designs

- **In phase.** All clients sample a frame at the same instant, and it closes when all inputs are in or after 90 ms. This
  is the reference sequencer, run on the real servers.
- **On arrival.** Each client samples so that its input arrives just before the frame is due. The row with a fixed wait
  isolates this change from the adaptive deadline.

Seed 77, which no tuning had used:

| Window | Design | Freeze | Delayed | Missed | Median latency, ms: wired, Wi-Fi, cellular, weak cellular |
|---|---|---|---|---|---|
| 30 | Reference | 0.020 | | 2.55 | |
| 30 | In phase | 0.025 | 0.018 | 2.06 | 60, 70, 102, 157 |
| 30 | On arrival, fixed 75 ms wait | 0.023 | 0.015 | 0.55 | 32, 58, 111, 176 |
| 30 | On arrival, adaptive wait | 0.025 | 0.018 | 0.57 | 32, 58, 111, 175 |
| 8 | Reference | 5.8 | | 2.55 | |
| 8 | In phase | 3.2 | 6.5 | 2.07 | 60, 70, 102, 157 |
| 8 | On arrival, adaptive wait | 3.6 | 6.8 | 1.16 | 34, 60, 102, 170 |

**Choice: on arrival.** It halves a wired player's latency, and at the default window it misses a quarter as many inputs.
In phase, a weak cellular player loses 29% of its inputs, because its uplink alone takes most of the deadline; on arrival
it loses 5%.

**Wrong guess: it would also halve freezes.** It does not. Freezes belong to the slowest player of a room, and that player
is better off in phase: its roommates' jitter hides inside the difference between their uplinks and its own. On arrival it
pays its own margin, and then every wait for a roommate on top.

**A trap in the metric.** Both designs appear to freeze 40-45% less than the reference at window 8, even the one that *is*
the reference. A game whose latency steadily exceeds its window keeps simulating one frame per tick, a little behind. That
is no freeze by the definition, but the player feels it as input delay, and the reference counts it. We added
`delayed_input_share`, which has the reference's definition. By that measure both designs are 11-17% *worse* than the
reference, which pays nothing for replication.

## The estimator

Each downstream message reports when one upstream datagram arrived, on the room's clock. The fastest of the last 1-2 s gives
the base delay, and the margin is a percentile of the excess.

| Attempt | Result |
|---|---|
| Measure from the tick's scheduled time, so that a slow render loop is included | The error then does not depend on the clock's phase. A 59.94 Hz game chased its own render grid: 14 double or empty frames in 34 s. Now the actual send time is used, and a game that is seen to run on its own frames leads by one of them: at most 4. |
| Adopt a new base after 8 consecutive late datagrams | Needed: with a 300-600 ms window alone, a route 120 ms longer cost 14 inputs. But it doubled weak-cellular freezes (0.62 against a reference of 0.32). A thin uplink that drains after a spike looked like a route change; the clock jumped ahead and had to slow down again, and each tick of slowing is a freeze. Requiring a *flat* delay brought it to 0.45, against 0.43 with no detection. |
| Cap the margin at the window's free slack | With no slack the margin became zero and the player was always late: weak-cellular misses rose from 20% to 44% at window 8, for no fewer freezes. The margin now keeps at least 40% of its size. |
| Keep 50-70 ms of the window for roommates' waits | At window 10, cellular freezes fell from 1.69 to 1.31-1.44 (reference 1.30), and its misses rose from 0.7 to 0.9 (reference 2.2). Kept. |
| Double margins for players with slack, so that they never delay the slowest | Cellular freezes unchanged (1.45), Wi-Fi latency up 8 ms. Dropped. |
| Limit the margin to 25 ms | Weak-cellular latency fell by 12 ms and freezes from 0.45 to 0.39; misses rose from 3.3 to 3.8. Kept. |

Two plain bugs surfaced only against real nodes. Input delay sent inputs earlier without delaying the game, so it removed no
rollback. And the tick counter kept running through a pause, so after a rebase the client never sampled again.
