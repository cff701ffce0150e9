# A benchmark rig that charges each server for its own packets, and loses none

**Problem.** On loopback a sender runs its receiver's network stack. On plain veth links each send may wake a thread on another core, and each arrival is copied twice.
The same AF_XDP code cost 30 to 40 µs a room-frame there, and 19 to 23 µs behind an XDP switch. But that first switch lost 0.4 to 1.5% of ENet's frames, because veth's
ring holds 256 packets and cannot be enlarged. It measured cost, and not capacity.

**Decision.** Each host has a veth link to a switch on other cores, which delivers bare XDP frames, as a card does. The backlog waits *before* the switch, in the qdisc of
the players' link. A thread polls that link only while the server's ring has room, which it knows from the XDP program's count and the interface's counters.
A server's receive timer fires after 130 packets, if the server has not polled by then. Its receive thread runs on its core and counts as its cost.

All figures are from real processes, with 3 s measured. Times are µs of CPU for a room-frame over all replicas. "EPYC" is an otherwise idle 32-core VM, whose host stole up to 6.8
cores in some runs. "Xeon" is 12 cores of a busy VM, with the WAL in memory.

## Where the time goes

EPYC, one profiled run each, at ab2755e2's I/O, before the followers' frame buffers and without a profile-guided build. The rig was option 3 below, which adds up to 1 µs to the
floor's receiving on AF_XDP and about 3 µs to ENet's. Totals include 1 µs of disk interrupts, which the parts leave out.

| Part | ENet | framelog, sockets | Floor, sockets | framelog, polled AF_XDP | Floor, AF_XDP |
|---|---|---|---|---|---|
| Rooms a thread | 450 | 450 | 600 | 700 | 1,000 |
| Kernel: receive | 12.9 | 10.7 | 9.9 | 2.4 | 3.2 |
| Kernel: send | 13.8 | 9.9 | 9.5 | 3.0 | 2.7 |
| The VM's BPF hook on socket sends | 2.9 | 2.0 | 1.8 | 0.1 | 0.0 |
| Waking and other kernel work | 0.1 | 0.6 | 0.3 | 1.5 | 0.3 |
| WAL | | 2.1 | 0.8 | 1.4 | 0.8 |
| User space | 6.1 | **11.8** | 1.4 | **11.9** | 2.6 |
| **Total** | **35.9** | **38.5** | **24.4** | **21.0** | **10.6** |

The limit is the floor server: the same encryption, replication, syncs and datagrams, and nothing else. It was ported from C to Rust and uses framelog's sockets, so it includes their
user time. It took 7.9 to 10.7 µs on AF_XDP, against 8.1 to 9.1 in C. **Receiving and sending are at the floor, and user space is 4 to 8 times it.** All of these loads were past
the latency limit. ENet took 26.9 to 35.9 µs over all runs, so only a ratio within one run means anything.

On the Xeon, with a smaller share of the cache, release 96f8036 had 16.6 to 18.2 µs of user time at 200 rooms. Its unpolled AF_XDP spent 9.8 µs on receiving.

## Options against the loss

| | Option | ENet at 450 rooms, EPYC | Floor on AF_XDP at 1,000 rooms, EPYC | Verdict |
|---|---|---|---|---|
| 1 | Redirect every packet as a frame | 34.9, 31.9, 31.9 µs; 8.3, 0.16, 0.29% missed | 10.5, 10.0, 7.9 µs; 11.6, 7.2, 6.2% missed | No valid run |
| 2 | The kernel forwards every packet, through a qdisc | 36.0, 35.7, 34.7 µs; p50 12 to 18 ms | 12.0, 11.7, 11.2 µs; p50 15 to 23 ms | A socket buffer from another core costs the server 10 to 20% more |
| 3 | Frames while the ring has room, else as 2 (commit e6a8a6b8) | 34.9, 33.5, 26.9 µs; 0.59, 0.70, 0.04% missed | 10.7, 9.2, 9.0 µs; 1.2, 0.12, 0.01% missed; p99 21 to 64 ms | Still loses, and an overflow makes the server slower, so it persists |

**Wrong guess:** that option 3 is lossless. By the kernel's code, redirected frames wait in a bulk queue until the end of a poll, while the forwarded packets of that poll enter the ring at once and can fill it.
The players' shared sockets also had a send buffer of only 212 KB. The two causes were not measured apart.

| | Option, on the Xeon | Result |
|---|---|---|
| 4 | The backlog waits before the switch; the thread sleeps after a short poll | 14% missed with ENet at 350 rooms: a poll often returns less than its budget although packets wait |
| 5 | It polls until nothing arrives | One echo server: no loss at 700 rooms, but 14% missed at 900. A server that polls once a turn gets about 200 packets. |
| **6** | **Also a receive timer of 130 packets** | 700 rooms: none missed, p99 5.1 and 2.2 ms, 8.4 and 7.2 µs against 7.3 and 6.9 with option 5. 1,000 rooms: 0.015% and none missed, p99 10.0 and 6.4 ms. |

More queues were not built. veth picks a frame's queue by the sender's core, and a socket polls only one queue.

## Three rounds beside 96f8036

Commit 72021a6b on the EPYC, with the commands in [the performance page](../../docs/internals/performance.md#rooms-per-core). A star marks an invalid run. The switch was at most 58% busy.

| Entry | µs | User space | Ratio to ENet | p99, ms | Stolen cores |
|---|---|---|---|---|---|
| ENet, 400 rooms | 31.2, 36.6\*, 30.7 | 5.7, 7.4, 4.7 | | 9.3, 19.1, 6.4 | 0.0, 4.3, 0.0 |
| AF_XDP, 700 | 16.3, 16.5\*, 16.4 | 8.0, 8.2, 7.9 | 1.91, 2.21, 1.87 | 8.8, 99.8, 7.3 | 0.1, 0.9, 0.0 |
| The same without a profile | 17.5\*, 22.1\*, 18.2 | 9.4, 12.9, 9.5 | 1.79, 1.65, 1.69 | 15.6, 121, 9.7 | 0.0, 8.9, 0.0 |
| 96f8036, AF_XDP, 400 | 23.1, 23.4\*, 20.9 | 10.3, 10.6, 9.0 | 1.35, 1.57, 1.47 | 8.7, 20.4, 7.9 | 0.0, 0.8, 0.0 |
| Floor, AF_XDP, 900 | 10.4\*, 11.8\*, 8.9\* | 2.1, 2.9, 2.1 | 3.00, 3.10, 3.44 | 956, 215, 7.1 | 7.8, 6.0, 0.1 |
| Analog, AF_XDP, 550 | 17.0\*, 18.6, 20.0 | 8.9, 8.7, 9.3 | 1.84, 1.97, 1.54 | 408, 6.5, 6.8 | 15.0, 0.0, 0.0 |
| 96f8036, analog, 350 | 34.4\*, 22.7, 25.2 | 17.7, 9.6, 10.5 | 0.91, 1.61, 1.22 | 848, 7.6, 7.9 | 12.0, 0.0, 0.0 |
| AF_XDP, 300 | 29.8, 23.7, 27.4 | 11.6, 8.0, 9.6 | 1.05, 1.55, 1.12 | 8.4, 4.3, 4.4 | 1.6, 0.0, 0.0 |
| ENet again, 400 | 33.9, 27.9, 33.0 | 5.8, 4.9, 6.1 | | 8.7, 4.8, 7.5 | 0.2, 0.0, 0.0 |
| Sockets, 400 | 32.9, 27.3, 34.1 | 7.5, 5.1, 7.4 | 1.03, 1.02, 0.97 | 7.0, 6.6, 7.3 | 0.0 |
| 96f8036, sockets, 350 | 33.4\*, 32.1, 33.5 | 9.8, 8.4, 9.0 | 1.01, 0.87, 0.99 | 47.6, 7.6, 7.9 | 0.0 |
| Floor, sockets, 500 | 26.5\*, 22.6, 23.2 | 1.8, 1.6, 1.9 | 1.28, 1.24, 1.42 | 132, 8.0, 7.9 | 9.0, 0.0, 0.0 |
| Loopback, 3 servers of 180 | 54.2, 43.4, 42.9 | 12.9, 9.7, 8.2 | | 8.0, 4.3, 4.3 | 0.9, 0.0, 0.0 |
| 16 servers | 51.3\*, 45.0, 47.0 | 13.2, 9.2, 10.1 | | 79.8, 5.5, 5.9 | 11.1, 0.0, 0.3 |
| 96f8036, 3 servers | 41.1, 33.4\*, 34.6 | 12.8, 10.0, 10.0 | | 9.3, 35.8, 6.9 | 0.7, 0.0, 0.0 |
| 96f8036, 16 servers | 56.0\*, 39.4, 42.2 | 18.2, 11.9, 13.4 | | 185, 8.8, 8.3 | 8.5, 0.0, 0.3 |

The ratios of 2.21 and 1.97 are against a disturbed run of ENet. The floor server on AF_XDP failed its checker in the quiet round too.
It repeats no datagram, so one loss made all later chain hashes wrong. Its players now recover from a loss in the warm-up, and three of three runs at 900 rooms then passed.

## Three rounds of 0.3.0

Commit bb58297f on the EPYC, with the same commands. Only names of identifiers changed in the product after it. A star marks a run beyond the latency limit. The switch was at most 52% busy.
The host stole up to 1.2 cores in the first round's AF_XDP entries, and at most 0.22 in all others.

| Entry | µs | User space | Ratio to ENet | p99, ms |
|---|---|---|---|---|
| ENet, 400 rooms | 35.7\*, 29.7, 30.4 | 7.0, 5.0, 4.8 | | 61.0, 5.5, 8.5 |
| AF_XDP, 700 | 20.3\*, 15.8, 15.5 | 10.7, 7.5, 7.4 | 1.76, 1.88, 1.96 | 18.7, 7.0, 7.0 |
| The same without a profile | 21.5\*, 18.2, 17.0 | 12.0, 9.9, 8.8 | 1.66, 1.63, 1.79 | 46.6, 8.0, 9.4 |
| 96f8036, AF_XDP, 400 | 25.7\*, 21.2, 21.7 | 12.0, 9.3, 9.5 | 1.39, 1.40, 1.40 | 10.3, 7.8, 7.9 |
| Floor, AF_XDP, 900 | 10.4, 8.5, 8.3 | 2.9, 1.9, 1.9 | 3.44, 3.49, 3.68 | 7.9, 6.9, 6.8 |
| Analog, AF_XDP, 550 | 23.2, 21.0, 19.4 | 11.6, 9.9, 9.1 | 1.54, 1.41, 1.57 | 8.5, 7.0, 6.6 |
| 96f8036, analog, 350 | 31.8\*, 26.7, 25.3 | 13.9, 11.5, 10.6 | 1.12, 1.11, 1.20 | 12.0, 7.9, 7.9 |
| AF_XDP, 300 | 28.4, 25.7, 26.3 | 11.6, 8.6, 9.1 | 1.26, 1.15, 1.16 | 4.6, 4.3, 4.3 |
| ENet again, 400 | 33.5\*, 30.2\*, 28.9 | 6.6, 5.2, 5.0 | | 10.4, 12.7, 5.5 |
| Sockets, 400 | 35.4\*, 30.9, 29.7 | 9.1, 6.7, 6.0 | 0.94, 0.98, 0.97 | 14.3, 8.2, 9.8 |
| 96f8036, sockets, 350 | 37.8, 33.1\*, 32.5 | 11.3, 9.7, 9.3 | 0.89, 0.91, 0.89 | 8.9, 11.7, 7.9 |
| Floor, sockets, 500 | 25.1, 22.0, 21.2 | 2.0, 1.5, 1.2 | 1.33, 1.37, 1.36 | 8.4, 7.8, 7.5 |
| Loopback, 3 servers of 180 | 42.4, 42.5, 38.8 | 9.8, 9.2, 7.6 | | 4.3, 7.0, 3.9 |
| 16 servers | 47.3, 46.6, 47.3 | 10.1, 10.0, 10.1 | | 5.7, 6.5, 5.9 |
| 96f8036, 3 servers | 35.5, 34.1, 32.6 | 11.4, 10.5, 9.3 | | 6.8, 6.8, 6.6 |
| 96f8036, 16 servers | 41.9, 40.6, 43.3 | 13.2, 12.5, 13.6 | | 7.9, 8.0, 8.9 |

The ratios are lower than at 72021a6b, most of all the analog one, but so are those of 96f8036. Against that release the analog cost is 0.73 to 0.79, and was 0.79 and 0.82 in the valid runs.
[The gain of 0.3 µs](flat-profile.md) does not show at this precision.

On sockets the p99 at 400 rooms was 8.2 to 14.3 ms, and had been 6.6 to 7.3. A fourth run, under `perf`, reached 136 ms and sent fewer datagrams, as a server that groups frames does.
The two commits did not run in turn, so a regression is neither shown nor excluded. It is one more reason to keep the default of 375 rooms.

## Limits

- Above 540 rooms the timer is shorter than a turn, so it wakes the receive thread. That costs a fast server up to 1 µs, and ENet at its loads nothing.
- The switch needs three cores for each fully loaded server. With one, as on a machine of 12 cores, it saturates from about 450 rooms. Each run prints its utilization.
  Sixteen servers therefore run on loopback.
- Each server has one queue, and checksums are not offloaded. No real card was measured.
- Commit 012de3c cannot run here: its reports lack the latency of changed frames.
