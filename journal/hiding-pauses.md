# Hiding a server's short pauses

**Problem.** On [noisy machines](clean-matches.md), pauses raised the suspicion timeout to 120 ms for a minute. No pause was then hidden by a failover, and a crash stalled rooms for 125 ms in place of 36.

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
the memory of a minute, because failovers fed [the collapse](overload-cascade.md) there. That exception's own gain was not measured. The last row buys freezes with missed inputs at every tight window, and was left out.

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
