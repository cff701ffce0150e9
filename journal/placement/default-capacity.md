# The default capacity after the loss of a zone

**Problem.** The default was at most 450 rooms a thread, which saturated a core. Admission stops at two thirds of
it, so every steady run looked safe. But the survivors of a lost zone carry all of it.

**Method.** Real processes in three zones, each pinned to one core, are offered more rooms than they admit; one zone
loses power. Three runs of 12 s at each capacity. Probe players have a round trip of 20 ms. One core for the whole process
is harsher than a thread with spare cores beside it, where the WAL writer runs elsewhere.

## Before the frame path's redesign

Three servers, on a machine that was busy on its other cores. No run lost a match, and the default became 340.

| Capacity | Rooms admitted | Probe p50, ms | Probe p99, ms | Longest stall, ms | Runs in which a loop was over 90% busy |
|---|---|---|---|---|---|
| 450 | 907–939 | 40–67 | 73–91 | 86–127 | 3 |
| 380 | 809–812 | 40–49 | 66–75 | 90–116 | 3 |
| 337 | 725 | 28–30 | 45–61 | 84–97 | 0 |

## After it

At `e7d7ba1`, on an idle 32-core machine: `scenarios/zone-loss.toml` with 0.8 × servers × capacity rooms, half of them probes, and 20 cores for the
load generator. The p99 is over frames with a roommate's change, because others are [deferred](../performance/deferred-frames.md).

| Servers | Capacity | Rooms admitted | Probe p50, ms | Probe change p99, ms | Longest probe stall, ms | Servers that logged overload, by run |
|---|---|---|---|---|---|---|
| 3 | 450 | 945 | 29–30 | 32 | 83–87 | 0, 0, 0 |
| 3 | 550 | 1,155–1,156 | 31–33 | 41–48 | 104–122 | 0, 1, 0 |
| 3 | 650 | 1,316–1,317 | 41–44 | 61–76 | 125–146 | 2, 2, 2 |
| 6 | 340 | 1,432–1,434 | 29–30 | 32–34 | 79–84 | 0, 0, 0 |
| 6 | 420 | 1,765–1,766 | 30 | 33–39 | 87–102 | 0, 1, 0 |
| 6 | 500 | 2,082–2,107 | 32–38 | 37–50 | 104–110 | 2, 4, 4 |

No run had a violation, and no probe froze or missed an input, so the load at which matches suffer lies above these. Every run misses
the gate `live_room_share_min`, because the method offers rooms that must be refused.

**Choice.** At most 375 a thread: three quarters of the 500 that overload six servers in every run. The limit by cores, 500 on three
quarters of them, gives the same. Three servers alone would have suggested about 490. They are the mild case: their survivors already hold
every room, while those of six also take over the lost zone's follower replicas. Larger clusters pay
[more for each room](../performance/cost-targets.md), and one machine cannot generate their load at this capacity.

| Not chosen | Why |
|---|---|
| Admit by the loop's measured utilization, with the zone reserve | A server used 0.35 cores at 80 rooms, because turns batch more as load grows. It would refuse far too early. |
| A calibration at start | It would measure user space, and about 70% of the cost is the kernel's. |

On a core that is much slower than this machine's, the default is still too high for a zone loss. There only the 90% rule
and the `FramelogEventLoopBusy` alert protect it.

## Polled AF_XDP

A room on sockets costs what it did, so 375 stays. On [polled AF_XDP](../performance/switched-rig.md) in native mode it costs half as much, and the default is at most 600, or 800 for each spare core.

A survivor of a lost zone leads its whole capacity and follows twice as many rooms, as each of the benchmark's three servers does. There a server of 700 rooms on AF_XDP used 0.62 to 0.68
of a core, and one of 400 on sockets 0.75. In proportion, 600 rooms take 0.53 to 0.58, and the sockets' 375 take 0.70. At 850 rooms two of three runs exceeded the latency limit.

**This is an extrapolation.** No zone loss was run on AF_XDP, because the runner has no such back end, so the load of the repair is assumed to scale with the rest.
Generic mode, sending only, and queues that no thread polls keep 375: they save a third or less.
