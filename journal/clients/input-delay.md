# An input delay that changes

**Problem.** At a window of 8, cellular players freeze on 6% of ticks. A fixed delay of 4 frames removes most of that, but
wired players pay for it too, and it could not change during a match.

## Changing it

The delay holds the simulation behind the clock that samples the inputs, and that clock follows the room alone. A change
therefore cannot miss an input. It must shift the game's time, though: sampling earlier instead would remove no rollback
([time-sync.md](../netcode/time-sync.md)). So the delay moves by one frame in 8 ticks. Each rise is one tick without a new frame, and
the freeze shares below include those ticks.

## Choosing it

Each `advance` that has received frames is one sample: the delay that would have kept its deepest possible rollback within
the budget. An outage is thus one sample, however long. Of the last 512 samples, more than 8 over the budget raise the
delay, and at most 3 let it fall.

Simulated: cellular players of `scenarios/automatic-input-delay.toml`, cut to 100 rooms, seed 1.

| Design | Budget | Freeze % | Missed % | Mean delay |
|---|---|---|---|---|
| No delay | | 6.22 | 1.36 | 0.22 |
| Fixed, 3 | | 0.99 | 0.78 | 3.04 |
| Fixed, 4 | | 0.64 | 0.57 | 4.03 |
| Wait tolerance from window + delay (commit 3b49f43) | 8 | 1.32 | 1.05 | 2.26 |
| The same | 7 | 0.79 | 0.64 | 3.97 |
| **Wait tolerance from budget + delay** | **7** | **0.82** | **1.05** | **3.22** |
| A frame less tolerance | 8 | 1.26 | 1.32 | 2.06 |
| The same | 7 | 0.82 | 1.32 | 3.00 |
| Counts of 4 and 1, not 8 and 3 | 8 | 0.96 | 0.83 | 3.15 |
| The same, and a frame less tolerance | 8 | 0.95 | 1.11 | 2.85 |
| Counts of 4 and 0, and a frame less tolerance | 8 | 0.90 | 1.09 | 2.93 |

[netcode.md](../../docs/internals/netcode.md#input-delay) has the result on seeds that the tuning did not use.

**A feedback loop through the server.** A frame of delay raised the wait tolerance that the client reports, the server
waited that much longer for roommates, and the longer waits exceeded the budget again. Ending that took Wi-Fi players from
1.17 frames of delay to 0.45, and wired ones from 0.20 to 0.05.

**Wrong guess: it would clearly beat a fixed delay on cellular links.** It lies close to the line between the fixed delays of
3 and 4, and misses more inputs, because its roommates have less slack to wait with. The gain is that each player pays only
for its own link: nearly nothing on a wire, and 8 frames on a weak cellular link, which freezes on 5% of ticks, not 17%.

**Vsync has two stable states.** At 7 ms per frame and a budget of 1, the simulated game reached 60 fps, but the first real
run stayed at 30. With vsync, two new frames and one of rollback take 21 ms, hence two display periods, which makes two
more frames due. Each tick after the first of a step now uses a frame of the budget: 60 fps on real processes, and 59
simulated with vsync and a hitch (30 before).
