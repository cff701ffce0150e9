# Why rooms stalled at 300 servers

Real processes on virtual machines, MTU 1,500, at `2fad00d` unless stated. Each configuration was run once.

## The problem

The first 300-server run (`separate-machines.md`) missed the 300 ms gate with 4,748 ms and 514 ms on 2 of 212 load
generator machines, in rooms that no fault hit. The rooms that were hit stalled 183 / 215 ms (p50 / p99), against 67-87 ms on
one machine. That run kept only averages: its machines were "62% busy", so overload seemed to be ruled out.

## Instruments

Each machine now also runs a canary that shares no code with framelog: a real-time-priority C program that sends a UDP
echo request every 10 ms to its peers in rotation, and that reports when a thread pinned to each core wakes late. A sampler
reads the tunnel process's CPU time, steal time, the tunnel interface's drops and TCP retransmissions once a second. Every
probe room's gap over 60 ms is kept with its time, its machine and its server, so the three can be lined up.

## What they showed

The machines' network is one single-threaded user-space process that forwards packets over one TCP connection per peer.
A machine of 4 cores is out of network when that thread is, whatever the other three cores do. The thread's cost depends on the
number of peers, because packets to one peer share a write. Near its limit it batches more, so its CPU time hardly rises and
the delay does.

| Load generator machines | Peers | Packets a second, each way | Machine busy | Tunnel thread, mean (peak) | Canary RTT, median on each machine | Longest canary RTT | Tunnel drops | Longest probe gap |
|---|---|---|---|---|---|---|---|---|
| 4 of 3 cores, 150 rooms each | 8 | 37,000 | 62-80% | 58-59% (64%) | 2-7 ms | 112 ms | 0 | 136 ms |
| 14 of 4 cores, 143 rooms | 30 | 36,000 | 51-66% | 56-68% (73%) | 2-8 ms | 182 ms | 0 | 153 ms |
| 14 of 4 cores, 214 rooms | 30 | 54,000 | 54-79% | 62-83% (98%) | 5-12 ms | 980 ms | on 4 machines, up to 33,939 | 199 ms |
| 7 of 3 cores, 214 rooms | 30 | 54,000 offered | 87-97% | 62-70% (78%) | 8-14 ms | 540 ms | on 2, up to 3,326 | 365 ms |
| 8 of 4 cores, 143 rooms | 270 | 36,000 | 54-71% | 64-78% (84%) | 3-30 ms | 401 ms | on 1, 368 | 241 ms |

The last row has the load generators of the 300-server run, for a seventh of its cores: the 270 servers had one core and four
rooms each. At equal packet rate, the canary's median is up to four times that with 30 peers. This is why a ceiling found on 30 servers
did not hold on 300.

The symptom itself appeared in the third row. On one machine, 67% busy on average, the tunnel thread went from 74% to 91-98% for four
seconds and dropped 31,600 packets, the canary's round trip rose to 980 ms, and its probe rooms had gaps together, whichever
server led them. Its shards' CPU time did not change, and no core was paused. No run reproduced a stall of seconds, so that the 4,748 ms had this cause remains an
inference from the same signature.

| Guess | Test | Result |
|---|---|---|
| A tunnel to a peer that was idle for 30 s must be set up again | The last row, with canaries to all peers and to only 10 | Wrong. The longest gap was 241 ms with warm tunnels and 177 ms without. |
| The hypervisor pauses a machine | Pinned real-time threads | Wrong for machines of 3 and 4 cores: at most 31 ms. Machines of one core paused for up to 114 ms. |
| Clients' hedging turns a delay into a collapse | Packets offered to the saturated tunnel | They rose by up to 17%, which is the hedging budget of 10 messages a second. The machine recovered by itself. It does mean that a machine needs that much slack. |
| The shards' socket buffers overflow | UDP drop counters | Wrong: 0 on every machine of 4 cores. |
| Slow processors, so weight shards by a CPU benchmark | A loopback system call rate, 107 to 299 thousand a second | It predicts little. Steal time predicts more, but one machine went from 1% to 43% of a core between two runs. |
| Followers suspect a dead leader late: their logs spread over 120 ms | Clock offsets | Wrong. The machines' clocks differed by up to 85 ms. They are now stepped to one machine's before a run. |

A second effect does not depend on load. Once in these runs, most machines lost their network for about 100 ms each, one after another
within 1.5 s, for the canary as for framelog. It stalled unaffected rooms for up to 177 ms.

## The stall of the rooms that were hit

A server whose network is silent for 100 ms suspects all its peers at once, and each false alarm raised the suspicion timeout by half, up to
150 ms, on both sides. In one fault, rooms whose successor had a timeout of 50 ms stalled 74 ms at the median, and those at 60 and 61 ms stalled 86 and 108 ms.
The earlier 183 ms is the 150 ms limit plus two ticks, on servers whose tunnels carried 32,000 packets a second to over 200 peers. That
too is an inference: no logs of that run were kept.

| Servers, rooms on each | Stall p50, range over four faults | Longest |
|---|---|---|
| 8, 75 | 74-87 ms | 123 ms |
| 30, 100 | 83-91 ms | 147 ms |
| 30, 150 | 91-126 ms | 204 ms |

## The choice

The limit is packets per tunnel thread, so the large run uses more machines with fewer cores, 3 each. Before framelog starts, all of them exchange
24,000 plain UDP datagrams a second with 250 peers for 12 s. The 300 with the lowest round trip become servers, the next ones generate load,
and the worst 5% stay idle: 2 of the 270 one-core machines were far worse than the rest in both runs. The loads are fixed in advance and all are reported.

## The rehearsal

At `b1af2ad`, whose failure detector raises its timeout only after repeated false alarms: 25 servers with 100 rooms each, and 24 load generators.

| Shards on each machine | Tick lateness p99 | Probe latency p50 | Longest stall at a fault |
|---|---|---|---|
| 1 | 15.4 ms | 61 ms | 206 ms |
| 2, chosen | 4.3 ms | 45 ms | 299 ms |

The followers' timeouts were now 50 ms in all but one case of the worst fault. The longest stalls came with one server whose machine lost 47-87% of a core to steal: after a
death both survivors are needed, so the slower one sets the stall. It was a different machine in each run, and both had ranked in the better half, so the ranking removes only
the machines that are always bad. 100 rooms a server was therefore the edge, and the loads were fixed at 50, 75 and 100.

## The result

`docs/internals/scale.md` has the three runs, at `b1af2ad`. The gate held at 15,000 and 22,500 rooms with 111 and 231 ms, and was missed at 30,000 with 525 ms. Nothing was repeated.

At 30,000 rooms, hit rooms stalled 88-135 ms at the median, against 183 ms for the earlier run's worst fault. The detector and the machines both changed, so the gain of either alone is unknown.
The target of 100 ms at p99 is missed at every load: at 15,000 rooms the four faults had 107, 83, 93 and 89 ms, each over 5 to 12 probe rooms.

Of the 18 hit rooms that stalled over 180 ms, 14 went to a successor whose machine lost over 30% of a core to steal, against a median of 7-13%. All those successors had a timeout of
50 ms, and the worst, behind the 525 ms, suspected the dead leader only after 276 ms. That fits packets waiting in a tunnel, or a node that discounts its own stalls; the logs do not tell which.
The canary's longest round trip from a server rose from 218 ms to 881 and 1,284 ms over the three loads.

## A mistake

Probe rooms are every fifth room, and rooms are dealt to shards in rotation. With 580 shards, all probe rooms fell on 58 of the 290 load generator machines, which
showed only afterwards, as machines without any gap. The rehearsals' shard counts were not multiples of 5, nor is that of a run on 212 machines with up to four shards each. So the
gate sampled every server but a fifth of the load generators, and the worst of those were outside it. At 15,000 rooms no machine's canary took over 149 ms during a fault, or lost a datagram.
At 22,500, one machine without probe rooms reached 587 ms during a fault and dropped 9,329 packets in the run, so that pass is less certain. `docs/internals/scale.md` then asked for a prime shard count, which is no fix.

Dealing rooms by a hash of their index would spread the probes, but leave shards of 25 rooms with 25 ± 5, and the busiest
shard sets a run's lateness. `Arrivals::select_shard` keeps the rounds of one room for each shard, and gives a round's
probe rooms to the shards that are next in a rotation of their own. Both counts then differ by at most 1 at every shard count.
