# A checker that a dead room cannot pass

## Problem

The safety checks had been proved with planted violations, but the checks of progress had only been proved on scripted
records. A review planted bugs in the product instead, and four of them passed a shipped scenario.

| Bug | Why it passed |
|---|---|
| A successor never closes a frame | The load generator ends leftover matches through the API. That counted as a completed match, and the wait for an end as no gap, so the stall was 17 ms |
| Clients never reconnect | Any 19.5 s without a delivered packet excused a lost seat, also if the client had sent none |
| A 5 s stall, 1.5 s after a takeover | Gaps were kept for probe players only, and judged for 1 s after a fault |
| 80% of creations time out | The warm-up did not count, and the refused rooms kept the offered load above `rooms`, where refusals are free |

They have one cause: something that the product controls could excuse the product. So now only the script, the link and
the fault timeline excuse anything, and each excuse ends.

## Measuring a stall on a bad link

| Option | Verdict |
|---|---|
| The gap between a room's first receipts | Already recorded, but blind to one starved client and to all spectators |
| Decode each packet where it reaches the socket | Exact, but it needs each session's keys and a second decoder. Not built |
| Time each new frame by when its packet entered the downlink, and subtract the link's outages | Chosen |

Uplink outages count too, because a server stops sending to a client that it does not hear. A lost packet explains the
time until the next one, so 2% loss does not hide a stall. A held packet explains only the increase over the previous
packet's delay; comparing with the link's minimum would excuse everything after a route change. Likewise a stopped load
generator excuses a gap, and a late but running one does not. On `other-networks.toml`, with its satellite outages, the
longest stall is 204 ms, out of a gap of 938 ms (simulated).

## The same kind, elsewhere

Asking what else the product could withhold without a gate noticing gave these: a match that never starts, a hang in a
scenario without faults, a pause that outlasts its heal (its window grew with it), a seat whose inputs are all marked
missed, a spectator token that never comes, a join answered after over 10 s, and no answer at all after an absence of 19.5
to 21 s. Three kinds of violation failed a run only if its scenario said so. Gates are now on by default.

`lab/planted-bugs/run-scenarios.sh` gave this. Each scenario passes without the bug.

| Bug | Scenario | Missed gate | Simulated | Real processes |
|---|---|---|---|---|
| `successor-closes-no-frame` | `example` | `stall_max_ms` | 28,014 | 28,013 |
| `stall-after-takeover` | `example` | `stall_max_ms` | 5,016 | 5,019 |
| `client-never-reconnects` | `example` | `unexplained_room_losses` | 95 | 95 |
| `creation-times-out` | `example` | `live_room_share_min` | 0.176 | 0.176 |
| `match-never-starts` | `example` | `unexplained_room_losses` | 76 | 76 |
| `successor-ignores-inputs` | `example` | `missed_run_max_ms` | 19,550 | 8,517 |
| `hang-without-fault` | `spectators` | `stall_max_ms` | 18,587 | 18,570 |
| `spectator-token-times-out` | `spectators` | `unanswered_joins` | 1 | 1 |

At `f15d712`, after further edits of the checker, these eight and the three missing syncs again failed their scenarios, simulated and on
real processes, and each scenario passed without its bug. Each missing sync loses all 20 rooms of `repeated-power-loss.toml`.

## What it found in the product

- **Spectators starved.** `spectators.toml` failed on real processes with no bug planted, and never in the simulator. Each
  pass over a room's spectators began with the same one, so a short datagram budget always left out the last. A server
  that is descheduled for over 2 ms loses budget; a simulation with such pauses and more spectators then stalled for 1.6 s.
  A pass now resumes where the budget ran out. Alternating real runs on a busy machine: 198, 7,466 and 3,685 ms at
  `402d2b3`, and 94, 98 and 93 ms with this fix, the next one and the other changes since.
- **A spectator waited 300 ms before it left a dead follower,** which gave 434 ms at an 80 ms round trip (simulated). It
  now waits 110 ms, and the same run meets the limit.
- **Not fixed here.** With large frames on a lossy link, a player gets no new frame for up to 2.2 s. A failover costs a
  player its own round trip, so 348 ms at 300 ms. Both tests that show this state their own limit.

## Wrong guesses

- A creation that took over 5 s was first a violation. That failed 25 of 1,500 seeds; in the two that were traced, creations
  went on timing out after a restart. A timeout is a slow answer and not a wrong one, so it became the gate `creation_max_ms`.
- A match's schedule first began at its join timeout. A new leader extends that timeout, so seed 1216 looked hung.
- A rival session first excused a refusal only if it was never superseded itself and had begun before that refusal. A third
  session can supersede it later (4 of 1,500 seeds).

`unprovoked_failovers` had inferred leaders from the source of frames after a 45 ms gap, which counted relays and missed fast
takeovers. Sessions know the leader from its term, so the record now has that event.
