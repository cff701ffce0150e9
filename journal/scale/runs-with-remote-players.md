# Runs with the players on other machines

The [region test](region-test.md) replaced this method. [Stalls at scale](stalls-at-scale.md) and [separate machines](separate-machines.md) analyze these runs.

These runs used builds up to [release 402d2b3](../../CHANGELOG.md#011).
All were on real processes, with one single-threaded server on each virtual machine (AMD EPYC), three zones and MTU 1,500. Each
was run once. The machines' network is a single-threaded user-space tunnel that takes more CPU than the server does, and
their speed varies by more than a factor of 2.

## 300 servers

At commit `b1af2ad`, on 620 machines of 3 cores. A plain UDP test ranked them beforehand: the best 300 were servers, the next
290 generated load, and 30 stayed idle. Rooms have four players, last 2 to 4 minutes and are a mix of Wi-Fi, cellular and
20% probe rooms. In each 50 s run, two servers crash silently and return with empty disks, two pause for 2 s, and 25% of the
players drop for 18 s.

| Live rooms | 15,002 | 22,491 | 29,893 |
|---|---|---|---|
| Frames delivered a second | 3.6 million | 5.4 million | 7.2 million |
| Rooms created a second in the ramp-up, all admitted | 890 | 950 | 970 |
| Frame receipts checked | 474 million | 781 million | 1,132 million |
| Safety violations, matches lost | 0, 0 | 0, 0 | 0, 0 |
| Stall of the rooms that a fault hit, worst fault's p50 / p99 | 81 / 107 ms | 115 / 231 ms | 135 / 525 ms |
| Longest stall of any probe room during a fault | 111 ms | 231 ms | **525 ms** |
| Longest stall of any probe room in the 50 s | 191 ms | 286 ms | 525 ms |
| Probe latency p50 / p99 | 36 / 73 ms | 48 / 111 ms | 68 / 151 ms |
| Median server machine: cores used by the server, by the tunnel | 0.28, 0.47 | 0.32, 0.50 | 0.36, 0.54 |
| Round trip of plain UDP from the median server machine; longest from any | 3 ms; 218 ms | 6 ms; 881 ms | 11 ms; 1,284 ms |
| Busiest server's received packets over the mean | 1.09 | 1.20 | 1.22 |
| Gates | held | held | **stall gate missed** |

The tunnels limit the load, not the servers. 150,000 rooms have not run on real machines. The load generator's ticks were
3 to 13 ms late at p99, so the latencies are upper bounds.

At that commit the probe rooms were on only 58 of the 290 load generator machines. Safety was checked on all of them. During the faults,
plain UDP from the other 232 took at most 149 ms at 15,002 rooms. At 22,491 it took up to 587 ms from one of them, where a
probe room might have missed the gate.

## Other sizes

With release 0.1.0, and the same kinds of rooms and faults.

| | 51 machines | 1,000 machines |
|---|---|---|
| Servers + load generators | 30 + 21, 4 cores each | 600 + 400, 1 core each |
| Live rooms | 3,002 | 3,001 |
| Other conditions | 5 ms, 2 ms jitter and 0.1% loss between zones; one zone cut off for 4 s | 10 servers at once in each fault |
| Frame receipts checked | 158 million | 132 million |
| Safety violations, matches lost | 0, 0 | 0, 0 |
| Stall of the rooms that a fault hit, worst fault's p50 / p99 | 103 / 185 ms | 90 / 151 ms |
| Longest stall of any probe room during a fault | 196 ms | 151 ms |
| Probe latency p50 / p99 | 46 / 80 ms | 43 / 86 ms |
| Busiest server's received packets over the mean | 1.03 | 1.32 |
| Gates | held | held |

## Random faults

Six servers of 4 cores and six load generator machines, 622 live rooms with the networks and behaviors of `scenarios/phones.toml`, and
30% of the creation requests sent twice. In 30 minutes there were 112 faults, drawn at random. The servers ran commit `06e1352`, and
restarted into `f4ad511` in the last 10 minutes.

| Fault | Count |
|---|---|
| Power loss that drops unsynced writes: one server, one zone, all servers | 16, 19, 8 |
| Restarts after those with an empty disk, with an old disk | 22, 33 |
| SIGKILL of two zones | 10 |
| Partitions of servers or zones, one-way and partial ones included | 27 |
| Pauses; lossy links; slow disks | 5; 9; 18 |

| Result | |
|---|---|
| Safety violations, stuck rooms, second rooms | 0 in 505 million frame receipts |
| Matches that completed | 12,800 of 12,800 |
| Longest stall in the 58 power losses, partitions and pauses of one server or one zone | 183 ms |
| Time to resume after a partition without a majority | At most 0.92 s |
| Time to resume after a power loss of all servers, from the last start | 1.3 to 2.0 s; the goal of 1 s is missed |
