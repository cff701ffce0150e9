# Hiding a server's short pauses

**Problem.** On [noisy machines](../testing/clean-matches.md), pauses raised the suspicion timeout to 120 ms for a minute. No pause was then hidden by a failover, and a crash stalled rooms for 125 ms in place of 36.

**Method.** Simulated: `noisy-machines.toml` with 36 rooms, half of the players wired and none on weak links, seeds 1 to 4. These seeds were used for tuning. *Clean* is `clean_link_match_share`, and
the ratios are to the reference.

| Variant | Clean | Freeze ratio | Missed ratio | Failovers in 2 min | Longest stall, ms |
|---|---|---|---|---|---|
| Before | 66% | 1.30 | 0.47 | 3 | 209 |
| A fixed timeout of 30 ms, alone | **0.7%** | 1.53 | 0.47 | 34 | 288 |
| The schedule's first fix, alone | 73% | 1.29 | 0.47 | 4 | 210 |
| That fix, and the grace limited by slack | 73% | 1.29 | 0.47 | 4 | 211 |
| That fix, and 30 ms | 82% | 1.15 | 0.45 | 34 | 275 |
| All three | 88% | 1.14 | 0.47 | 34 | 165 |
| All three, with the schedule's second fix | 97% | 1.12 | 0.47 | 34 | 164 |
| The same with a timeout of at most 45; 60; 80 ms | 96%; 94%; 92% | 1.12; 1.13; 1.18 | 0.46 to 0.47 | 31; 22; 17 | 168; 169; 183 |
| The same, with long silences forgotten in 2 s | 96% | 1.13 | 0.47 | 29 | 167 |
| **The same, forgotten in 1 s** | **97%** | **1.12** | **0.47** | 30 | 163 |
| Forgotten in 2 s, and every wait leaves 40 ms of the slack | 98% | 1.01 | 0.77 | 29 | 157 |

**Wrong guess: that a false failover is free,** as [an earlier trial](failover-levers.md) had found for single ones. A short timeout alone spoiled nearly every match, through two faults that only repeated failovers show.

- **The schedule slipped.** A node that woke from a pause read the new leader's reports up to 130 ms late, and had no earlier sample, because each leader got a new estimator. If it took over within a second, the room's schedule
  moved by that much, and every game slowed down. The first fix required two reports half a second apart to agree, which two pauses a second apart still fooled. The second uses the time for which the socket has gone unread.
- **The grace ignored the slack.** After a takeover, a late player held the frame for 200 ms, and after a stall for 75 ms more. With thirty failovers a match, one meets a spike. The limit first applied after any stall, and then cost two
  inputs after a pause of 350 ms that had lost them. It now ends where the stall limit does.

**Choice.** A memory of one second, and not a fixed timeout: a throttled or lossy peer falls silent several times a second, and must not cause a failover each time. A follower that is overloaded, unhealthy or has colocated players keeps
the memory of a minute, because failovers fed [the collapse](../scale/overload-cascade.md) there. That exception's own gain was not measured. The last row buys freezes with missed inputs at every tight window, and was left out.

## Under load

A failover among three servers gives the others half as much again. Simulated with 150 rooms for 40 s, and each datagram's cost multiplied so that the servers are as busy as stated.

| Servers busy | Clean: timeout as before; at most 45 ms | Freeze ratio | Worst seed's clean share |
|---|---|---|---|
| 44% | 61%; 83% | 1.57; 1.27 | 47%; 45% |
| 72% | 10%; 44% | 2.24; **2.75** | 1%; 1% |

The worst seed pauses two servers at once for 107 ms, which no failover hides. Returning rooms after 0.2 s in place of 2 s, and three times as fast, gained 1.5 points at 44%, and was left out.

## On seeds that no tuning used

Simulated: `noisy-machines.toml` with 60 rooms, seeds 9301 to 9303.

| | Before | After |
|---|---|---|
| `clean_link_match_share` | 81%, 74%, 83% | 100%, 97%, 97% |
| `mix_freeze_vs_reference`; `mix_missed_vs_reference` | 1.26; 0.33 | 1.24; 0.34 |
| Failovers; false suspicions | 3; 19 | 27; 85 |
| Bytes a second, up; down | 5,880; 5,409 | 6,028; 5,636 |

## At 500 rooms a server: no gain

Simulated: `noisy-machines.toml` unchanged, seed 1, one run each. The servers are 79% busy, so two would need 118% for the third one's rooms. The later build also has a new recovery and a new driver.

| | Before | After | Aim |
|---|---|---|---|
| `clean_link_match_share` | 15.9% | **12.1%** | 99% |
| `clean_match_share` | 4.5% | **2.3%** | |
| `mix_freeze_vs_reference`; `mix_missed_vs_reference` | 1.39; 0.31 | 1.39; 0.32 | 1.2; 1 |
| Clean links: frozen ticks by `server_pause`, `leader_change`, `other_player` | 2,164; 1,502; 620 | 2,226; 1,212; 385 | |
| Clean links: missed ticks | 1,557 | 91 | |
| Failovers; false suspicions | 26; 23 | 42; 64 | |

**Wrong guess: that the scaled runs predict this one.** They gave 44% at a similar load, for matches a third as long, and without the exception for overloaded followers. Which of these explains the difference was not measured.
Nor was the scenario's `cluster` size run, in which a failover spreads over more servers. Three servers never admit this load by default, because it leaves no reserve.

## Real processes: a miss

Three servers at 90% of admission each stop for 30 to 200 ms every 3 s, at a window of 8. One run each.

| | Before | After | Aim |
|---|---|---|---|
| Frozen frames | 2.1% | 1.6% | 0.5% |
| Leader changes of 675 rooms in 30 s | 3,384 | **7,017** | 675 |
| Longest stall | 336 ms | **368 ms** | |

One overlap of two servers' pauses accounts for 0.74 points and for the longest stall. Most of the rest are pauses of a server that led about 400 rooms or more after an earlier failover. Without any failover, these pauses
would freeze about 1.4% of the frames by calculation. So one leader a room cannot meet both aims, and striped frames are the design that could.

## With real costs

The [cost model](../testing/cost-model.md) showed that 500 rooms at a window of 10 need more than one core. The following runs are simulated: three servers that are 60% busy, as at the default admission limit, with 120 rooms,
35% wired players and the noise of `noisy-machines.toml`. Each cell has two seeds, which were used for tuning.

| Variant, each adding to the row above | Match, s | Clean | Freeze ratio | Leader changes |
|---|---|---|---|---|
| A memory of a minute, as in `96f8036` | 30 | 66%, 49% | 1.18, 1.24 | 321, 209 |
| A memory of a second | 30 | 90%, 91% | 1.12, 1.19 | 1,122, 697 |
| A noisy peer raises the timeout only if most peers are noisy | 30 | 91%, 91% | 1.14, 1.20 | 1,025, 693 |
| Pauses do not raise it from 30 to 50 ms | 30 | 96%, 92% | 1.10, 1.17 | 1,028, 731 |
| [Waits leave 35 ms of the slack](../netcode/earned-waits.md), and frame groups | 30 | 100%, 97% | 1.08, 1.11 | 1,023, 654 |
| **Waits leave a failover and 25 ms, and so does the wait for resends** | 30 | 100%, 98% | 1.06, 1.09 | 963, 713 |
| The same, on two other seeds | 60 | 100%, 98% | 1.13, 1.09 | 1,487, 1,239 |
| A timeout of 21 ms; left out, because one lost heartbeat nearly reaches it | 60 | 100%, 99% | 1.12, 1.10 | 1,448, 1,225 |

**The short memory stays.** It triples the leader changes, for 3% more CPU time and 4% more bytes, and is the largest single gain. It is wrong only [for colocated players](../scale/bounded-reactions.md).

**The timeout now depends on what a failover costs,** and not on the peer that is silent. A noisy leader among quiet peers is the one to replace soonest, and once it leads nothing, suspecting it is free.
A first version let only the last second's silences raise the timeout to 50 ms. Lost heartbeats now count for 10 s, and pauses not at all.

**What remains is two faults at once.** The freezes that I traced had a pause of the leader beside a pause or a slow sync of a follower, or a follower that had just been busy with a takeover. No majority of three hides the first two.

### At full size: a miss

Simulated: `noisy-machines.toml`, now with three threads for a server's 500 rooms, on seeds that no tuning used. The build preceded the learner's window and the voter's silence.

| Seed | Clean | Freeze ratio | Missed ratio | Longest stall, ms | Matches frozen by `server_pause`; `leader_change`; `other_player` |
|---|---|---|---|---|---|
| 9401 | **52%** | 1.17 | 0.43 | 241 | 249; 134; 24 |
| 9402 | **66%** | 1.20 | 0.42 | 379 | 0; 134; 161 |

**Wrong guess, again: that short scaled runs predict this one.** One bad coincidence spoils a third of the matches on three servers, and the six tuning runs happened to have none. At 73.25 s of the first seed, two servers
paused for 80 and 100 ms within 12 ms of each other, which no majority of three can hide. At 101.6 s of the second, one paused 25 ms before another resumed. A majority ran for all but those 25 ms, yet games froze for up to 21 ticks.
That second case can be improved, and was not diagnosed. Twelve servers, where two pauses share few rooms, were not run.

The real-process test of pauses every 3 s gave no valid run: its load generator was 18 and 23 ms late. Those two runs froze 8.5% and 14% of the frames, with 4,177 and 4,861 leader changes, against 1.6% in a valid run
before these changes. Whether the busy host explains all of that is not known.

### Prompt returns

The commit "Return rooms as soon as their leader's short pause has ended" hands each room back 20 ms after its former leader has resumed, so that the next pause finds the load even. It was undone.

| Balancing alone; prompt returns | Clean | Frozen frames | Leader changes |
|---|---|---|---|
| As above, 60 s | 100%, 98%; 99%, 99% | | 1,487, 1,239; 2,341, 1,507 |
| 68% busy, a window of 8, a pause of 30 to 200 ms every 3 s | | 0.13%, 1.15%; 0.24%, 1.15% | 1,857, 1,856; 2,223, 2,420 |

**Wrong guess:** that the uneven load after a failover was the cause. Each return is one more moment at which a room cannot take a second delay. With a memory of a minute, the second row froze 1.2% and 1.7%.

### On real processes

`scenarios/pauses-then-death.toml`: 300 rooms on three servers, on eight reserved cores of a saturated host. Each build ran three times, alternately. Cells have the longest stall of any player, in ms.

| Fault, 2 s apart | `96f8036` | Now |
|---|---|---|
| A pause of 60 ms | 97, 126, 95 | 88, 86, 78 |
| Then of 120 ms | 112, 154, 125 | 87, 89, 86 |
| Then of 200 ms | 150, 203, 160 | 88, 85, 87 |
| Then of 200 ms | 146, 306, 162 | 94, **128**, **149** |
| Then a power loss | 192, 167, 181 | 92, 94, 89 |

The two stalls over 100 ms were not traced. Deferred frames add up to a tick at this window.

On an idle 32-core AMD EPYC VM, three alternating runs of each build. Cells have each run's longest stall over all five faults, in ms.

| Window | `180fa2fe` | `d568c1c2` |
|---|---|---|
| 30 | 87, 84, 77 | 85, 85, 83 |
| 10 | 64, 65, 59 | 70, 62, 63 |

## The catch-up budget

A player who was two large frames behind paid for its whole stream from the thread's budget, which held 156 such players where admission allowed 375. Now one datagram for each new entry is free, if it carries what the player lacks.

| Real processes, 42 rooms of 16 seats at 120 Hz, 10 to 20 s after an outage | Longest stall | Frozen frames |
|---|---|---|
| Before | 3,400 ms | 34% |
| Every datagram that is not live may be free | 24 ms | 0 |

That version also freed the optional repeats, which doubled the traffic for 10 s. Freeing only backlogs left repairs competing with those repeats: a simulated catch-up took 6.3 s, against 7.5 s before.
So repairs are free too, and a repeat that the budget refuses is dropped. On real processes that gave 25 ms and no frozen frame, in one run.

## Replaced tests

| Test | Change | Reason |
|---|---|---|
| `one_delayed_report_does_not_move_the_estimate_but_a_new_schedule_does` | Now `a_delayed_report_does_not_move_the_estimate_but_a_lasting_change_or_a_new_schedule_does` | It has the same cases, and those of a pause |
| `a_returning_player_on_a_lossy_link_finds_its_room_running_after_a_move_and_a_restart` | A room must be paused at two samples 10 ms apart | Seed 41 sampled the gauge 0.9 ms into a planned handover |
