# The full size, a third time

**Question.** With a waiting leader that keeps its rooms and with back-pressure on creations, does any of 250 machines still collapse, do servers still report that players cannot reach them, and what is `clean_match_share` now that the generator excuses only its own lateness?

**Why a smaller cluster cannot answer it.** [Twelve machines](one-slow-machine-of-twelve.md) did not collapse even before the fixes. That needed the worst of 250.

**Answer: one machine still collapsed, no server made that report, and the share is 0.751.** One run of `2c25b24a` on 250 virtual machines of 8 cores at MTU 1,500, for 252 core-hours, of which 104 were the machines' start. No attempt failed, and every machine's file arrived.
The scenario is `region.toml` with `warmup_s = 30`, because its own 21,400 creations a second could not be rehearsed on twelve machines. Players ran on their server's machine, except those of the 1% of probe rooms and of rooms that had moved.

| | [`98abb052`](where-the-time-goes.md#the-full-size-again) | `2c25b24a` |
|---|---|---|
| Rooms of a fault's target | 500 | 75 |
| Stolen time: median machine, worst | 11%, 58% | 6%, 65% |
| Live rooms; receipts checked | 149,232; 10.0 billion | 149,680; 10.0 billion |
| Rooms admitted | 248,950 of 249,001 | 249,625 of 250,005 |
| Forks, altered inputs, lost frames | 0 | 0 |
| Machines that collapsed | 3 | **1** |
| Seat violations; unanswered joins and creations | 33; 944 | **148; 14,** all on that machine |
| Hung matches | 1,244 | **504,** of which 417 on that machine and 78 on one other |
| Servers that reported that players cannot reach them | 71 | 0 |
| The crash; the pause: stall p50 / p99 of probe rooms | Not measured; 222 / 1,114 ms | 178 / 238 ms; 176 / **314 ms** |
| Longest stall; the longest in a room that involves no collapsed machine | 60 s | **57 s; 4.0 s** |
| Catch-up p50 / p99 | 344 / 2,638 ms | 350 / **2,040 ms** |
| Creation p50 / p99 in the ramp-up; the slowest of all | 111 / 1,360 ms; 45 s | 68 / 328 ms; **9.3 s** |
| Frame p50 / p99 | 79 / 326 ms | 65 / 334 ms |
| `clean_match_share`; rooms per core | 0.835, [too high](../testing/generator-lateness-excused-any-freeze.md); 440 | 0.751; 441 |
| The generator's lateness: p99, longest stop | 25 ms | 21.5 ms, 488 ms |

The machines and the fault targets differ, so the columns do not rank the builds. The generator was late, so latencies are upper bounds. Its lateness still explains 48 million of the 67 million frozen ticks, in freezes of two ticks on average.

Times in ms. A commit is a round trip of 1.72 and a sync of 0.80.

| Phase | Limit, and what it counts | Machines: 50% / 90% / last | Requests | Their limit: p50 / p99 | Their time: p50 / p90 / p99 / max | Node threads, %: computing / sending / waiting for a CPU / for input; syncing | CPUs, %: server / generator / rest / stolen / idle | The last machine |
|---|---|---|---|---|---|---|---|---|
| start | 7.5: 3 commits: the founding, an election, the joins | 4884 / 5162 / 5566 | | | | 1 / 0 / 0 / 99; 0 | 0 / 0 / 2 / 2 / 96 | machine 15: like the median one, so it waited for others or for its players |
| ramp-up: creations | 21005: the schedule; 2 commits: the registry's, the room's | 21073 / 21123 / 21829 | 150000, 73 unfinished | 5.0 / 5.0 | 68 / 136 / 328 / 2718 | 19 / 23 / 10 / 48; 53 | 12 / 14 / 15 / 14 / 44 | machine 202: a slower machine, stolen % 42 against 11 |
| ramp-up: joins | 22662: the schedule; the player's round trip, 1 commit | 22129 / 22260 / 24520 | 599708 | 42 / 101 | 113 / 219 / 303 / 4527 | 20 / 24 / 10 / 47; 52 | 12 / 15 / 15 / 14 / 44 | machine 202: a slower machine, stolen % 44 against 11; more work, remote players' datagrams/s 12548 against 7690 |
| frame (a machine's p99) | 24: the player's round trip and one between machines, 1 commit | 223 / 573 / 9044 | 35090291 | 24 / 24 | 65 / 124 / 334 / 15684 | 30 / 34 / 13 / 23; 39 | 17 / 24 / 17 / 10 / 32 | machine 202: a slower machine, stolen % 60 against 6; a slower disk, syncing % 55 against 36; more work, remote players' datagrams/s 75794 against 11958 |
| failover: power_loss | 15: 1 missed heartbeat; 2 commits: the vote, a frame | 195 / 260 / 357 | 115 | 15 / 15 | 169 / 215 / 260 / 357; 121 until the suspicion | 28 / 38 / 13 / 21; 36 | 17 / 26 / 17 / 7 / 33 | machine 160: like the median one, so it waited for others or for its players |
| failover: pause | 15: 1 missed heartbeat; 2 commits: the vote, a frame | 206 / 286 / 293 | 128 | 15 / 15 | 172 / 272 / 287 / 293; 123 until the suspicion | 31 / 35 / 13 / 22; 38 | 17 / 25 / 17 / 10 / 31 | machine 225: a slower machine, stolen % 57 against 6; a slower disk, syncing % 70 against 35 |
| catch-up: event 0 | 192: the schedule; the player's round trip | 907 / 1823 / 62019 | 150985, 58 unfinished | 40 / 98 | 350 / 758 / 2040 / 62019 | 33 / 29 / 12 / 26; 37 | 17 / 22 / 20 / 11 / 30 | machine 202: a slower machine, stolen % 59 against 4; a full machine, nodes waiting for a CPU % 24 against 8; more work, remote players' datagrams/s 57432 against 8680 |
| ends of matches | 10280: the schedule; 1 commit, the player's downlink | 3673 / 7403 / 30018 | 602799, 415 unfinished | 22 / 52 | 182 / 315 / 573 / 22784 | 17 / 15 / 6 / 63; 22 | 10 / 8 / 15 / 9 / 59 | machine 202: a slower machine, stolen % 59 against 3; a slower disk, syncing % 13 against 6; a full machine, nodes waiting for a CPU % 30 against 2; more work, nodes busy % 30 against 18; more work, remote players' datagrams/s 48349 against 1093 |

[The plot](../../docs/internals/scale-full-size.svg) has the series.

**Against the limits.** The ramp-up kept its schedule within 1% on 90% of the machines. A frame's median is 2.7 times its limit, a join's 2.7, a catch-up's 9, a failover's 11 and a creation's 14.
Up to the 90%, node threads computed for 30% of the time, sent for 34%, waited for a CPU for 13% and for input for 23%. The servers took 17% of the machines, the generator 24%, the tunnel and the rest 17%, and the hypervisor 10%.

**Why the last was last.** Eighteen machines lost over 35% of their CPU time through the measured time. Seventeen never led fewer than 479 of their 605 rooms, one of them at 65%. Machine 202 was last in five of the eight phases.

| Second | 12 | 18 | 24 | 48 | 66 | 108 | 156 |
|---|---|---|---|---|---|---|---|
| Stolen time, % | 26 | 71 | 66 | 58 | 52 | 53 | 60 |
| Led rooms | 374 | 530 | 220 | 125 | 256 | 515 | 98 |
| Peers of its two threads | 19 | 19 | **106** | 118 | 182 | 187 | 142 |
| Datagrams that it sent to peers, thousands a second | 11 | 5 | 8 | 12 | 21 | 28 | 27 |
| Its players' datagrams across the network, the same | 8 | 10 | 31 | 75 | 119 | 76 | 56 |

- **It began in the ramp-up,** when the machine had scheduling stalls for 2.1 s of 2.7, and its rooms moved. The cause then lasted to the end, so the run does not show whether it would have recovered.
- **Its peers grew tenfold, which no smaller run could show.** Each costs 100 heartbeats a second each way, and shares no datagram with another. With 500 replicas it sent 28,000 datagrams a second to its peers, against 11,000 with 1,100 before.
  I infer that a node which suspects its copysets places new rooms, and replaces followers, on any node of the cluster. That is a reaction that feeds the overload.
  A simulation of 30 servers shows the growth: one that lost 85% of its peers' datagrams had 21 peers after 11 s, against a mean of 13. It is `known_issue_a_server_that_suspects_most_peers_gains_no_further_ones`.

## What stands in the way

1. **A suspected machine's peers have no bound.** A node that suspects most of its peers should take the fault for its own, and neither leave its copysets nor replace a follower. That is not built.
2. **Stalled players' probes,** [up to 147,000 a second](one-slow-machine-of-twelve.md#before-the-fixes) for one machine, through a tunnel that carries about 60,000.
3. **Stolen time.** No server can keep a limit of 300 ms for players whose own machine stops for longer, and 133 machines had scheduling stalls, of up to 915 ms.
