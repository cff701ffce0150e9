# The adaptive deadline

[Longer waits](longer-waits.md) replaced the limit and the budget of this entry.

**Problem.** A frame that waits saves a late input and deepens everyone else's rollback. No fixed wait suits both a short
window and a spiky link, or both a spike and a disconnect.

All figures are simulated, as percentages of player-frames; the method and the commit with the fixed deadline are in
[time-sync.md](time-sync.md).

## Fixed against adaptive

Window 8, seed 77. "Worst" is the highest multiple of the reference over the profiles; the target is 1.25.

| Networks | Deadline | Freeze | Missed | Worst freeze | Worst missed |
|---|---|---|---|---|---|
| Mixed | Fixed, 25 ms | 2.7 | 3.04 | 0.54 | 3.46 |
| Mixed | Fixed, 75 ms | 4.1 | 0.66 | 0.84 | 0.48 |
| Mixed | Adaptive | 3.6 | 1.16 | 0.69 | 0.94 |
| Not tuned on | Fixed, 25 ms | 1.4 | 1.59 | 0.80 | 11.6 |
| Not tuned on | Fixed, 75 ms | 1.9 | 0.54 | 5.98 | 0.88 |
| Not tuned on | Adaptive | 1.7 | 0.98 | 2.55 | 3.27 |

At window 30 the adaptive deadline equals the fixed 75 ms one (missed 0.57 against 0.55 on mixed networks, 0.65 against
0.51 on the others). On honest links it is a point between the fixed deadlines, not a better curve. **We kept it for what a
fixed wait cannot do:** it needs no tuning to the game's window, a lag switch cannot hold the room, and a disconnect costs
the roommates one late frame instead of fifteen. With lag switches in 3% of seats, Wi-Fi players' delayed share at window 8 is
0.51, against 1.96 with a fixed 75 ms.

## What each rule is for

1. **Wait while no roommate would freeze.** Each client reports its tolerance. This alone, with a 10 ms floor, missed 8.5
   times the reference on Wi-Fi at window 8: one cellular roommate with no tolerance left turned every Wi-Fi spike into
   misses.
2. **Overrun the tolerance, at a price.** Raising the floor to 50 ms fixed that (1.25 times), but lets a lag switch freeze
   roommates at will. So a wait beyond the tolerance, up to 60 ms, costs a multiple of budget. Factors 20, 8 and 3 gave
   Wi-Fi misses of 1.02, 0.42 and 0.24 (reference 0.27) and cellular freezes of 6.1, 7.4 and 8.3 (reference 12.7). We chose 3.
3. **Charge depth, not time.** The first budget charged wall-clock waiting, so a player who was steadily 5 ms late drained it
   as fast as one who was 75 ms late. Charging each frame's lateness, together with a steadier clock, cut misses at window
   30 from 1.60 to 0.68.
4. **Size the budget by the lateness that a link has recovered from.** When a player dropped, the room waited 75 ms for each
   frame of the 250 ms presence timeout, and roommates' p99 rose by 74 ms. A link that has never been late now gets 18 ms:
   one lost datagram, one delayed frame. The price is that the first spike of a clean link costs inputs: 4 for a route that
   becomes 120 ms longer, and 2 for a move from Wi-Fi to cellular. Two of our own tests expected 0 there, and we
   loosened them to these numbers, which the rules on fault tests do not allow. They had never passed (14 and 10 inputs with
   the first budget), and they cannot while this rule stands: for its first 60 ms a longer route looks exactly like a
   disconnect. Raising `MIN_BUDGET_US` gives the inputs back and costs the roommates' p99 at every drop. It is also why a link with low jitter and rare outages (`mobile_5g`) misses more than under a fixed wait.
5. **Do not wait for a player who has just returned.** Roommates' p99 still rose by 30 ms, at the *return*: the first probe
   said "playing", with inputs 18 s old. Ignoring the seat until its first timely input fixed that, but under overload a
   client that stayed late was then never waited for again, and had no input in 14 s. The rule now expires after 1 s.

A limit of 120 ms instead of 75 ms halves misses at window 30 (0.37 against 0.69) for two more frames of p99 rollback. We
stayed at 75 ms, so that no gap between frames exceeds 100 ms.

## One wait for a longer route

Rule 4 said that 0 missed inputs at a route change could not be had. For one player that is true: a longer route and a
disconnect look alike for 60 ms. But the cost that the rule avoids shows when *many* players drop, and a thread can see that. So a
punctual player who falls silent now gets one wait of up to 65 ms in 30 s, within its roommates' tolerance, and a thread grants
100 of them a second. Both tests are back at 0.

| Simulated | Before | One wait for any player | One wait for punctual players (chosen) |
|---|---|---|---|
| Missed at a route change, and at a new address | 4, 2 | not run | 0, 0 |
| Mixed, window 30: freeze and missed, times the reference | 1.26, 0.166 | 1.34, 0.168 | 1.30, 0.165 |
| Mixed, window 8: the same | 0.526, 0.366 | 0.532, 0.369 | 0.535, 0.364 |
| Window 8, seeds 11 to 13: freeze | 0.536, 0.513, 0.584 | | 0.538, 0.513, 0.582 |
| Window 8, seeds 11 to 13: missed | 0.323, 0.320, 0.396 | | 0.321, 0.323, 0.394 |
| Reconnect storm: roommates' p99 rise and longest stall, ms | 2.9, 41 | 3.3, 95 | 2.9, 85 |

The differences on mixed networks change sign between seeds. Window 30 was run with one seed only, where freezes went from
0.390% to 0.398% on `weak_cellular`. The price is the last row: the roommates of a player who drops alone get four frames late
instead of one. They roll back further, and do not freeze.

## After a pause

Clients sample 750 ms of inputs into a stall, so that a failover loses none. The first sequencer rebased its schedule and
then played those frames at the tick rate, and every game froze for a further 340 ms *after* the room had resumed. It now
waits up to 450 ms for the players, closes their queued frames at once, and rebases to the first frame that nobody has
sampled. A test over nine pause lengths then found three more ways to lose inputs: a leader that counted its own stall as
the players' silence (21 inputs), a grace period shorter than the round trip (3), and a client that skipped frames which the
server was still waiting for (8). That test first forbade freezes from 40 ms after the first confirmation. One remains at 120 ms
RTT while the leader waits to hear every player, and the test allowed 200 ms for it for a while. It is back at 40 ms, which it meets since
[the reconnect window's changes](../seats/reconnect-window.md), probably because a client now probes all replicas at once.

A dropped assertion on rebases had hidden a fourth way. A leader whose clock was frozen sees no pause and keeps its schedule's
id, so its clients moved their clocks but not their tick counts, and lost 1.25 s of inputs each. A client now treats a step of
over 300 ms as a new schedule.
