# Margin from missed inputs

**Problem.** After [longer waits](longer-waits.md), `mixed-networks.toml` missed up to 0.12% of inputs against a target of 0.10%,
`other-networks.toml` 0.54% against 0.25%, and single profiles froze at up to 2.7 times the reference.

All figures are simulated, in percent of player-frames. Tuning used seeds 11 and 12 with 120 rooms. It included the profiles of
`other-networks.toml`, so only the seeds of the last section are new data. A ratio is `freeze_vs_reference_max` or
`missed_vs_reference_max`. One weak link can move the freeze ratio at window 30 by 0.2.

## Causes, and an oracle

A temporary build recorded why each input was missed, with the budget still filling in 6 s. Percent of the missed inputs:

| Networks, window | `max_wait_ms` | Slack | Budget | Absent | Just returned |
|---|---|---|---|---|---|
| Mixed, 30 | 45 | 0 | 34 | 12 | 9 |
| Other, 30 | 7 | 0 | 78 | 14 | 1 |
| Mixed, 8 | 0 | 98 | 0 | 1 | 1 |
| Other, 8 | 0 | 84 | 10 | 6 | 1 |

The oracle is the reference sequencer with our time sync. It knows each link's exact base delay and 96th percentile, waits only for
inputs that will arrive in time, and has no budget and no commit. Window 30:

| Oracle's margin limit and wait, ms | Mixed: missed, frozen | Other: missed, frozen |
|---|---|---|
| 25, 200 (ours) | 0.061, 0.013 | 0.150, 0.067 |
| 50, 200 | 0.043, 0.018 | 0.121, 0.075 |
| 100, 200 | 0.032, 0.024 | 0.100, 0.092 |
| 25, 250 (leaves no time for a failover) | 0.030, 0.014 | 0.111, 0.071 |

So the budget was the avoidable cause. On mixed networks its size bound: one outage of 400 ms costs 3.6 of its 4.3 s. On the
others its income did: `train` is late by more than 12 ms on average, and only a larger margin makes that player pay for it.

## What was tried at window 30

| Change | Mixed: missed, freeze ratio | Other: missed, frozen |
|---|---|---|
| None | 0.105, 1.15 | 0.510, 0.073 |
| **Budget fills in 12 s**; all later rows have it | 0.079, 1.16 | 0.437, 0.068 |
| Presence timeout of 600 ms | 0.078, 1.54 | not run |
| Half the clock's slowdown deadband | 0.083, 1.26 | not run |
| Margin limit of at least the 90th percentile | 0.076, 1.44 | 0.251, 0.075 |
| The same, with an eight times slower estimator | 0.077, 1.52 | 0.258, 0.076 |
| Margin of at least the 96th percentile less 35 ms | 0.083, 1.60 | 0.401, 0.066 |
| Margin limit +8 ms per missed run, -2 ms/s | 0.081, 1.38 | 0.297, 0.074 |
| Margin limit +6 ms per missed run, -0.67 ms/s | 0.079, 1.16 | 0.304, 0.076 |
| **The margin itself +6 ms per missed run**, -0.67 ms/s | 0.076, 1.05 | 0.297, 0.075 |
| The same, -0.33 ms/s | 0.078, 1.31 | 0.274, 0.075 |

We chose a decay of 0.5 ms/s. A percentile cannot separate `train` from `weak_cellular`, which gains nothing from more margin and
freezes more with it; it also raised the mixed p99 rollback depth by a frame. The rate of missed runs separates them.

**Wrong guess:** that the limit of 25 ms was the only obstacle. The estimate is biased too. The server reports only the newest
datagram, which in a released burst is the least delayed one. At window 8, `scanning_wifi` missed 0.64 while missed runs only raised
the limit, and 0.29 once they raised the margin itself (reference 0.31).

## Shorter windows

| Window 8 | Other: freeze ratio, missed ratio | Mixed: missed ratio | Mixed, missed at window 18 |
|---|---|---|---|
| Minimum wait 40 ms for all, no added margin | 1.34, 2.60 | 1.37 | |
| 50 ms, or 25 ms for a player in debt; no added margin | 1.66, 1.85 | 1.00 | |
| 50 ms, added margin | 2.07, 0.95 | 1.07 | |
| **45 ms, added margin** | 1.49-1.71, 0.97 | 1.17 | 0.136 |
| The same, waiting for 80% of the slack | 1.21-1.37, 1.11 | 1.27 | 0.192 |

The minimum wait trades the freezes of `mobile_5g` against the misses of Wi-Fi, and no setting met 1.25 on both. The oracle does on
the other networks, with 50 ms, because it never waits in vain. The added margin raises the mean rollback depth there from 4.08 to 4.14.

At windows of 12 to 24, `weak_cellular` decides. The reference closes a frame 90 ms after sampling, which is about that link's
uplink delay, so it avoids freezes by missing 53% of its inputs. At window 12 it freezes 9.6%. The oracle freezes 15.2% with no wait at all,
and misses 31%. At window 18, limiting the wait by the late player's own slack too took the ratio from 2.05 to 1.59, and its
misses from 2.5 to 4.5: 2.5 missed inputs for each avoided frozen frame. We keep the inputs and miss the target.

## Targets on fresh seeds

Window 30, 300 rooms. Each cell has `402d2b3`, `f15d712` and this change; the other networks lack the first.

| Networks, seed | Missed | Frozen | Mean rollback depth | Its p99 |
|---|---|---|---|---|
| Mixed, 9201 | 0.505, 0.090, 0.079 | 0.0167, 0.0171, 0.0159 | -, 4.64, 4.65 | 13, 14, 14 |
| Mixed, 9202 | 0.536, 0.092, 0.066 | 0.0147, 0.0147, 0.0148 | -, 4.65, 4.65 | 13, 14, 14 |
| Mixed, 9203 | 0.536, 0.102, 0.086 | 0.0162, 0.0170, 0.0176 | -, 4.56, 4.57 | 14, 14, 14 |
| Mixed, 9204 | 0.578, 0.120, 0.101 | 0.0214, 0.0244, 0.0235 | -, 4.61, 4.62 | 14, 15, 15 |
| Other, 9201 | 0.563, 0.292 | 0.0611, 0.0671 | 4.23, 4.25 | 13, 14 |
| Other, 9202 | 0.607, 0.292 | 0.0679, 0.0777 | 4.11, 4.12 | 13, 14 |

`402d2b3` does not report the mean depth. [An earlier comparison](longer-waits.md#fresh-seeds) put its deadline 0.05 higher.

The worst profile's freeze ratio, on seed 9205 with 120 rooms, and at window 30 on the seeds above:

| Window, input delay | 8 | 12 | 18 | 24 | 30 | 8, 4 | 30, 2 | 8, cloud disks | 30, cloud disks |
|---|---|---|---|---|---|---|---|---|---|
| Mixed | 0.51 | 2.70 | 2.48 | 1.67 | 0.99-1.36 | 2.68 | 1.04 | 0.67 | 1.11 |
| Other | 1.50 | 1.50 | 1.46 | 1.52 | 1.15-1.20 | 1.49 | 1.41 | 4.34 | 1.39 |

That profile is `weak_cellular` or `train`, except at window 8 without delay. The 4.34 is `mobile_5g`, and was not diagnosed;
clients allow a fixed 4 ms for the commit when they report their slack. No missed ratio exceeds 1.24.

**The added margin is a trade.** At window 30 it saves about 35 inputs for each further frozen frame. It also raises the freeze ratio
of `train`, which on seed 11 was 1.30 at window 12 and 1.10 at window 18 without it.

| Target | Measured | State, and what prevents it |
|---|---|---|
| Mixed: at most 0.10% missed | 0.066-0.101% | Three of four seeds. Two thirds of the misses are spikes beyond `max_wait_ms`. |
| Mixed: freezes at most 0.006 points above `402d2b3`, p99 depth at most +1 | +0.002, +1 | Met |
| Other: at most 0.25% missed | 0.29%, with freezes up by 0.006-0.010 points | Missed. Half of the misses are the budget's income, which the lag switch limits. |
| Every profile's freezes within 1.25 times the reference | Up to 2.7, and 4.3 on cloud disks | Missed. At window 12 the oracle misses it too. |
| Automatic delay: cellular freezes under 1%, mean delay under 4 frames | 0.88%, 3.2 | Met |
| A disconnect or a lag switch freezes no roommate | 0 frames | Met |
| Storm: roommates' p99 rises by at most 2 ms | 2.8 ms | Missed: [one tick's wait at the drop](longer-waits.md#reconnect-storms-on-real-processes) |
