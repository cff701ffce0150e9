# What the fixes since c8de75d cost

Each bug's file has its own cost in availability. This one has the cost of all of them in speed, measured on real processes.

## At 500 rooms a server

`framelog run` with `scenarios/reconnect-storm.toml`, 20 load generator cores, the gates of `leader-deaths.toml`, and two more faults of the busiest server: a power loss at 2 s, and a pause of 2 s at 35 s.
Each commit ran three times, alternately, on an otherwise idle virtual machine with 32 AMD EPYC cores. All six runs were valid and held every gate. The table has medians and ranges.

| | c8de75d | a41b837 |
|---|---|---|
| Rooms per core | 470 (466–473) | 452 (449–477) |
| Downlink bytes per player and second | 2,558 (2,557–2,564) | 2,733 (2,730–2,735) |
| Uplink bytes per player and second | 3,610 (3,609–3,610) | 3,665 (3,665–3,669) |
| Server memory, MiB | 138 (135–141) | 141 (140–141) |
| Power loss: stall p99, ms | 84 (74–84) | 79 (77–85) |
| Power loss: longest stall, ms | 201 (198–224) | 222 (203–224) |
| Pause: stall p99, ms | 79 (76–79) | 78 (76–80) |
| Pause: longest stall, ms | 197 (194–205) | 199 (196–200) |
| Catch-up p99 after the storm, ms | 203 (202–204) | 202 (202–206) |

Only the traffic differs beyond the ranges: 7% down, which matches the [receipts](receipts.md), and 1.5% up.

The same with later fixes; again all six runs held every gate:

| | c8de75d | 7b24da7 |
|---|---|---|
| Rooms per core | 460 (436–486) | 440 (430–457) |
| Downlink bytes per player and second | 2,559 (2,557–2,560) | 2,733 (2,730–2,736) |
| Uplink bytes per player and second | 3,613 (3,608–3,613) | 3,695 (3,695–3,697) |
| Server memory, MiB | 136 (134–138) | 142 (139–144) |
| Power loss: stall p99, ms | 77 (76–239) | 84 (80–237) |
| Power loss: longest stall, ms | 203 (202–239) | 221 (207–237) |
| Pause: stall p99, ms | 80 (76–81) | 83 (79–86) |
| Pause: longest stall, ms | 202 (201–219) | 201 (198–203) |
| Catch-up p99 after the storm, ms | 201 (198–205) | 206 (201–210) |

The uplink is now 2.3% larger. Rooms per core were lower in each pair, by 1 to 6%.

With still later fixes, c8de75d against 506e2db, every gate held. Rooms per core were 481 (465–485) and 414 (379–437); the worst run had a noisy host.
The downlink was 2,557 and 2,734 bytes per player and second, the uplink 3,611 and 3,697, and the longest failover stall 233 and 223 ms.

With the last fixes; all six runs were valid and held every gate, and no probe's frame froze:

| | c8de75d | 6a9f2cf |
|---|---|---|
| Rooms per core | 493 (484–496) | 434 (428–434) |
| Downlink bytes per player and second | 2,558 (2,556–2,559) | 2,733 (2,732–2,737) |
| Uplink bytes per player and second | 3,609 (3,608–3,609) | 3,693 (3,693–3,695) |
| Server memory, MiB | 137 (137–143) | 148 (144–149) |
| Power loss: stall p99, ms | 76 (73–77) | 76 (74–235) |
| Power loss: longest stall, ms | 220 (198–221) | 225 (199–235) |
| Power loss: longest recovery, ms | 79 (78–82) | 80 (80–456) |
| Pause: stall p99, ms | 76 (74–77) | 84 (82–84) |
| Pause: longest stall, ms | 199 (197–219) | 198 (197–203) |
| Catch-up p99 after the storm, ms | 203 (203–203) | 205 (204–210) |

A core carries 12% fewer rooms, and the ranges do not overlap. Memory is 8% higher, and a pause stalls 8 ms longer at p99. No profile was taken, so it is not known which fixes cost the CPU time.
The run with a stall p99 of 235 ms also had the recovery of 456 ms. Its cause was not examined; c8de75d had a p99 of 239 ms in the second table.

## Earlier, with fewer of the fixes

**Method.** `framelog run` with the demo's scenario, changed to 6 s of warm-up, 15 s of measurement, matches of 22 s and the power loss at 9 s. Three servers and the load generator shared
one virtual machine with 32 AMD EPYC cores. The two commits ran alternately. The table has medians and ranges.

| 450 rooms, four runs each | c8de75d | 1d06cc1 |
|---|---|---|
| Rooms per core | 423 (368–451) | 406 (354–450) |
| Longest stall on clean links, ms | 78 (74–78) | 97 (75–154) |
| Server memory, MiB | 41.0 (40.9–42.1) | 42.7 (42.1–43.2) |
| Uplink bytes per player and second | 4,070 (4,062–4,112) | 4,074 (4,014–4,120) |
| Whole run, s | 24.8 (24.7–24.9) | 27.0 (26.9–27.0) |

| 900 rooms, three runs each | c8de75d | 88c1113 |
|---|---|---|
| Rooms per core | 502 (463–536) | 455 (420–498) |
| Longest stall on clean links, ms | 94 (87–134) | 118 (103–119) |

Every match completed, and every gate held.

**Reading.** The 2 s are the wait of a new cluster's seeds. The other figures are noisy: the host had other tenants, and the tool marked 11 of the 14 runs as void speed measurements, because
its load generator ran late. The ranges of rooms per core overlap, so a loss of up to a tenth is neither shown nor excluded. The longest stall was higher in most pairs, and its cause is not known.
The figures in `docs/internals/performance.md` have not been measured again.
