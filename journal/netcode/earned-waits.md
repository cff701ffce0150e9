# Long waits only for links that have earned them

**Problem.** Every late player was waited for up to 200 ms, or for all of the roommates' slack. So a silent quit stalled clean links for 160 ms at a window of 10, and delayed
each frame of the next 400 ms as much. A lag switch of 180 ms every 1.5 s fitted the budget of 12 ms a frame exactly, and took its roommate's rollbacks from 2 to 12 frames without a missed input.
A wait that used the whole slack also froze a game as soon as anything else was late.

**What cannot be had.** For its first 200 ms, a quit is a delay spike. Forwarding the roommates' unconfirmed inputs during a wait would hide it, but every message must reach the log first.
So only the player's record can decide, and each rule costs honest links some inputs.

All figures are simulated. Tuning used seed 11: `mixed-networks.toml` with 80 rooms and `other-networks.toml` with 60, at a window of 30.

| Rule for a wait of over 60 ms | Missed %: mixed | Its Wi-Fi; weak cellular | Other networks |
|---|---|---|---|
| None, as before | 0.110 | 0; 1.90 | 0.249 |
| At most twice the player's longest spike so far | 0.151 | 0.056; 1.87 | 0.249 |
| After any spike, from a bucket of 10 ms a second that pays for what is waited | 0.179 | 0.001; 3.06 | 0.273 |
| Twice the longest spike, and that bucket | 0.212 | 0.060; 2.96 | 0.303 |
| **After any spike, from a bucket of 20 ms a second that the lateness drains whether it is waited for or not** | **0.141** | 0.025; 2.33 | **0.258** |

A bucket that pays only for waits gives a lag switch its income in every cycle, so the income has to be small, and weak links suffer. One that can go into debt gives it nothing, at twice the income.
The lateness ends only with the input of the open frame, so messages without inputs do not hide it.

**What remains.** A quit on a link that has had a spike, as most Wi-Fi links have within seconds, still holds a frame for the whole wait. The second row would about halve that, and was
left out: it charges every Wi-Fi player's first real spike for the few who quit. A lag switch gets five cycles before it is in debt, and one of 180 ms every 6 s is never limited. A new leader starts without records.

## A reserve of the slack

`noisy-machines.toml` with 36 rooms, half of the players wired, at a window of 10, seed 12. Ratios are to the reference.

| Change | Clean-link matches | Freeze ratio | Missed ratio | Its worst profile |
|---|---|---|---|---|
| Before | 94% | 1.38 | 0.47 | 0.65 |
| Earned waits, with the first bucket | 97% | 1.40 | 0.53 | 0.71 |
| **And 35 ms of the slack left** | **100%** | **1.24** | 0.69 | 1.07 |
| And 65 ms | 100% | 1.24 | 0.76 | 1.65 |

**Wrong claim:** that the reserve had ended the [freezes with slow syncs](slow-syncs-freeze-short-windows.md). Their test passed on one seed, and failed again after an unrelated change.

## A quarter of the players drop

The outage detector needed 24 silences more than twice those of the previous 100 ms. One period is a noisy baseline, which is why the threshold was high. It now takes the mean of a second if that is higher, and needs 10.
With 60 rooms on three servers, the roommates' p99 rises by 27 ms, not 201. The target of one tick is missed: the nearest players fall silent first, and ten silences take two ticks to gather.

## On seeds that no tuning used

One run each, before and after. The later build also has a reserve that includes a failover, and new suspicion timeouts.

| Scenario, window, seed | Missed % | Frozen % | Clean-link matches |
|---|---|---|---|
| `mixed-networks`, 30, 9501 | 0.071, **0.101** | 0.010, 0.011 | 100%, 100% |
| `other-networks`, 30, 9502 | 0.494, 0.495 | 0.097, 0.099 | 100%, 100% |
| `phones`, 12, 9503; a mix that no tuning used | 0.72, **1.10** | 2.12, 1.96 | 88%, 100% |

## Replaced tests

| Test | Change | Reason |
|---|---|---|
| `spike_within_max_wait_costs_no_input` | The link first has a spike of 45 ms | A first spike is cut at 60 ms |
| `complete_frame_closes_at_once_and_a_late_input_is_awaited_for_the_roommates_slack`, `outage_ends_the_wait_for_a_silent_player_only_while_a_roommate_is_heard` | They expect 75 and 60 ms, not 100 | The reserve, and the short wait |
| `known_issue_a_size_limit_between_servers_after_a_wait_for_a_player_meets_the_stall_limit` | The player first has a spike | Otherwise the short wait hides the bug |
