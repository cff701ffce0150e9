# A congestion that sustained itself

**Problem.** A 120 s region test on 12 real machines of 8 cores, with 612 rooms each, collapsed and did not recover: 155 unprovoked
failovers, 7,040 transfers, 11,308 replica replacements, stalls of 19 s, and 115 clients that gave up a running match. Two runs of 40 s had held.
Players ran on their leader's machine, and the network carries only a part of one machine's players (`region-test.md`).

## What the run's files show

Only the ends of the servers' logs were kept, so the first shedding is inferred from counters and stall times.

| Time | Event |
|---|---|
| 52 s | One server heard no peer for 50 ms. Rooms failed over, and returned 2 s later. |
| 65 s | Machine 1, at 73% CPU in a healthy run, began to stall. Its server competed with the load generator at equal priority. |
| Then | It lost all of its rooms. Its players sent and received 163,000 datagrams a second across the network, on average over the run, against 13,000 on other machines. |
| 75 and 105 s | Machines 7 and 4 followed. They are in its zone, where all of its replicas went. The zone's last server ended with 5,190 replicas, against 1,500 elsewhere. |

The three clients whose times I checked gave up 10 to 13 s after their last frame, which fits `DownlinkTooSlow`. That rule stays: their downlink was too slow for a
minute, and the error is due within 20 s.

## Reproduction

The simulator has no bandwidth between machines, so I used real processes: five network namespaces on a bridge, each with `framelog region run`,
one thread and 40 rooms, and no scripted fault. A machine normally sends about 3 Mbit/s. One machine's link got a token bucket in each direction, with a queue
of 120 KB. Its rate fell to 0.4 Mbit/s once, for 0.2 to 2 s. *Recovered* means normal traffic and all rooms back within 14 s.
The host was busy, so the figures are noisy.

| Changes | Link, Mbit/s | Recovered | Replacements in a run | Clients that gave up |
|---|---|---|---|---|
| None (`4ed5dd2`) | 7 | 0 of 3 | 92 to 153 | 1 |
| Colocated players | 7 | 0 of 2 | 19 and 166 | 40 |
| Padding pauses, batched appends | 7 | 0 of 3 | 92 to 105 | 0 |
| Colocated players, padding pauses | 7 | 3 of 3, in 1 to 7 s | 0 | 0 |
| The same | 5 | 0 of 3 | 1 to 37 | 4 |
| All three | 5 | 3 of 3, within 2 s | 0 | 0 |

In none of the last three runs did the rooms fail over, which is the harder case.

## The three loops

**Shedding moved load onto the sick machine.** An unhealthy node hands over all of its rooms within a second. With players on its machine, that puts
their traffic on its link, so it never becomes healthy. 200 ms of congestion sufficed.

| Option | Verdict |
|---|---|
| Never shed a room that prefers the server | Not built: remote players would stay on a server with 50% loss |
| Shed slowly, or shorten the hold-down | Not built: the symptom grows with each room, so the end state is the same |
| Detect players on loopback addresses | Not built: a local proxy looks the same |
| The option `colocated-players` | Chosen: only the operator knows where players run |

With it, only a failure or a drain moves rooms, and they return without the usual 2 s. I first left slow disks out. Then syncs of 40 to 64 ms on the
test host made another machine shed its rooms, although two followers commit without the leader's disk. The cost is that a region test no longer
exercises the shedding of `slow-servers.md`.

**Loss made every peer datagram full-size.** That exposes a path which drops only large datagrams. On a congested link it raised the peer
traffic from 1.6 to 11 Mbit/s, for good, with every room on its own server. Now padding pauses for 16 round trips once a padded datagram has arrived,
which the heartbeats' sequence numbers show. A size limit that begins during such a pause is found only after it: 100 ms on a nearby link.

**A queue made every append longer.** An append repeats what is unacknowledged, so its size grows with the round trip. Peer traffic stayed at 2 to 3 times
its normal rate. While the round trip is 30 ms above its minimum, a leader now sends about three appends in a round trip. That adds up to a
third to the delay of such a link, and nothing to that of a distant one.

**Wrong guess: the clients' hedges and copies.** They rose to about three times their normal rate, within their budget, and fell with the queue.

## The harness

The load generator now has a niceness of 5 in a region test, because real players take no CPU time from a server. Its gain was not measured by itself.

## On the real machines again

The same scenario and load, once for each build. The machines differ between runs, so this does not rank the last two.

| | Before | Colocated players and niceness | All changes |
|---|---|---|---|
| Violations | 170 | 0 | 0 |
| Unprovoked failovers | 155 | 16 | 18 |
| Replica replacements, with those of the scripted crash | 11,308 | 1,708 | 1,709 |
| Longest gap of a healthy room, ms | 20,865 | 323 | 451 |
| Healthy rooms never stalled over 100 ms | 68% | 92% | 88% |
| Catch-up p99, ms | 10,420 | 528 | 664 |

Both runs still miss the limit of 300 ms.

**Wrong guess: a periodic job of the server.** All three runs had their worst event between 48 and 54 s, when most machines in turn lost their peers for 30 to 100 ms.
It comes from the machines' network:

- Three separate clusters ran beside each other, with 612, 8 and 16 rooms a machine and different fault times. All had it, between 47.7 and 50.5 s.
- The servers were then 57 to 60 s old, and 63 to 65 s in three other runs. It so follows neither a timer nor an amount of data.
- The silent servers kept running and suspected their peers on time. On the one that I checked, no turn of its first thread took over 32 ms.
- A program that shares no code with framelog has seen the same pattern (`stalls-at-scale.md`).

It also explains why the pause at 55 s stalls rooms for 120 ms at the median, and the crash for 75. The suspicion timeouts were 72 to 91 ms at the pause, and
about 30 ms at the crash. I left their decay alone: in one run the silences were only 2 s old, which is when a longer timeout is right.

The gaps of over 400 ms came within 2 s of those silences, while about 1,000 rooms failed over and returned. The files do not show whether
their players' traffic or the rapid return caused them.

## Moves within a zone

The replicas of an unhealthy server move within its zone, limited by the configured capacity. The region test sets that to three times the load,
which its machines do not have. I tried to make that a loop in the simulator, with remote players, and failed in twelve runs of 50 s:

| Servers and rooms | CPU quota in 30 ms | Further fault | Result |
|---|---|---|---|
| 6 and 400, 9 and 600, 12 and 800 | 3.1 to 4.3 ms on all; 3.0 overloads the first | One server's syncs take 100 ms | Its replicas move once, and up to double another server's. That one leads fewer rooms, and no replica moves again. Longest stall 89 ms |
| 12 and 400 | 0.5 to 1.05 ms on one zone | None | At most, its servers hand over their leadership. No replica moves. Longest stall 60 ms |

A followed replica costs a tenth of a room, an overloaded node refuses replicas, and it sheds its leadership 10 s before its replicas are due. The real collapse needed
colocated players, whose load grows when rooms leave. The simulator has no bandwidth between machines, so this does not cover a full link.

A failover is still never refused for capacity, since that would stop a match. The 104% in admission-costs.md is a share of the configured capacity, whose
[default](../placement/default-capacity.md) is three quarters of the load at which servers first log overload.
