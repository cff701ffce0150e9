# Fewer copysets save datagrams, and no CPU time that we could measure

**Problem.** In the benchmark a room cost 1.17 times as much among 16 servers of one thread as among three, and the aim is 1.1. Such a server has six copysets, and so 12 to 15 peers.
Each link costs about 400 datagrams a second, however few rooms it carries. The threads of a larger server [already have three](../scale/small-batches.md).

**Decision: nothing changes.** Commit `4e784c71` gives every node three copysets from seven servers on, and the next one reverts it.

## What it gains

Real processes, in the order of the columns and three times over. Each cell has the server's µs for a room-frame in the three runs, and its peer datagrams for one. All ran `framelog region` without faults,
at the frame path of `f22e0705`, with the count taken from the environment. The groups of three ran at the same time on the same CPUs, so the load was equal.

| Rig | Groups of three servers | One cluster, six copysets | Three | Two |
|---|---|---|---|---|
| Twelve machines of 8 cores in three zones, 250 rooms on one thread, mixed links, 8 s | 41.7, 40.7, 41.5; 0.13 | 42.6, 42.9, 43.8; 0.30 | 42.9, 43.0, 43.9; 0.27 | 43.7, 43.4, 41.4; 0.21 |
| 16 servers in 16 zones on twelve CPUs of a busy host, loopback and `tmpfs`, 100 rooms on one thread, clean links, 5 s | 47.8, 46.7, 43.9; 0.20 | 49.9, 44.0, 45.8; 0.60 | 48.1, 43.2, 47.4; 0.36 | |

The fleet's cost over that of three servers is 1.02 to 1.06 on the machines, and 0.94 to 1.04 on loopback. With three copysets it is 1.03 to 1.06, and 0.93 to 1.08.
**Neither rig reproduces the 1.17,** so these runs do not show that it is gone. They differ from the benchmark in their noise, their larger cost of a room, and a tunnel that does part of a datagram's work outside the server.

With the faults of `region.toml` on twelve machines of two threads, one run each, two copysets instead of three sent 93,000 peer datagrams a second instead of 109,000. A core carried 411 rooms instead of 430.

## What it costs

Simulated: `scenarios/region.toml` with 18 servers of one thread and 3,600 rooms, one run each.

| | Six | Three |
|---|---|---|
| Peer datagrams a second; CPU by the cost model | 10,760; 40.9% | 7,660; 39.5% |
| Stall p99 of the crash, the pause and the lost zone, ms | 70, 88, 77 | 69, 93, 81 |
| Most rooms that one server led at the end; its peak utilization | 302; 64% | 321; 65% |
| Lost rooms | 0 | 0 |

Among 90 servers in the cluster's harness, a node has 6 to 10 peers instead of 10 to 16, and the busiest leader stays at 1.02 of the mean. By count, half as many sets of three failed servers
would lose rooms, and each twice as many.

**A node then sees too little of the cluster.** It releases the reserve once two of its peers in one zone are silent. With 20 servers in five zones, many nodes have only one peer in a zone, and after the loss of that zone 37 of
50 rooms were admitted instead of all. `a_lost_zone_releases_the_reserve_even_if_it_has_under_a_third_of_the_peers` failed for that. The threads of larger servers have as few peers today, and no test covers them.

**Wrong guess:** that 40% fewer datagrams would show in the CPU time. The cost model expects 3.4%, which is below both rigs' noise.

## What the real machines show instead

- **Fuller threads may matter more.** The same 612 rooms took 398 and 394 a core on two threads, and 343 and 328 on three, in [two pairs of runs](../scale/where-the-time-goes.md). The first run on three had a collapsed machine. Placement does not fill one thread before the next.
- **Faults add more links than copysets do.** A server of two threads began with 14 peers and ended with 20 to 30, because repairs and moves leave the copysets.
