# One slow machine among twelve

**Question.** When a competing process takes 40% or more of one machine's CPU time, what moves its rooms, why do they not return, and do the other machines' rooms hold the gates?

**Second question.** With the fixes, do three runs in a row at 612 rooms hold every gate, do the other machines' rooms hold them beside a machine that loses 40%, and does creation hold at the full size's 21,400 a second?

**Why one machine cannot answer them.** The collapse needs a tunnel whose CPU time competes with the server's. The simulator's link costs none. Twelve is the smallest size that has shown it.

All runs are `scenarios/machines/region.toml`, unchanged, with `--rooms-per-machine 522`, on twelve virtual machines of 8 cores at MTU 1,500: two sets, for 34 core-hours. Players ran on their server's machine, except those of probe rooms and of rooms that had moved.
The competing process has a real-time priority on every CPU of one machine, and runs in bursts of random length. No attempt failed, and no run had a fork, an altered input, a lost frame, a hung match or a room that was not admitted.

## Before the fixes

**Answer: the collapse of [the full size](where-the-time-goes.md#the-full-size-again) did not recur, even beside a process that took 72%.** The build is `8eb0d658`. Another machine of this set lost over half of its time to its host in every run.

| The competing process; mean burst | 40%, later 60%; 10 ms | 72%; 40 ms | 55%; 20 ms, and the machine cut off for 1.2 and 3.5 s |
|---|---|---|---|
| Fewest rooms that the machine led, of about 610 | 591 | 319 | 1 |
| Time until it led 570 again | | 6 s | 2 s; 4 to 6 s after the link's return |
| Most datagrams of its players across the network, a second | 47,000 | 66,000 | 100,000 |
| Longest stall | 688 ms | 777 ms | 4.0 s |
| Stolen time: median machine, worst | 11%, 58% | 11%, 56% | 15%, 58% |
| The generator's lateness at p99 | 36 ms | 37 ms | 35 ms |

The first three rows are samples, every 6 s in the first run and every 2 s in the others.

- **The tunnel kept up here, so rooms returned.** The collapsed machines had 97,000 to 150,000 datagrams a second. A player whose room stands still probes with up to 60, which is 147,000 for a machine. That suggests a state that sustains itself once a tunnel is slower than those probes. It was not reproduced.
- **One way into that state is fixed:** [a leader that only waits for its link](../failover/waiting-leader-looks-silent.md).
- **A colocated server also keeps the probe rooms,** whose players are elsewhere, and they had most of the longest stalls on other machines: up to 1.9 s. The option applies to a server, and not to a room.
- **The checker reported four expired seats in the third run,** in two probe rooms. It does not know of the cut, which began 2.2 s before an absence of 18 s. That their players were on the machine that was cut off is an inference.

## After them

**Answer: one of three runs held every gate, and so did the run with the competing process, on all machines.** The build is `daa0707f` before its last rebase. These machines were quieter than the first set, so the two tables do not compare the builds.

| | First | Second | Third | 40% of one machine, throughout |
|---|---|---|---|---|
| Gates | **All held** | Stall missed | Stall missed | **All held** |
| Longest stall, ms | 282 | 412 | 391 | 262 |
| The crash: stall p50 / p99 of probe rooms, ms | 161 / 179 | 250 / 307 | 160 / 223 | 182 / 259 |
| The pause, the same | 175 / 215 | 164 / 173 | 220 / 255 | 168 / 179 |
| Catch-up p99, ms | 606 | 498 | 610 | 582 |
| Probe latency p50 / p99, ms | 44 / 123 | 49 / 124 | 56 / 140 | 55 / 109 |
| False suspicions; unprovoked failovers | 1; 0 | 0; 0 | 1; 0 | 0; 0 |
| `clean_match_share`; rooms per core | 0.975; 410 | 0.950; 416 | 0.920; 420 | 0.954; 419 |
| Stolen time: median machine, worst | 5%, 13% | 6%, 9% | 8%, 19% | 8%, 15% |
| The generator's lateness at p99, ms | 8 | 9 | 13 | 15 |

The second run's 412 ms hit two probe rooms with different leaders at one moment. Their players shared machine 3, which had a scheduling stall. The third run's 391 ms hit two rooms that machine 3 led and whose players it ran, with only a disk stall of 33 ms recorded.
Neither had a failover, and I did not trace them.

**Creation at 21,400 a second was not tested.** Twelve machines are full after 0.3 s of it. So the full size ramps up in 30 s again.
