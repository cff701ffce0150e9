# Even pacing and slow devices

Simulated figures are from `crates/client/tests/sessions/situations/pacing.rs`: production nodes on virtual time.

## Steps at a tick boundary

A game whose rendered frames fall on a tick boundary gets a tick more or less at random. The clock had a remedy only for
games within an eighth of the tick rate: run one tick up to a quarter of a tick early. `TickPacer` applies it whenever the
step's duration is close to a whole number of ticks. Uneven steps of the worst of eight phases, simulated:

| Render rate, jitter | Before | After |
|---|---|---|
| 10 Hz, 2 ms | 0 | 0 |
| 20 Hz, 2 ms | 33.9% | 0 |
| 30 Hz, 2 ms | 16.1% | 0 |
| 60 Hz, 2 ms | 0 | 0 |
| 60 Hz, 3.5 ms | 11.7% | 0.6% |
| 120 Hz, 1.5 ms | 4.2% | 0.2% |

Real processes show little of this, because a run has one random phase: at 30 Hz, 0, 0 and 9 of 300 steps differed from
their predecessor under the old rule, and none in three runs under the new one.

## Spectators

**Wrong guess: the same cause.** No spectator was uneven in the runs above, although they now share the pacer. The cause
that we could reproduce was the buffer. A spectator doubled its speed whenever it held over 100 ms, so it discarded just
the buffer that the next delay spike needed. With a spike of 150 ms every 700 ms, 11.3% of steps were uneven. It now
speeds up only when the *least* buffer of the last 1-2 s exceeds 50 ms: 0%.

## Rollbacks that deepen each other

A game that renders every T leads by T, so that its inputs are not late. It also predicted those frames, so a longer step
made the next rollback deeper, and that step longer still. The lead is needed only for sampling. The game now simulates
one tick of it, and always the first frame that has its newest input.

Simulated at 7 ms per frame and 60 ms RTT, as frames per second and the deepest rollback. No input was missed.

| Chance that the roommate's input changes | Whole lead | Two ticks of it | One tick (chosen) |
|---|---|---|---|
| 0.15 | 41, 8 | 40, 7 | 41, 7 |
| 0.4 | 10, 10 | 17, 8 | 23, 7 (8 in one of six phases) |
| 1 | 6, 13 | 14, 6 | 16, 6 |

`SIMULATED_LEAD_FRAMES` selects the column. The cost of the choice: a 30 Hz game shows an input on the same rendered frame
as before, but one tick less of its consequences.

Real processes with vsync and inputs that always change, three alternating runs of 10 s on a busy machine
(`slow_devices_keep_their_frame_rate_and_steps_are_even`):

| | Frames per second | Deepest rollback |
|---|---|---|
| Whole lead | 6.9, 6.3, 6.8 | 13, 15, 13 |
| One tick | 12.1, 12.1, 15.0 | 6, 6, 5 |
| One tick, and an automatic delay with a budget of 1 (at most 6 frames) | 60.0, 59.9, 60.1 | 1, 1, 1 |

Without a delay each step has to simulate the round trip again, so 60 fps needs an [input delay](../clients/input-delay.md).
