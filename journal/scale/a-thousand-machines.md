# 1,000 single-core machines, of which 500 ran

**Question.** Do 1,000 servers that start at once form a cluster over links that are set up on first use, and hold every gate of `scenarios/machines/small-nodes.toml` with delay, jitter, loss and a partition between zones?

**Why one machine cannot answer it.** 1,000 processes pass on one machine, but the [earlier attempt](forming-a-large-cluster.md) failed through what only these machines have: seeds that share one core with the tunnel, idle links that hold packets for seconds, and missing links.

**Question for the rehearsal on 36.** Do the scripts, the injected conditions and the partition work, and does a server with its tunnel and players fit one core? The scenario needs 30 machines.

**1,000 machines were refused:** the provider allowed 500 at most. That is above the 256 from which it sets links up on first use.

**Answer for 500: they formed in 8.2 s, admitted every room and lost no match. The stall gate failed.** Real processes at MTU 1,500, with the players on their server's machine except in probe rooms.
The rehearsals cost 5 core-hours, and the run 87, of which 44 were the machines' start.

| | Rehearsal 1 | Rehearsal 2 | The run |
|---|---|---|---|
| Machines; build | 36; `95ebca7a` | 36; `180fa2fe` | 500; `180fa2fe` |
| Injected | 2 ms, 2 ms of jitter and 0.1% loss on all that a machine sends | Between zones a round trip of 5 ms, 2 ms of jitter, 0.1% loss | As in rehearsal 2 |
| Partition | Two zones from each other, 12 s | One zone from both others, 4 s | Two zones from each other, 15 s |
| Last server ready after | 3.2 s | 3.3 s | 8.2 s |
| Live rooms; admitted and completed | 180; all 299 | 181; all 299 | 2,489; all 4,099 |
| Safety and seat violations; lost matches | 0; 0 | 0; 0 | 0; 0, in 167 million receipts |
| Ten crashes: stall p50 of probe rooms, longest of any room | 201, **323** ms | 169, 249 ms | 175, **1,158** ms |
| Ten pauses: the same | 301, **406** ms | 287, **337** ms | 194, **588** ms |
| Longest stall | **512 ms** | 4.2 s, of the players in the isolated zone | **2.4 s** |
| Catch-up p99; slowest creation | 518 ms; 0.9 s | 541 ms; 0.5 s | 578 ms; 2.5 s |
| `clean_match_share` | 0.83 | 0.89 | 0.90 |
| Stolen time: median machine, worst | 15%, 27% | 15%, 23% | 14%, 66% |
| The generator's lateness p99; its longest stop | 30; 469 ms | 40; 559 ms | 48; 970 ms |

The ten empty disks are all in one zone, because `framelog region` selects them so. No room lost two replicas, and so none had to end.

## Where the time goes

Times in ms. A commit is a round trip of 7.10 and a sync of 0.78.

| Phase | Limit, and what it counts | Machines: 50% / 90% / last | Requests | Their limit: p50 / p99 | Their time: p50 / p90 / p99 / max | Node threads, %: computing / sending / waiting for a CPU / for input; syncing | CPUs, %: server / generator / rest / stolen / idle | The last machine |
|---|---|---|---|---|---|---|---|---|
| start | 24: 3 commits: the founding, an election, the joins | 6991 / 8096 / 8200 | | | | 1 / 0 / 1 / 98; 0 | 2 / 0 / 6 / 4 / 89 | machine 34: a slower machine, stolen % 18 against 1 |
| ramp-up: creations | 21010: the schedule; 2 commits: the registry's, the room's | 18929 / 20653 / 21391 | 2500 | 16 / 16 | 61 / 126 / 272 / 1289 | 4 / 4 / 26 / 66; 24 | 10 / 5 / 31 / 14 / 41 | machine 232: a slower machine, stolen % 57 against 10; a slower disk, syncing % 40 against 23; a full machine, nodes waiting for a CPU % 53 against 25 |
| ramp-up: joins | 22290: the schedule; the player's round trip, 1 commit | 19784 / 21582 / 22454 | 10000 | 47 / 106 | 111 / 217 / 322 / 2280 | 4 / 4 / 27 / 65; 25 | 10 / 5 / 31 / 14 / 40 | machine 232: a slower machine, stolen % 58 against 10; a slower disk, syncing % 41 against 24; a full machine, nodes waiting for a CPU % 54 against 26 |
| frame (a machine's p99) | 35: the player's round trip and one between machines, 1 commit | 236 / 467 / 2556 | 2854478 | 35 / 35 | 70 / 145 / 354 / 2883 | 5 / 6 / 44 / 45; 38 | 14 / 6 / 44 / 15 / 21 | machine 139: a slower machine, stolen % 46 against 14 |
| failover: power_loss | 26: 1 missed heartbeat; 2 commits: the vote, a frame | 184 / 267 / 1154 | 56 | 26 / 26 | 182 / 324 / 1154 / 1154; 121 until the suspicion | 5 / 6 / 42 / 47; 35 | 14 / 6 / 44 / 13 / 23 | machine 377: a slower machine, stolen % 72 against 10; a full machine, nodes waiting for a CPU % 87 against 39; more work, remote players' datagrams/s 1169 against 103 |
| failover: pause | 26: 1 missed heartbeat; 2 commits: the vote, a frame | 195 / 238 / 386 | 53 | 26 / 26 | 197 / 238 / 386 / 386; 124 until the suspicion | 5 / 6 / 48 / 41; 41 | 13 / 5 / 44 / 19 / 17 | machine 131: a slower machine, stolen % 62 against 15; a full machine, nodes waiting for a CPU % 68 against 43 |
| catch-up: event 0 | 241: the schedule; the player's round trip | 348 / 484 / 1144 | 2680 | 39 / 98 | 251 / 399 / 578 / 1144 | 5 / 6 / 53 / 36; 43 | 13 / 6 / 48 / 20 / 13 | machine 282: a slower machine, stolen % 74 against 18; a full machine, nodes waiting for a CPU % 80 against 49 |
| ends of matches | 10042: the schedule; 1 commit, the player's downlink | 1926 / 2532 / 10682 | 9768 | 27 / 57 | 159 / 251 / 414 / 1380 | 3 / 5 / 57 / 34; 26 | 10 / 3 / 53 / 23 / 11 | machine 122: a slower machine, stolen % 66 against 10; a slower disk, syncing % 31 against 6; a full machine, nodes waiting for a CPU % 84 against 30 |

[The plot](five-hundred-machines.svg) has the series.

**The machines wait for their one core.** A node thread works 11% of the time and is runnable without running for 44%. The network's processes and the kernel take 44% of the core for 2,400 datagrams a second each way, at a higher priority, and the hypervisor 15%.
A sleeping thread woke over 25 ms late 31,557 times, on 498 machines, and up to 653 ms late. No server can hold a gate of 300 ms there: the crash's longest stall had its successor on a machine with 72% stolen time.

**The size costs little.** Against 36 machines, a server takes 14.1% of its core instead of 15.0%, sends 2,170 datagrams a second to its peers instead of 1,880, and the largest has 42 MiB against 40.

**The four stalls over 2 s are probably the test's own.** All were probe rooms, during the partition, with the preferred leader on one side and the players on the other. In each, the third zone's server gave a leadership away in the second or two before the stall.
A server with `colocated-players` gets its rooms back even while their players need a relay, because the option says that those players are on its machine. A probe room breaks that promise.
This is an inference from the series and from `choose_leader`. Eleven simulations with such a partition, pauses of up to 600 ms, leader preferences or throttled relays stalled for 675 ms at most, and that in a pause.
My first guess, a relay that was replaced while the players could not hear the leader, has no evidence.
