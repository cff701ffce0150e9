# Where the time goes in a region

`framelog region merge` prints the tables here. [The manual](../../docs/internals/scale.md#where-the-time-goes) defines their columns. All runs are real processes on virtual machines
at MTU 1,500, with the players on their server's machine, except those of probe rooms and of rooms that have moved. [The newest run at the full size](the-full-size-a-third-time.md) has a file of its own.

## Twelve machines, with full clients

**Question.** With 612 rooms on each of twelve machines of 8 cores, and a release build: which phase is farthest from its limit, and do the machines compute, send, sync or wait in it?
What do the machines do in the seconds in which the collapse after the reconnect storm begins?

**Why one machine cannot answer it.** 6,000 rooms and their players need 70 cores, and the collapse needs the machines' tunnels and their stolen time. Twelve is the smallest size that has shown it.

`2b161c60`, `scenarios/machines/region.toml`, `--rooms-per-machine 522`, two runs on the same machines, for 10 core-hours. The load generator was 35 and 21 ms late at p99, so latencies are upper bounds.

| | Three threads, first | Two threads, second |
|---|---|---|
| Gates | **Five missed:** one machine collapsed | **Stall missed** |
| Longest stall | 25.8 s | 314 ms, at a scheduling and disk stall of 122 ms on the leader's machine |
| Forks, altered inputs, lost frames; hung matches; unanswered joins | 0; 69; 22 | 0; 0; 0 |
| Stolen CPU time: median machine, worst | 10%, 24% | 5%, 18% |
| Rooms per core; peer datagrams a second | 343; 183,000 | 398; 131,000 |
| False suspicions; transfers; refusals | 5,487; 5,569; 1,394 | 0; 767; 0 |

The second run:

Times in ms. A commit is a round trip of 2.73 and a sync of 0.78.

| Phase | Limit, and what it counts | Machines: 50% / 90% / last | Requests | Their limit: p50 / p99 | Their time: p50 / p90 / p99 / max | Node threads, %: computing / sending / waiting for a CPU / for input; syncing | CPUs, %: server / generator / rest / stolen / idle | The last machine |
|---|---|---|---|---|---|---|---|---|
| start | 11: 3 commits: the founding, an election, the joins | 3046 / 3066 / 3151 | | | | 1 / 1 / 0 / 99; 0 | 1 / 0 / 1 / 1 / 98 | machine 0: like the median one, so it waited for others or for its players |
| ramp-up: creations | 7017: the schedule; 2 commits: the registry's, the room's | 7047 / 7110 / 7115 | 6264 | 7.0 / 7.0 | 37 / 58 / 103 / 160 | 19 / 20 / 8 / 54; 37 | 11 / 17 / 12 / 10 / 50 | machine 5: a slower machine, stolen % 23 against 9; a slower disk, syncing % 60 against 38; a full machine, nodes waiting for a CPU % 14 against 9 |
| ramp-up: joins | 8114: the schedule; the player's round trip, 1 commit | 8096 / 8221 / 8265 | 25056 | 43 / 102 | 109 / 212 / 270 / 484 | 20 / 21 / 8 / 50; 38 | 12 / 19 / 12 / 10 / 48 | machine 5: a slower machine, stolen % 22 against 8; a slower disk, syncing % 60 against 38 |
| frame (a machine's p99) | 26: the player's round trip and one between machines, 1 commit | 94 / 137 / 141 | 1437283 | 26 / 26 | 54 / 86 / 118 / 243 | 29 / 32 / 12 / 28; 36 | 16 / 31 / 13 / 7 / 33 | machine 5: a slower machine, stolen % 18 against 5; a slower disk, syncing % 53 against 35; more work, remote players' datagrams/s 20966 against 13115 |
| failover: power_loss | 17: 1 missed heartbeat; 2 commits: the vote, a frame | 164 / 254 / 254 | 107 | 17 / 17 | 157 / 180 / 239 / 254; 120 until the suspicion | 29 / 33 / 12 / 25; 38 | 17 / 32 / 13 / 6 / 32 | machine 8: a slower disk, syncing % 51 against 33 |
| failover: pause | 17: 1 missed heartbeat; 2 commits: the vote, a frame | 191 / 250 / 250 | 130 | 17 / 17 | 164 / 185 / 217 / 250; 121 until the suspicion | 30 / 35 / 12 / 23; 43 | 17 / 33 / 13 / 10 / 27 | machine 2: like the median one, so it waited for others or for its players |
| catch-up: event 0 | 126: the schedule; the player's round trip | 649 / 726 / 746 | 6278 | 39 / 98 | 324 / 492 / 606 / 746 | 37 / 31 / 13 / 19; 34 | 18 / 37 / 17 / 4 / 24 | machine 6: a slower machine, stolen % 6 against 4; a slower disk, syncing % 50 against 33 |
| ends of matches | 6474: the schedule; 1 commit, the player's downlink | 2632 / 6564 / 6566 | 24324 | 23 / 53 | 135 / 187 / 246 / 452 | 14 / 14 / 4 / 68; 16 | 8 / 9 / 10 / 9 / 65 | machine 1: like the median one, so it waited for others or for its players |

**What it says.**

- **The test's own load is the largest consumer:** the generator takes twice the server's CPU time, and the tunnel two thirds of it.
- **A frame mostly waits.** A room-frame costs 40 µs of CPU time, and its median takes 28 ms more than the limit. Node threads wait for a CPU 12% of the time, although a third of the machine is idle.
- **Three quarters of a failover are the timeout** of 120 ms for a leader with colocated players. **The start is all timers:** the threads sleep 99% of its 3 s.
- **An absent player costs more than a present one.** While a quarter of them were away, the nodes' user time rose from 580 to 800 ms a second.
- **Local players still send and get 12,000 datagrams a second across the network,** from their rooms' followers. That is as much as all replication.
- **The tail is one machine,** in four phases: it had the most stolen time and the slowest disk.
- **The registry's busiest server** took 130 ms a second at 900 creations a second. The full size begins with 21,400 a second.

**The collapse needed no storm,** which was my guess from the earlier runs. [The plot](where-the-time-goes-collapse.svg) has it as the red line. Machine 0 lost 50 to 70% of its CPU time to the hypervisor in the ramp-up.

| Second | 3 | 4 | 6 | 9 | 18 | 19 to 130 |
|---|---|---|---|---|---|---|
| Overloaded threads, of 3 | 0 | 1 | 2 | 0 | 1 | Mostly 3 |
| Led rooms | 334 | 419 | 422 | 181 | 0 | Under 50 on average |
| Its players' datagrams across the network, thousands a second | 25 | 20 | 105 | 121 | 193 | About 175 |
| Its suspicions a second | 0 | 0 | 3 | 14 | 36 | About 25 |

An overloaded thread refuses new rooms, so they are led elsewhere and their players fill the tunnel. Suspicions then move the other rooms. The tunnel's process has a higher priority than the server,
so the threads stay overloaded without leading anything, and take no room back.

**The tunnel's limit,** in a plain UDP test on the same machines while idle. Each sent datagrams of 100 bytes to eight others and received as many, for 3 s at each rate.

| Datagrams a second, each way | 10,000 | 20,000 | 40,000 | 60,000 | 90,000 |
|---|---|---|---|---|---|
| Busy cores, median machine | 1.0 | 1.1 | 1.4 | 1.8 | 2.1 |
| Round trip p50 / p99 on that machine, ms | 1.9 / 7 | 2.1 / 7 | 2.5 / 9 | 3.7 / 16 | 5.1 / 29 |
| Worst machine's loss | 0 | 0 | 0.3% | 5% | 8% |

The players of 612 rooms need 147,000 each way, so these machines cannot carry them.

## Twelve machines, with light players

**Questions.** Does the collapse end once a colocated server keeps its rooms whatever its CPU time? How many threads, shards and cores does a machine need with light players?
Do 252 servers, 21 on each machine, start together over these tunnels, and does their registry take the full size's 21,400 creations a second?

**Why one machine cannot answer them.** As above. The 252 servers need the tunnels too, and about 60 cores for those creations.

A further question for the same machines: does a server among twelve cost more than among three, with six, three and two copysets? Twelve servers with their players do not fit the idle cores of one machine.

**Question for a third set of twelve.** Do three runs in a row hold every gate with the cheaper generator and frame path, and with two threads or with three? The answer also selects the options of the full size.

**Answers: the collapse of the first run did not recur, and no run held the stall gate.** Three sets of machines, for 40 core-hours. Each run had 612 rooms on a machine, three shards and 95% light players.
None had a violation of safety, a seat or a match, and every room was admitted. The last run is a shortened one of 14 s, which checked the build for the full size.

| Build | `f22e0705` | The same, two copysets | `cb9e7502` | `cb9e7502` | `93ee89f7` | `95ebca7a` |
|---|---|---|---|---|---|---|
| Set of machines; threads | 1; 2 | 1; 2 | 2; 3 | 2; 2 | 3; 2 | 3; 2 |
| Longest stall, ms | 558 | 540 | 1,370 | 1,248 | 307 | 314 |
| Stolen time: median machine, worst | 10%, 55% | 17%, 21% | 13%, 22% | 9%, 47% | 6%, 17% | 4%, 39% |
| Stall p99 of the crash, the pause, ms | 268, 355 | 176, 185 | 191, 236 | 341, 249 | 258, 189 | 179, 260 |
| Catch-up p99, ms | 627 | 733 | 918 | 963 | 518 | 467 |
| Frame p50 / p99, ms | 56 / 197 | 55 / 141 | 61 / 198 | 59 / 203 | 44 / 104 | 50 / 266 |
| False suspicions | 6 | 30 | 369 | 136 | 0 | 3 |
| Rooms per core | 430 | 411 | 328 | 394 | 440 | 435 |
| `clean_match_share` | 0.92 | 0.93 | 0.95 | 0.88 | 0.96 | 0.99 |
| Generator's lateness p99, ms | 25 | 21 | 34 | 29 | 12 | 20 |

The machines differ more than the builds, so the columns do not rank the builds. Two threads cost a sixth less than three on the same machines, twice. A machine is 51 to 61% busy with them, and the worst loses half of its time, so it keeps its 8 cores.

**Two attempts failed by the test's fault.** Runs that began right after another got the answers of its coordinator, which was still checking its rooms. It now ignores them.

**The start and the registry.** The 252 servers were all ready 3.8 to 4.3 s after their start. With 42 node threads on 8 cores, the first rooms saturated the machines, so that attempt says nothing of the registry.
On twelve servers of four threads, with rooms that no player joined:

| Keyed creations a second | 960 | 7,200 | 12,000 | 21,400 |
|---|---|---|---|---|
| Failed | 0 | 0 | 2%, nearly all on one machine | **All** |
| p99 on the median machine, ms | 56 | 158 | 213 | |

The registry's leader took 23 µs for each. The last step began with 80,000 rooms on those twelve, and its cause was not found. So the full size ramps up in 30 s, and not in the scenario's 10.

## The full size

**Question.** Do 250 machines carry 150,000 rooms through the crash, the pause and the storm, and where does the time go that twelve do not show: the start of 500 nodes, 7,100 creations a second through one registry, and the worst of 250 machines?

**Why a smaller cluster cannot answer it.** A machine carries about 600 rooms with their players. Twelve no longer collapse, and 252 servers have started on them, but they were saturated as soon as those had rooms.

**Answer: they carry the load, with no safety or seat violation. The gates on stalls, hung matches and creations failed, the last two because of one machine.** One run of `95ebca7a` on 250 machines of 8 cores,
with two threads, three shards and `warmup_s = 30`. It cost 236 core-hours, 91 of them for the machines' start. The fault targets led 75 rooms, and the others 605.

| | |
|---|---|
| Live rooms; frames delivered a second; receipts checked | 149,824; 35.9 million; 10.0 billion |
| Rooms admitted | All 250,005. The slowest creation took **5.8 s**, on machine 186, and 1.6 s on any other |
| Forks, altered inputs, lost frames, seat violations, unanswered joins | 0 |
| Matches that ran over 10 s behind, and were ended as hung | **431**, of which 425 had their players on machine 186 |
| The crash; the pause: stall p50 / p99 of the probe rooms that it hit | 168 / 243 ms; 168 / 214 ms |
| The longest stall of any room in the second after each | **367 ms; 414 ms** |
| Longest stall | **8.6 s.** Of a million players, 4.6% had one over 300 ms and 0.8% one over 1 s |
| Catch-up p99 | **1,409 ms** |
| `clean_match_share`; rooms per core | 0.894; 473 |
| Stolen time: median machine, worst | 5%, 48% |
| The generator's lateness p99; its longest stop | 15.5 ms; 434 ms. So latencies are upper bounds |

Times in ms. A commit is a round trip of 2.10 and a sync of 0.78.

| Phase | Limit, and what it counts | Machines: 50% / 90% / last | Requests | Their limit: p50 / p99 | Their time: p50 / p90 / p99 / max | Node threads, %: computing / sending / waiting for a CPU / for input; syncing | CPUs, %: server / generator / rest / stolen / idle | The last machine |
|---|---|---|---|---|---|---|---|---|
| start | 8.6: 3 commits: the founding, an election, the joins | 5163 / 5394 / 5825 | | | | 1 / 1 / 0 / 99; 0 | 0 / 0 / 2 / 1 / 96 | machine 189: a slower machine, stolen % 7 against 1 |
| ramp-up: creations | 21006: the schedule; 2 commits: the registry's, the room's | 21057 / 21080 / 21354 | 150000 | 5.7 / 5.7 | 66 / 100 / 194 / 869 | 17 / 23 / 10 / 50; 53 | 11 / 13 / 16 / 12 / 47 | machine 193: a slower machine, stolen % 26 against 10; a full machine, nodes waiting for a CPU % 15 against 9 |
| ramp-up: joins | 22363: the schedule; the player's round trip, 1 commit | 22085 / 22202 / 22522 | 600000 | 43 / 101 | 110 / 213 / 276 / 873 | 17 / 24 / 10 / 49; 53 | 12 / 14 / 16 / 12 / 47 | machine 34: a slower machine, stolen % 44 against 10; a full machine, nodes waiting for a CPU % 19 against 10; more work, remote players' datagrams/s 13631 against 7691 |
| frame (a machine's p99) | 25: the player's round trip and one between machines, 1 commit | 124 / 307 / 807 | 35210419 | 25 / 25 | 57 / 91 / 195 / 4264 | 25 / 36 / 13 / 27; 38 | 16 / 22 / 17 / 8 / 37 | machine 187: a slower machine, stolen % 22 against 5; a slower disk, syncing % 56 against 36 |
| failover: power_loss | 16: 1 missed heartbeat; 2 commits: the vote, a frame | 193 / 247 / 254 | 116 | 16 / 16 | 168 / 233 / 250 / 254; 121 until the suspicion | 25 / 37 / 14 / 23; 43 | 17 / 23 / 17 / 13 / 30 | machine 31: like the median one, so it waited for others or for its players |
| failover: pause | 16: 1 missed heartbeat; 2 commits: the vote, a frame | 186 / 208 / 225 | 113 | 16 / 16 | 163 / 186 / 209 / 225; 122 until the suspicion | 23 / 40 / 14 / 24; 34 | 17 / 23 / 18 / 5 / 38 | machine 54: a slower machine, stolen % 16 against 3; more work, registry ms/s 75 against 0 |
| catch-up: event 0 | 262: the schedule; the player's round trip | 706 / 1082 / 2408 | 151127 | 40 / 98 | 307 / 561 / 1409 / 2395 | 30 / 33 / 11 / 26; 35 | 17 / 23 / 21 / 6 / 34 | machine 79: a slower machine, stolen % 52 against 3; a slower disk, syncing % 65 against 30; a full machine, nodes waiting for a CPU % 16 against 10; more work, remote players' datagrams/s 31531 against 19349 |
| ends of matches | 10386: the schedule; 1 commit, the player's downlink | 2527 / 6611 / 30099 | 603972, 384 unfinished | 23 / 52 | 180 / 311 / 606 / 20304 | 13 / 15 / 5 / 67; 16 | 8 / 7 / 12 / 5 / 67 | machine 186: a slower machine, stolen % 61 against 1; a slower disk, syncing % 49 against 4; a full machine, nodes waiting for a CPU % 35 against 1; more work, nodes busy % 41 against 15; more work, remote players' datagrams/s 29015 against 1084 |

[The plot](where-the-time-goes-full-size.svg) has the series.

**Against the limits.** The ramp-up kept its schedule within 2%. A frame's median is 2.3 times its limit, a join's 2.6, a catch-up's 8, a failover's 10 and a creation's 12. The start takes 5 s of timers, 2 more than on twelve machines.

**The median machine behaves as among twelve.** Its server takes 35 µs a room-frame, three fifths of it in the kernel. The generator and the tunnel together take 2.5 times as much, and 37% of the machine is idle.
So it is not short of CPU time. Its node threads still wait for a CPU 13% of the time, and I did not measure how a frame's extra 32 ms divide between them, the tunnel, the syncs and the generator.

**The tail is the hypervisor's choice, and our response makes it longer.**

| A machine's stolen time | Under 5% | 5 to 15% | 15 to 30% | Over 30% |
|---|---|---|---|---|
| Machines | 126 | 94 | 22 | 8 |
| The longest stall of its players, on the median one | 300 ms | 338 ms | 699 ms | 1,703 ms |
| Machines without a stall over 300 ms | 63 | 37 | 1 | 0 |

- **Stolen time does not explain it all.** Half of the quietest machines missed the limit too, though a stall can also come from a follower's machine. Of the 149 machines that missed it, 86 had their longest stall in the 5 s after the players' return, and 27 when the matches ended.
  At the return, the median machine had an overloaded thread and sent frames in groups.
- **Machine 186 lost 55 to 70% of its time from second 110 on.** It kept its rooms, as a colocated server should, and sent all frames in groups. That held through the storm. From second 136 on, suspicions moved about a hundred rooms,
  whose players doubled the tunnel's traffic, and the rest fell behind. It stayed overloaded to the end, with 34 rooms. A server with remote players would have handed them over; this test cannot, because the players are on the slow machine too.
  Twelve machines never showed this, since it needs the worst of 250. No other machine collapsed with it.
- **Three servers reported that players cannot reach them,** after second 160, and one withdrew it. That is wrong, and its cause was not examined.

**The registry has room, except for a common end.** Its leader took 22% of a core at 7,100 creations a second, 14% afterwards, and 72% when most matches ended within seconds.
A creation's median doubled against twelve machines, from 31 to 66 ms.

### What stood in the way then

1. **The stall gate, at the storm.** An overloaded thread groups frames, and a group's wait adds to the 200 ms wait for a late input. The longest stalls of the twelve-machine runs that no machine's stall explains were on such threads.
   That sum is an inference from the series, and needs a bound below 300 ms.
2. **Colocated players.** They cost each failover 120 ms of its 168, and make a slow machine incurable. The tunnel carries 60,000 datagrams a second without much loss, and remote players would need 147,000.
3. **The ramp-up in 10 s** has not run at the full size, nor has a crash of a server with 500 rooms.

## Twelve machines, with bounded frame groups

**Questions.** Do three runs in a row at 612 rooms a machine hold every gate, now that a group and its wait are bounded? How long does a crash stall a server's 500 rooms, and up to how many rooms does the network carry players on other machines?

**Why one machine cannot answer them.** As above: 6,000 rooms need 60 cores, and the stalls need the tunnels and the stolen time.

**Answer: the storm no longer misses the gate by itself, but one run of five held it.** Two sets of machines, with `--rooms-per-machine 522`. No run had a violation or a hung match, and each admitted every room.
[The crash of a full server](crash-of-a-full-server.md) answers the second question.

| Build; set of machines | `8eb7e470`; 1 | The same | `98abb052`; 2 | The same | The same |
|---|---|---|---|---|---|
| Gates | Stall missed | **All held** | Stall missed | Stall missed | Stall missed |
| Longest stall, ms | 780 | 264 | 507 | 478 | 418 |
| Scheduling stalls of its machines meanwhile, ms | 592 | 0 | 222 | 83 | 221 |
| Stall p99 of the crash, the pause, ms | 223, 186 | 184, 220 | 190, 347 | 244, 478 | 247, 186 |
| Catch-up p99, ms | 479 | 502 | 614 | 639 | 811 |
| Stolen time: median machine, worst | 12%, 26% | 13%, 19% | 14%, 23% | 19%, 36% | 13%, 44% |
| Rooms per core; `clean_match_share` | 447; 0.93 | 444; 0.97 | 393; 0.92 | 401; 0.86 | 409; 0.95 |
| Generator's lateness p99, ms | 17 | 14 | 19 | 27 | 23 |

`8eb7e470` is the bound on groups before it was rebased. The last run's longest stalls came at the players' return, one of 414 ms without any machine's stall, on the machine with 44% stolen time. The last two runs overlapped with the start of 232 more machines.

**One more attempt failed by the test's fault,** between the first two. A machine that was still finishing the previous run counted as ready, so the load began without its server. The coordinator now ignores it.

## The full size again

**Questions.** With bounded groups, do 250 machines hold the stall gate outside their machines' own stalls, and does the worst machine still hang its matches? Does the registry take the scenario's own ramp-up, 21,400 creations a second?

**Why a smaller cluster cannot answer them.** The twelve machines no longer show the former failures, so the run would not only repeat one. The hung matches needed the worst of 250 machines, and twelve cannot hold the rooms of that ramp-up.

**Answers: no to all three.** The scenario's ramp-up [collapsed creation](creation-collapse.md). With `warmup_s = 30`, three machines collapsed with their matches. No run had a fork, an altered input or a lost frame.
The two runs cost about 500 core-hours. The build is `98abb052`; the release differs from it in internal names. The file of machine 67 could not be fetched, and it was the second most suspected server, so the counts are lower bounds.

| `warmup_s = 30` | `95ebca7a`, above | `98abb052` |
|---|---|---|
| Rooms of a fault's target | 75 | 500 |
| Stolen time: median machine, worst; median in the ramp-up | 5%, 48%; 10% | 11%, 58%; 21% |
| Idle round trip between machines | 2.1 ms | 4.4 ms |
| Live rooms; receipts checked | 149,824; 10.0 billion | 149,232; 10.0 billion |
| Rooms admitted | All 250,005 | 248,950 of 249,001 |
| Forks, altered inputs, lost frames | 0 | 0 |
| Seat violations; unanswered joins and creations | 0; 0 | **33; 944** |
| Hung matches | 431, of which 425 on one machine | **1,244,** of which 1,184 on three |
| The crash: stall p99 of probe rooms | 243 ms | Not measured: its target had collapsed before |
| The pause: stall p50 / p99 of probe rooms | 168 / 214 ms | 222 / **1,114 ms** |
| Longest stall | 8.6 s | **60 s** |
| Machines whose players had no stall over 300 ms | 101 | **5** |
| Catch-up p50 / p99 | 307 / 1,409 ms | 344 / **2,638 ms** |
| Creation p50 / p99 in the ramp-up; the slowest of all | 66 / 194 ms; 5.8 s | 111 / 1,360 ms; **45 s** |
| Frame p50 / p99 | 57 / 195 ms | 79 / 326 ms |
| `clean_match_share`; rooms per core | 0.894; 473 | 0.835; 440 |
| The generator's lateness p99 | 15.5 ms | 25 ms |

**The second run is worse in nearly every row, and I cannot say how much of that is the build.** Its machines lost twice as much time, and its fault targets were fuller. Only alternating runs on the same machines could tell, and the budget was spent.

Times in ms. A commit is a round trip of 4.35 and a sync of 1.09.

| Phase | Limit, and what it counts | Machines: 50% / 90% / last | Requests | Their limit: p50 / p99 | Their time: p50 / p90 / p99 / max | Node threads, %: computing / sending / waiting for a CPU / for input; syncing | CPUs, %: server / generator / rest / stolen / idle | The last machine |
|---|---|---|---|---|---|---|---|---|
| start | 16: 3 commits: the founding, an election, the joins | 5097 / 5450 / 5765 | | | | 1 / 1 / 0 / 99; 0 | 1 / 0 / 2 / 3 / 94 | machine 148: a slower machine, stolen % 6 against 2 |
| ramp-up: creations | 21130: the schedule; 2 commits: the registry's, the room's | 22250 / 22395 / 23850 | 149396 | 11 / 11 | 111 / 385 / 1360 / 4262 | 19 / 23 / 12 / 45; 62 | 12 / 15 / 13 / 23 / 37 | machine 249: a slower machine, stolen % 58 against 21; a full machine, nodes waiting for a CPU % 19 against 12; more work, remote players' datagrams/s 19738 against 8626 |
| ramp-up: joins | 24428: the schedule; the player's round trip, 1 commit | 23352 / 23538 / 53525 | 597584 | 45 / 104 | 123 / 233 / 381 / 30860 | 20 / 24 / 12 / 44; 61 | 12 / 15 / 13 / 23 / 37 | machine 249: the fault power_loss; a slower machine, stolen % 56 against 18; more work, remote players' datagrams/s 43509 against 11106 |
| frame (a machine's p99) | 30: the player's round trip and one between machines, 1 commit | 233 / 496 / 21758 | 34912120 | 30 / 30 | 79 / 141 / 326 / 23093 | 30 / 34 / 13 / 22; 45 | 17 / 24 / 16 / 14 / 29 | machine 249: the fault power_loss; a slower machine, stolen % 23 against 11; more work, remote players' datagrams/s 84609 against 13735 |
| failover: power_loss | 21: 1 missed heartbeat; 2 commits: the vote, a frame | 7930 / 11762 / 11762 | 11 | 21 / 21 | 9830 / 11600 / 11762 / 11762; 37046 until the suspicion | 26 / 31 / 14 / 29; 57 | 15 / 22 / 12 / 26 / 26 | machine 175: a slower machine, stolen % 45 against 12; a slower disk, syncing % 75 against 49 |
| failover: pause | 21: 1 missed heartbeat; 2 commits: the vote, a frame | 343 / 2157 / 4098 | 616 | 21 / 21 | 239 / 1012 / 1114 / 4098; 124 until the suspicion | 27 / 32 / 13 / 28; 53 | 16 / 22 / 14 / 21 / 27 | machine 213: like the median one, so it waited for others or for its players |
| catch-up: event 0 | 186: the schedule; the player's round trip | 901 / 1609 / 62163 | 150658, 52 unfinished | 40 / 98 | 344 / 782 / 2638 / 62163 | 35 / 28 / 13 / 25; 41 | 17 / 22 / 20 / 12 / 29 | machine 12: a full machine, nodes waiting for a CPU % 36 against 8; more work, remote players' datagrams/s 54511 against 9613 |
| ends of matches | 10441: the schedule; 1 commit, the player's downlink | 4653 / 10065 / 30163 | 602191, 2163 unfinished | 25 / 55 | 186 / 342 / 2556 / 28811 | 18 / 15 / 6 / 61; 31 | 10 / 6 / 16 / 13 / 55 | machine 12: a full machine, nodes waiting for a CPU % 49 against 3; more work, nodes busy % 49 against 23; more work, remote players' datagrams/s 73523 against 1259 |

[The plot](where-the-time-goes-full-size-again.svg) has the series.

**Against the limits.** The ramp-up took 6% longer than its schedule on 90% of the machines. A frame's median is 2.6 times its limit, a join's 2.7, a catch-up's 9, a creation's 10 and the pause's failover's 11.
Up to the 90%, node threads computed for 30% of the time, sent for 34%, waited for a CPU for 13% and for input for 22%. The servers took 17% of the machines, the generator 24%, the tunnel and the rest 16%, and the hypervisor 14%.

**Why the last were last.** Machines 249, 243 and 12 lost 30 to 60% of their CPU time for tens of seconds.

| Machine | When | Led rooms | Its players' datagrams across the network, a second |
|---|---|---|---|
| 249, the crash's target | From the ramp-up | 488, then 216 before its crash, then under 50 | 49,000, then up to 120,000 |
| 243 | At the players' return | 634, then 177 | 4,500, then up to 150,000 |
| 12 | At the players' return | 595, then 219 | 2,700, then up to 97,000 |

- **It is the first collapse of this file again.** Other servers suspect the machine and take its rooms, whose players then fill its tunnel, so it stays suspected. Machine 249 did not recover when its stolen time fell to 5%. The provider too reported 249 and 12 as unresponsive.
- **All seat violations are on those three.** In those that the report prints, a player returned and no later frame held its input.
- **Keeping rooms works where nothing begins to move them.** Machine 95 lost 50 to 63% throughout, kept its 620 rooms until the matches ended, and had one hung match. Its longest stall was still 11 s.
- **The damage spreads through probe rooms and followers.** Of 244 machines with a gap over 300 ms, 69 had their longest in a room of those three or of machine 67. Another 57 had it in the ten seconds around the players' return, and 73 in the ramp-up; these groups overlap.
- **71 servers reported that players cannot reach them,** all after the measured time, as the players left. That is wrong, and was thought fixed.

### What stands in the way

1. **Stolen time.** In both runs, hardly a machine that lost over 15% held the stall gate. A gate on the longest stall of 250 such machines measures the worst hypervisor.
2. **Colocated players.** Moving a room is the cure for a slow server, and here it moves the players' traffic onto a tunnel that [cannot carry it](crash-of-a-full-server.md). The rule that keeps rooms needs to hold after the first suspicions too, or to return the rooms through a full link.
3. **Creation has no back-pressure** beyond the registry's capacity, which lies between 7,100 and 21,400 a second on these machines.
