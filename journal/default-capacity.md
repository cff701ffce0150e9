# The default capacity after the loss of a zone

**Problem.** The default was at most 450 rooms a thread, which is what saturates a core. Admission stops at two thirds of
it, so every steady run looked safe. But the survivors of a lost zone carry all of it.

**Measured,** on real processes: three servers in three zones, each process pinned to one core, offered more rooms than
they admit; one zone loses power. Three runs of 12 s each, 450 and 337 alternately, on a machine that was busy on its
other cores. Probe players have a round trip of 20 ms.

| Capacity | Rooms admitted | Probe p50, ms | Probe p99, ms | Longest stall, ms | Runs in which a loop was over 90% busy |
|---|---|---|---|---|---|
| 450 | 907–939 | 40–67 | 73–91 | 86–127 | 3 |
| 380 | 809–812 | 40–49 | 66–75 | 90–116 | 3 |
| 337 | 725 | 28–30 | 45–61 | 84–97 | 0 |

No run lost a match. One core for the whole process is harsher than a thread with spare cores beside it, where the WAL's
8% runs elsewhere. Three servers are milder than six, whose survivors also take over the lost zone's follower replicas. A
run with six was void: the load generator had too few cores.

**Choice.** At most 340 a thread. The limit by cores, 450 on three quarters of them, already came to 337 a core.

| Not chosen | Why |
|---|---|
| Admit by the loop's measured utilization, with the zone reserve | A server uses 0.35 cores at 80 rooms, because turns batch more as load grows. It would refuse far too early. |
| A calibration at start | It would measure user space, and 69% of the cost is the kernel's. |

On a core that is much slower than this machine's, the default is still too high for a zone loss. There only the 90% rule
and the `FramelogEventLoopBusy` alert protect it.
