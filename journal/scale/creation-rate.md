# 8,300 creations a second, and an election storm

**Problem.** Twelve servers [kept that rate for 13 s](../registry/creation-through-the-registry.md#the-rate-on-real-processes), and then failed most requests for good. The guess was the archive's disk.

## Diagnosis

The guess was wrong twice. The profile of a collapsed cluster was all polls and campaigns. And the metrics showed that no room had ended: a room that nobody joins starts at its join timeout, and lives until its seat expires 20 s later.
The benchmark claimed rooms of one second, and built up 14,000 live replicas on each thread.

A node sent heartbeats only between turns, and a turn told all rooms of a suspicion and read up to 16,000 datagrams. With 7,000 replicas, the failover of one dead server made turns longer than the suspicion timeout of 30 to 120 ms.
Peers suspected the busy nodes, which started thousands of further elections. A capacity of 600 rooms admits about 5,000 replicas of slow rooms, so this was not only the benchmark's fault.

## The fix

A turn tells at most 256 rooms of a change of liveness, and 16 while the peer socket has a backlog. It reads that socket for at most 3 ms. Three quarters of such a read count as the node's own stall, so a lasting backlog delays a failover at most fourfold.
The first version also fired at most 512 timers in a turn. That went when the timers moved into a wheel, and the final runs below lack it.

Real processes: twelve servers of one thread on twelve CPUs, data on `tmpfs`, 3,000 creations a second of 21 s rooms, and a server killed at 10 s. One run each, the second with a development build.

| | Suspicions | Leaderless replicas 6 s after the kill | Failures from 10 to 15 s |
|---|---|---|---|
| Before | 370, and rising | 64,591 | 10,502 of 15,000 |
| After | 20 | 23 | None. `at_capacity` follows at 14,000 replicas a thread |

A creation also waited 60 ms for a dead adviser until gossip had it down, which among twelve servers is a quarter of the requests for four seconds. With two suggestions it now waits 10 ms.

## Result: no failure, and the p99 is missed

`creation_rate FRAMELOG 8300 60 2` at 95ebca7a, with one more log line for each creation's phases: twelve servers of two threads and their callers on an idle 32-core EPYC, with one shared disk.
Rooms end after 2 s, as the benchmark had claimed. The registry's leader is killed at 30 s. The survivors used 15 cores.

| Run | p50 | p99 | Maximum | Failures of 498,000 | Second rooms of 4,980 repeated keys |
|---|---|---|---|---|---|
| 1 | 23 ms | **197 ms** | 1.6 s | 0 | 0 |
| 2 | 23 ms | **198 ms** | 1.7 s | 0 | 0 |
| 3 | 23 ms | **254 ms** | 0.8 s | 0 | 0 |

The build before was not run with these short rooms, so this table does not show the fix's own gain.

| Phase on the creating node, ms | Least | Typical (45th to 55th percentile) | Slowest 1%, mean, in three runs |
|---|---|---|---|
| An id from the registry's leader | A round trip | 4.5 | 144 to 159 |
| Suggestions, beyond that | 0 | 0.1 | 13 to 53 |
| The room's entry 0 | Two round trips and a sync | 3.5 | 32 to 56 |
| The registration | Two round trips and a sync | 13.2 | 84 to 149 |
| Sum | About 2, with 0.1 for a round trip and 0.8 for a lone sync | 21 | 320 to 353 |

HTTP adds 2 ms. The typical creation is ten times its limit, and it waits: a node thread is busy about 43% of the time. The id needs no sync, so I infer that its 4.5 ms are hand-overs. A request and its answer each cross three or four thread boundaries and thread 0's paced turns.
The registration crosses those twice, and waits for a batch of 5 ms and for syncs of nine voters on one disk.

The leader's death explains about half of the slowest 1%: its five seconds have a p99 of 350 to 360 ms, of which 325 is the election timeout. But other periods have a p99 of 55 to 430 ms, even before the death, and the runs had 90 suspicions
and 1,900 to 4,200 transfers of leadership. On `tmpfs`, at 3,000 a second, periods without the death had 24 to 31 ms. So stalls of the shared disk are a suspect, and are not measured.

**Next:** measure the syncs; give the registry's thread a socket of its own; propose a batch as soon as the previous one commits; and let the failure detector start the registry's election.

## Beyond the capacity

With 21 s rooms, one run of 30 s: 8,300 a second reach 17,000 live replicas a thread after 15 s. No storm follows: 83 suspicions, and at most three leaderless replicas in the samples. But the overloaded nodes transferred 20,416 leaderships,
answers took up to 7.8 s from their scheduled time, and 44 requests timed out beside 30,094 `at_capacity`. Refusals stopped by themselves when rooms ended. In a local profile of that state, the largest part was the repair's pass over all rooms.

## A seed that remains

In simulator seed 2100162 a creation takes over 1 s while one server's links drop large datagrams. The advisers answer at once and no id comes. By inference that server leads the registry, and its small heartbeats keep it the leader.
It [now resigns](../registry/registry-behind-a-small-mtu.md) once its log stalls. Seeds 90000333 and 90001542 pass now, which may only be their changed course.
