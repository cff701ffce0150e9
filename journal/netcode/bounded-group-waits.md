# A bound on a group and its wait, and on a turn

**Problem.** In [the region](../scale/where-the-time-goes.md#the-full-size), 4.6% of the players stalled for over 300 ms, most of them at the reconnect storm. On the quietest machines the median of the longest stalls was 300 ms,
which is exactly a group of 8 frames, 133 ms, and its wait for the next datagram, 167 ms. A backlog's grace could add 41 ms more. Separately, [the faster pacing](../performance/less-waiting.md#the-cost-under-overload) froze games at a fourfold overload, by an unknown mechanism.

**Method.** Simulated, with costs. 150 rooms with the region's links on three servers whose CPUs are five times slower, and a quarter of the players return while a quota holds. `scenarios/saturated-storm.toml` is the second column.
Each cell is one run, on the seed used for tuning.

## What each change gains

Longest stall and catch-up p99, in ms.

| Variant | One server at 30% of a core | All at 25% | All at 29%, in periods of 35 ms, and link pauses |
|---|---|---|---|
| Before | 519; 909 | 356; 1,049 | 302; 868 |
| No frame is more than 200 ms later than its own tick, alone | 515; 901 | 356; 1,049 | 268; 860 |
| The same with 160 ms | 501; 1,049 | 356; 1,040 | 268; 840 |
| 200 ms, and a read of the client socket ends after 3 ms | 223; 811 | **756**; 1,319 | 261; 823 |
| **The first half of a group closes 180 ms after the previous group, and a read ends after 8 ms** | 325; 782 | 220; 786 | 244; 795 |
| That, and groups of 8 only after half a second of saturation with groups of 4 | 317; 766 | 245; 852 | 240; 799 |

**Wrong guess: that the deadline was all of it.** Alone it barely moved the first two columns. A trace showed turns of 40 to 80 ms, because a turn read 1,024 datagrams however slow the CPU was. Heartbeats leave between turns, so the node measured its own
turns as a queue on every link, took the link for full, and went to groups of 8 in three windows. Its peers suspected it too.

**A read of 3 ms is too short.** On such a CPU that is one batch, so the node spent its time on fixed costs and on sending, and never emptied its socket. What ships ends the read one heartbeat interval, 10 ms, after the start of the turn, which includes up to 3 ms for the peers. A core of normal speed reads its 16 batches in about 2 ms, so nothing changes there.

**Only half of a group closes at the bound.** With groups of 8, the datagram that repeats a lost one arrives 266 ms after the previous group, so no bound can wait for it. Closing all 8 frames would cost 8 inputs, and closing each at its own time up to 8 rounds of datagrams
on a node that has none to spare. Half costs 4 inputs and one round. The limit of 160 ms also closed the second half just before that datagram, and raised the missed inputs by 9%, against 3% at 200 ms.

**A group without any input is not bounded.** All players' datagrams may be in the socket, and a frame of missed inputs helps nobody. The stall of 325 ms was that of one player, whose roommates had theirs.

Delaying the groups of 8 gained nothing that one run can show, and was left out.

## The fourfold overload

The long turns were also that regression's mechanism. At 4% of a core a turn took longer than the suspicion timeout of 30 ms, until the first window ended and shortened the reads. Whether the nodes deposed each other before that was chance, which the pacing only shifted.
`overloaded-cpus.toml` with 240 rooms and the former quota of 41 µs a millisecond, seeds 1 to 4. The limit is 173,000 frozen ticks.

| | Frozen ticks, thousands | Leader changes | Suspicions |
|---|---|---|---|
| Before | **231, 253, 338**, 92 | 742, 784, 481, 248 | 24, 13, 18, 7 |
| Reads of at most 8 ms, and the limit of 200 ms | 53, 74, 72, 57 | 16, 92, 25, 24 | 0, 6, 0, 0 |

The test's demand is now capped at its former 0.164 cores.

## On seeds that no tuning used

Simulated at `05315920`, which also sends players fewer answers and repeats. Seeds 21 to 24.

| | |
|---|---|
| `saturated-storm.toml`: longest stall; catch-up p99, ms | 201, 212, 200, 195; 618, 659, 709, 655 |
| The fourfold overload: frozen ticks, thousands; recovery, s | 74, 63, 66, 59; 2.4 to 2.5 |

**On twelve real machines** with 612 rooms each, the storm had no gap over 250 ms in the first run, and catch-up's p99 was 479 and 502 ms in two runs. The second held every gate. The first missed the stall gate: 780 ms on a machine whose CPUs stopped for 592 ms of it,
and 362 ms on one with only 31 ms of stops, whose thread reported overload at about that time. That one is undiagnosed. A group that has no input at all would explain it.
