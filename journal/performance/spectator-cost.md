# Measuring what 500 spectators cost the players

## Problem

The target is that 500 spectators change a room's p99 by under 2 ms. The simulator showed no change, but real runs of
`scenarios/spectators.toml` varied by 7 ms with or without spectators, so they showed nothing.

## Methods

Real processes: three one-core servers, one room of four players at 20 ms RTT, alternating runs without and with
spectators. Other programs used the machine's remaining cores and its disk.

| Method | Players' p99 without, ms | With 500, ms | Increase, ms |
|---|---|---|---|
| The scenario, 10 s, WALs on disk | 28.9, 22.0, 22.1 | 22.9, 34.3, 24.1 | -6.0, 12.3, 1.9 |
| The scenario, 10 s, WALs on tmpfs | 21.5, 21.5, 21.2 | 22.8, 22.7, 23.2 | 1.3, 1.2, 1.9 |
| Spectators in another process, 10 s, tmpfs | 21.9, 21.2, 22.5 | 21.4, 23.4, 22.5 | -0.5, 2.2, 0.0 |
| Spectators in another process, 10 s, disk | 24.4, 23.7, 23.4 | 24.1, 23.9, 25.9 | -0.4, 0.3, 2.4 |
| **Spectators in another process, 20 s, disk, 45 minutes later** | 22.8, 22.3, 22.1 | 23.0, 22.4, 22.3 | 0.3, 0.1, 0.1 |

I first took the steady 1.2 to 1.9 ms of the second row for the servers' cost. It is the harness: all clients of a room
share one load generator thread, whose tick lateness at p99 rose from 0.3 ms to between 1.4 and 1.9 ms. For the last three
rows, `framelog run --api` played the scenario with `spectators_per_room = 0`, and the gateway crate's example
`browser_load udp` watched that room with 500 sessions on other cores. The lateness then stayed at 0.3 to 0.7 ms.

A 10 s run has 600 frames, so one stall of 100 ms decides its p99. The last row has longer runs, and servers that no
longer use huge pages, whose faults stall a thread for several milliseconds. I did not separate these two changes from
a change in the machine's other load. In those runs the leader sent about 4,700 more datagrams than without
spectators, and the two followers about 262,000.
