# Baseline

`012de3c` is the first commit at which a match survives its server's death on real processes: the example scenario
passes every gate, a leader stopped for 2 s confirms nothing new on waking, and rooms pause without a majority and
resume unchanged. Later versions are measured against it.

All figures are measured on real processes, with `framelog run scenarios/example.toml` (3 servers of 1 core, 150 rooms,
`fdatasync` on, 1 ms between zones) on 6 cores of a 32-core AMD EPYC VM. The other cores were saturated by compilers,
which shows in the tails. Run 1 used the parent commit's binary, which has the same server and client.

| Figure | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Longest stall, silent power loss of the busiest server | 78.5 ms | 72.7 ms | 68.9 ms |
| Longest stall, 2 s pause of its successor | 83.9 ms | 78.3 ms | 86.9 ms |
| Frozen frames and missed inputs of probe players in both failovers | 0 | 0 | 0 |
| Probe latency p50 / p99, at 20 ms RTT | 28.7 / 33.0 ms | 29.4 / 37.6 ms | 29.2 / 35.1 ms |
| Rooms per core, at 53 rooms a server | 132 | 137 | 129 |
| Safety violations | 0 | 0 | 0 |

Rooms per core depends on the load, because each turn of the event loop has a fixed cost. One run each on the same
machine, without faults, gave 235 at 200 rooms a server, and 362 with the servers saturated at 360 rooms each. The load
generator was late in both, so they are void as latency measurements and only bound the CPU cost.

The one missed target is probe p99 of at most 30 ms.

The first run on real processes passed without a fix. The same node, client and checker code had run in the simulator
for a few minutes before, so only the drivers were new.
