# What the fixes since c8de75d cost

Each bug's file has its own cost in availability. This one has the cost of all of them in speed, measured on real processes.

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
