# What the fixes since c8de75d cost

Each bug's file has its own cost. This one has the cost of all of them in speed, measured on real processes, and the largest [costs in availability](#availability).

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

Only the traffic differs beyond the ranges: 7% down, which matches the [receipts](../recovery/receipts.md), and 1.5% up.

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

## Without faults

[Performance](../../docs/internals/performance.md#rooms-per-core) has `bench/run` on both commits, three runs each. With the defaults, rooms per core fell from 588 (582–629) to 566 (566–575),
while ENet's fell from 619 to 592 in the same runs. User time for a room-frame rose from 8.2 to 9.3 µs, and its bytes to players from 98 to 108. Of framelog's 27 runs, 18 were valid, against 21 at c8de75d.
Why the loss is larger in the scenario with faults was not examined.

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

## Availability

The longer pauses and new refusals, as each bug's file or the changelog states them. They were not measured again for this table.

| When | Cost | Source |
|---|---|---|
| Two or three of a room's servers restart together, and a player is absent or the outage took over 18 s | The room pauses for its reconnect window, at most 21 s, and its API gives 503. With a silent seat a recovery can take about 26 s | [Short logs](../recovery/recovery-short-logs-end-together.md), [absent player](../recovery/recovery-absent-player-loses-frames.md) |
| Only two of a room's servers return, more than about 16 s after the pause | The room waits for the third | [Released result](../recovery/recovery-released-result-discarded.md) |
| Two servers restart, and all players have clients of c8de75d | The room waits for the third | [Clients without leases](../recovery/recovery-clients-without-leases.md) |
| Half of the servers do not return from a power loss | The others stay unready until they are restarted after 10 minutes, and their rooms stay paused unless all players are connected | [Readiness](../operations/readiness-by-timeout.md), [former members](../recovery/recovery-former-members-resume-alone.md) |
| A room's server is down, and no roommate acknowledges frames | A relaunched app or a backfilled player waits up to 20 s for new frames | [New session](../recovery/recovery-new-session-frames-discarded.md), [backfill](../recovery/record-backfilled-player-loses-confirmed-frames.md) |
| A room's server is down, and nobody acknowledges a closure | The kick gives 503 for up to 20 s | [Closures](../seats/closures-wait-with-a-server-down.md) |
| A leader dies with no player connected | An inspection gives 503 for up to 20 s | [Frame count](../registry/api-frame-count-falls-after-failover.md) |
| Two servers in different zones stay down after a power loss | Keys get 503 for 70 s, not 10 s | [Two failures](../registry/second-room-after-two-failures-and-an-empty-disk.md) |
| Servers of three zones fail together | Keys without two surviving owners get 503 until those ids run again, or for 5 h 25 min | [Long outages](../registry/keys-outlast-long-outages.md) |
| Most servers fail together, or two of three | Keys get 503 until those ids run again, without limit. Creation without a key stops after 30 minutes, or at once if one server is left | [Long partition](../registry/api-long-partition-splits-keys.md), [minority](../registry/fleet-minority-rooms-denied.md) |
| Two servers are lost | Listings give 503 for 6 h, not 5 h 25 min | [Long partition](../registry/api-long-partition-splits-keys.md) |
| A server starts | It is ready only after it has read its archive and the rooms have their copies: without limit if no node has capacity | [Archive](../results/archive-drain-counts-corrupt-copy.md), [repairs](../operations/ops-ready-before-removed-threads-are-replaced.md) |
| A scale-in without a `bootstrap-address` | The drain can take a room's reconnect window, at most 601 s | [Redirects](../operations/ops-redirects-end-before-long-window.md) |
| A new cluster starts | 2 s longer | [Seeds](../operations/ops-zone-restart-splits-cluster.md) |
| A client has a retired secret or another wire version | It fails after 60 s by default, not 3 s | [Forged notice](../seats/edge-forged-notice-ends-join.md) |

The [changelog](../../CHANGELOG.md#020) has what operators must do about them.

## Faults in release 0.2.0

Real processes on a 32-core EPYC, with [this scenario](../../docs/internals/performance.md#faults-at-500-rooms-a-server). 6a9f2cf is just before that release.
Each commit ran three times, alternately. All six runs were valid and held every gate, and no probe's frame froze. Cells have the median and range.

| | 6a9f2cf | c8de75d |
|---|---|---|
| Power loss: probes' stall p50, ms | 69 (68–70) | 68 (68–70) |
| Power loss: probes' stall p99, ms | 76 (74–235) | 76 (73–77) |
| Power loss: longest stall, ms | 225 (199–235) | 220 (198–221) |
| Power loss: longest time until latency is normal, ms | 80 (80–456) | 79 (78–82) |
| Pause: probes' stall p50, ms | 71 (70–71) | 68 (68–68) |
| Pause: probes' stall p99, ms | 84 (82–84) | 76 (74–77) |
| Pause: longest stall, ms | 198 (197–203) | 199 (197–219) |
| Storm: catch-up p99, ms | 205 (204–210) | 203 (203–203) |
| Storm: longest stall of a bystander, ms | 43 (41–45) | 40 (39–41) |
| Storm: longest stall of a roommate, ms | 51 (50–51) | 51 (51–51) |
| Storm: roommates' p99 increase, ms | 3.1 (2.8–3.3) | 3.1 (2.6–3.1) |
| Storm: bystanders' p99 increase, ms | 1.0 (1.0–1.3) | 0.8 (0.8–1.0) |
| Rooms per core | 434 (428–434) | 493 (484–496) |
| Downlink bytes per player and second | 2,733 (2,732–2,737) | 2,558 (2,556–2,559) |
| Uplink bytes per player and second | 3,693 (3,693–3,695) | 3,609 (3,608–3,609) |
| Server memory, MiB | 148 (144–149) | 137 (137–143) |

Here a core carries 12% fewer rooms than at c8de75d.

Failovers on Wi-Fi and cellular links at a window of 8 were last measured at e7d7ba1, before release c8de75d. Their longest stall was 191 to 222 ms, in runs with a late load generator.

At 6a9f2cf on loopback, the defaults carried 0.96 times ENet's rooms: `every-frame` 0.74, `pairs` 1.35, and `pairs+analog` 1.33 times.
