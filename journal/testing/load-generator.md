# The load generator on real sockets

## Problem

Each player needs its own UDP socket, emulated link, client session, game and checker, 60 times a second. The aim was
that this never limits a measurement at 500 rooms a server. **It is met only narrowly:** 3,000 rooms need 18 cores of an
otherwise idle machine.

[light-players.md](../performance/light-players.md) has the later order of events and its costs.

## Design

- One process for each shard. Threads would share one descriptor table and its limit (20,000 here, against 12,000
  players plus churn), and restarting a server would fork a large address space in mid-run. The same command then
  serves for runs on many machines.
- A shard never blocks on its sockets. It polls a level-triggered epoll every 250 µs, so no server pays for waking it and each
  datagram costs one `recvfrom`. Blocking was not measured against this.
- A shard keeps a summary of each room and evaluates it once the fault timeline is known. 67 rooms over 125 s are 7 MB
  of JSON, and a machine's three shards reduce to 15 KB compressed.

## Cost (real processes, AMD EPYC VMs)

The guess was 5 µs for each player-frame, from the system calls alone.

| Setting | CPU time for each player-frame |
|---|---|
| 200 rooms a shard, saturated, other cores compiling | about 20 µs |
| 125 rooms a shard, other cores compiling | 28.0 and 28.7 µs |
| The same with `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 27.4 and 26.5 µs |
| 18 shards of 160 rooms beside 12 server threads, on an otherwise idle 32-core VM | about 24 µs |

The profile is flat: kernel 37% (`sendto` 21%, which on loopback includes delivery, `recvfrom` 10%, `epoll` 4%), the
checker about 14%, and no other function over 7%. In the one function that was annotated, the samples sit on the first
load from each structure. A client is touched four times a frame, milliseconds apart, so it is cold each time.

Huge pages gained 2 to 8%, within the noise, and were not kept. Not tried: a
cheaper player that skips the rollback session, which would no longer test the real client.

So 3,000 rooms saturated a 32-core machine, and those runs were void as speed measurements, until the two changes below.

## Prefetching the next events (0cc22a5)

The annotated profile of the simulator's shards showed the same thing at every level: socket table, packet pool, NAT
entries, client slab, links, channel, checker. Each load depends on the previous one, so the misses do not overlap.

| Option | Result |
|---|---|
| Run each room for several milliseconds at a time | Not built. A shard could lag the servers by the shortest uplink delay, 7.5 ms, without any change of results. But a session is used twice in 16.7 ms, so a block of 7.5 ms rarely reuses it, and real sockets gain nothing. |
| Deliver datagrams only at the client's next tick | Not built. It halves the cold visits, but changes the measured latencies and the order of the checker's events. |
| **Take the timers of the next turn, and prefetch one level of pointers in each pass over them** | Chosen. The simulator's report stays the same, byte for byte. |

Real processes: three servers, 750 rooms, five shards, 12 reserved cores, old and new alternately.

| CPU time for each player-frame | Before | After |
|---|---|---|
| User space | 10.4, 10.2, 10.3 µs | 7.1, 7.2, 6.9 µs |
| Kernel | 10.3, 10.5, 10.3 µs | 11.2, 10.5, 10.7 µs |
| Sum | 20.7 µs | 17.9 µs |

I had hoped to halve user space. The passes themselves take a sixth of it, and much of the rest is real work:
AES-GCM, the game with its rollbacks, and its hashes. The kernel's share is one `sendto` with its loopback delivery and
one `recvfrom` on a socket of its own, which is what makes the servers see real clients. It is now the limit.

## Pinning the shards (0f3ede7)

At full size the generator's ticks were 20 ms late at p99, which made every such run void as a speed measurement, and I had taken
that for plain saturation. A second wrong guess was the checker's work when a room closes. But a shard spent 0.2 to 1.6% of its time
runnable and waiting, with idle CPUs nearby: with 18 shards on 20 CPUs, the kernel left two of them on one CPU for many milliseconds.
Each shard now gets a CPU of its own when fewer than two a shard are spare. The servers' CPUs and the workload are unchanged.

| Real processes, 2,938 to 3,006 rooms; three runs of four faults, alternately | Shared CPUs | Pinned |
|---|---|---|
| Ticks late at p99, ms | 20.4, 20.7, 19.7 | 2.4, 0.6, 0.4 |
| Probe latency p99, ms | 102, 101, 105 | 63, 56, 57 |
| Stall p99 of a fault, ms | 91 to 137 | 87 to 99 |
| Frozen probe frames in a fault | 378 to 2,289 | 0 to 277 |

This corrects the measurement and is no gain in the product. Rejected on paper: one socket for all the players of a shard, which
would spare the servers nothing but would no longer look like real clients.

## Shared sockets (d1a7acf): the target of 9 µs is missed

Over half of the 18 µs was the kernel's, and I blamed the two system calls a frame on a cold socket. The objection above
does not hold on loopback: with `IP_PKTINFO`, one socket sends from and receives on its own address of `127.64.0.0/10` for
each player, with `sendmmsg` and `recvmmsg`. That works towards every address of the machine, so the choice is made for each
destination, and a player has a dedicated socket only for servers elsewhere.

**Wrong guess.** The calls were not the cost. A C loop on one core, with warm caches, batches of 32 and the modes alternating:

| Real, busy VM, µs a datagram | Three runs |
|---|---|
| `sendto` on 600 sockets | 4.1, 5.1, 4.5 |
| `send` on 600 connected sockets | 3.9, 4.8, 4.2 |
| `sendmmsg` with `IP_PKTINFO` | 3.9, 4.6, 4.1 |
| `recvmmsg` | 0.5, 0.7, 0.6 |

A loopback send runs the whole transmit and receive path, and no function in it takes over 2% of the generator. This kernel
has the safe-RET mitigation, which presumably makes each of those calls expensive. So 4.5 to 5 µs is the floor for any player
whose datagrams cross the kernel singly, and a real session with its game and checker does not fit in the other 4.

All the following figures are from real processes on a 32-core VM with a load average of 80 to 120, where two equal shards
differ by 20% and every run is void as a speed measurement. Starved shards also take larger batches, which hides the cost of waking.

| Shards of one run, 120 rooms each; median of six runs, µs a player-frame | User | Kernel |
|---|---|---|
| Dedicated sockets, turns of 250 µs | 6.6 | 8.0 |
| Shared sockets, 250 µs | 6.4 | 7.8 |
| Shared sockets, 500 µs | 6.7 | 7.5 |
| Shared sockets, 1,000 µs | 6.1 | 7.5 |
| The same with huge pages | 5.2 | 6.5 |

None of these differences exceeds the noise. The shared sockets stay because they give players on their server's machine distinct
IP addresses even when it listens on the machine's own, and receive a whole turn in one call.
Huge pages stay off for their stalls (`latency-tail.md`), but deserve a measurement on an idle machine.
Segmentation offload needs one source address for a batch, and a packet ring needs privileges and a route for loopback sources; neither was built.

Prefetching in slices of 300 µs and inlining the recorder's dispatch (c5ce20d) took user space from 6.9 and 7.8 µs to 6.2 and 7.1, in
two alternating pairs. They were not timed apart. On twelve 8-core machines with 603 rooms each, at 503ba48, the generator still took **17.8 µs**, 53% of it in the kernel.

## Lateness counted several times (4134776)

In that run, three shards were 85% busy and their ticks 27 ms late at p99, and a probe on a 20 ms link had a median latency of 79 ms.
At that utilization a shard needs almost seven times the length of a preemption to work it off. Each event also ran at the time when the shard
reached it, so the lateness of a tick, of its uplink and of the downlink added up, and the client raised its margin against that jitter.

The clients' time now trails real time: an event runs at its due time, and a datagram enters the downlink at the time when it was read.
Only the send is late. Lateness and stops are still recorded against real time, so the same runs are void.

| Two concurrent runs of 150 rooms on the same cores, three times | Without the lag | With it |
|---|---|---|
| Ticks late at p99, ms | 15.5, 13.1, 12.7 | 18.2, 16.6, 21.8 |
| Probe latency p50, ms | 65, 71, 72 | 57, 57, 57 |
| Probe latency p99, ms | 107, 105, 97 | 146, 90, 89 |

The lag is at most 10 ms. A saturated shard sheds load only when its clients miss ticks, so the lag adds to its standing queue, as
the first row shows. A turn now delays a round trip twice and not three times, and turns went from 250 to 500 µs: 0.5 ms on average, against 0.375.
This corrects the measurement and is no gain in the product. Rejected on paper: sending before all other work. A send can lead its tick by
at most the shortest uplink, 7.5 ms, and sends are under half of the work, so it gains under 4 ms.
