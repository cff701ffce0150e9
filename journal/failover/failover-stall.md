# The failover stall under load

**Problem.** A silent leader death stalled rooms for 67 to 87 ms at light load and for up to 258 ms at 500 rooms a server. The
targets are a p99 of 100 ms and a maximum of 150 ms. All figures are from real processes unless marked.

## The stages

Four servers of one core with 250 rooms each, which is the load per thread of `scenarios/leader-deaths.toml`, and eight load
generator cores, 0.5 to 1.1 ms late at p99. A temporary patch kept the times of each room's takeover in memory. The ranges
are over six successors in three faults.

| Stage | Time | Note |
|---|---|---|
| From the last frame to the death | 0 to 17 ms | The tick's phase; not measured |
| Detection | 50 ms | The timeout |
| Election of 140 to 190 rooms | 6 to 13 ms | Two round trips and a sync. A successor wins all its rooms in one turn |
| First new frame proposed, earliest room | 1 ms | Players at 20 ms RTT have already sent their inputs to the successor |
| Its commit | 10 to 25 ms | A sync takes 0.5 ms on average and a round trip 1 ms, so this is queueing in two busy threads |
| Stall of probe rooms | p50 82 to 94 ms, p99 91 to 104 ms | Simulated, 6 servers at this load, with the shorter timeout below: 67 and 68 ms |

The median room on Wi-Fi and cellular links proposes 40 ms later than the earliest, because it waits for its slowest player's inputs.

**Wrong guesses:** that hundreds of elections at once, or the disk, made the stall. Together they are about a tenth of it.

## Changes

| Change | Gain by itself | Cost |
|---|---|---|
| Only a second false alarm within 10 s raises the timeout (`f90d788`) | Simulated: a failover 2 s after an 80 ms partition stalls 67 ms instead of 77 | One more false alarm before a flapping link is tolerated |
| A busy link's timeout omits the 10 ms heartbeat interval (`05244cf`, removed) | About 9 ms; the table below | A thread that stops for 40 to 50 ms loses its rooms |
| No leader notice to players who already send to the successor (a temporary patch) | None: the earliest commit came 15 to 28 ms after its proposal, against 10 to 33 ms | Three faults against six, on a noisy machine |

The setup above, three seeds of three faults, alternately:

| Timeout | p50 per fault | p99 per fault | Faults with p99 <= 100 ms | Freezes, misses | Other rooms' p99 rise | Unprovoked failovers |
|---|---|---|---|---|---|---|
| 50 ms | 84 to 97 ms | 90 to 107 ms | 4 of 9 | 0, 0 | 3 to 52 ms | 1 |
| 40 ms when busy | 74 to 88 ms | 81 to 99 ms | 9 of 9 | 0, 0 | 1.5 to 27 ms | 1 |

Every false alarm in these runs was a silence of over 50 ms, so the longer timeout would have had it too. The machine's other
cores were busy with builds.

## At full size

`scenarios/leader-deaths.toml` with seven faults, three seeds, alternately, on an otherwise idle 32-core AMD EPYC VM.

| Over 21 faults | `2fad00d` | `05244cf` |
|---|---|---|
| p50 per fault: median | 87 ms | 79 ms |
| p99 per fault: median, worst | 119, 166 ms | 104, 202 ms |
| Longest stall | 168 ms | 224 ms |
| Faults with missed probe inputs | 10 | 5 |
| Unprovoked failovers | 1 | 8 |
| Load generator late, p99 | 17 to 20 ms | 17 to 22 ms |

These runs are void as speed measurements: 3,000 rooms saturate 18 load generator cores, and probe latency is 120 to 134 ms at p99
outside faults. That delay is in every stall, freeze and bystander figure.

## Unprovoked failovers, and why the shorter timeout was removed

Runs of 270 s without faults, on 12 cores of a machine whose other cores and disk were busy with builds:

| Load | Timeout | Server-hours | Unprovoked failovers |
|---|---|---|---|
| 6 servers, 125 rooms each | 50 ms | 0.45 | 0 |
| 6 servers, 125 rooms each | 40 ms when busy | 0.45 | 0 |
| 4 servers, 240 rooms each | 40 ms when busy | 0.3 | 5. The logs show two episodes: silences of 47 to 49 ms, and of 58 to 156 ms |

One of those episodes needed the shorter timeout, and at full size the count rose from 1 to 8. A thread stalls for 40 to 50 ms
far more often than a server dies, and each false failover costs more than the 9 ms that a real one gains. The shorter timeout
also did not bring the full-size p99 under 100 ms. So the timeout is 50 ms again. The next section has the rate on an idle machine.

## After the overload fixes

The full scenario then failed its gate twice, which led to overload-cliff.md, catch-up-flood.md and the pinned shards of
load-generator.md. Those entries have each change's own gain. Together, in three alternating runs of 21 faults:

| Over 63 faults | `2fad00d` | `147baf5` |
|---|---|---|
| Longest stall of each run | 203, 193, 214 ms | 109, 111, 101 ms |
| Faults with p99 <= 100 ms | 11 | 56 |
| Faults without a frozen probe frame | 0 | 54 |
| Faults without a missed probe input | 38 | 62 |
| Probe latency p50, p99 | 36–40, 113–129 ms | 27, 47–50 ms |
| Load generator late, p99 | 16 to 20 ms | 0.3 ms |
| Unprovoked failovers of each run | 4, 4, 4 | 5, 1, 4 |
| Second death: longest stall of each run | 118, 126, 126 ms | 122, 137, 110 ms |

Much of this is the load generator's gain, and the first column is void as a speed measurement. The unprovoked failovers did not
improve. The checker counts any change of leader after a gap of 45 ms, from 7 s after a death, so I guessed at rebalancing.
That was wrong or incomplete: six runs without any fault, 1.7 server-hours, counted nine while the servers' counters of suspicions and of
rebalancing transfers stayed at 0. Two candidates remain unchecked: players on bad links who fall back to a follower's relay, and the
transfer to that follower, which no counter includes.

## The results against their goals

These figures predate [release 402d2b3](../../CHANGELOG.md#011), and so the current [failover timers](../../docs/internals/architecture.md#failover).
Real processes on an otherwise idle 32-core AMD EPYC VM, at commit `147baf5`. Six servers of 2 cores lead about 490 rooms each, and
the load generator's ticks were 0.3 to 0.4 ms late at p99. The figures are those of probe players at 20 ms RTT.

In `scenarios/leader-deaths.toml` the busiest server loses power and its disk every 10 s. Three runs of 21 faults:

| | Measured | Goal |
|---|---|---|
| Safety violations | 0 | 0 |
| Longest stall | 111 ms | 150 ms; the gate is 300 ms |
| Median stall of a fault | 74 to 85 ms | |
| p99 stall of a fault | 86 to 109 ms | 100 ms, missed in 7 of 63 faults |
| Frozen frames in a fault | 0 in 54 faults, and at most 717 | 0, missed in 9 |
| Missed inputs in a fault | 0 in 62 faults, and once 20 | 0, missed in 1 |
| Rise of the other rooms' p99 latency | Median 7 ms, at most 28 ms | 2 ms, missed in 54 |

In three runs of `scenarios/second-death.toml`, the longest stall was 86 to 106 ms at the first death, and 110 to 137 ms at its
successor's death 30 s later. No probe player froze or missed an input.

Without faults, in six runs of 170 s at that load (1.7 server-hours, at `3ac43ab`), no server suspected another.

The servers run at about 80% of their cores here, so the rooms that they take over queue. They refuse 3% of the creation requests in
the first scenario, and 3 to 11% in the second. On a slower VM, which carried only 2,400 to 2,600 of the 3,000 rooms and ran the load
generator 15 ms late, the longest stalls of the two scenarios were 144 and 164 ms. [The journal](failover-stall.md) has the stages.

## What is left

- Other rooms' p99 rises by 0.1 ms in simulation and by 7 ms at the median on real processes. Each of five survivors gains a fifth
  more rooms at about 80% utilization, and copies logs to the restarted server. One thread's p99 rises from 9 to about 20 ms above the
  round trip between 300 and 350 rooms without any fault, so the rise is that of the load. Only spare cores or more servers remove it.
- The commit is the largest stage that depends on load. A vote request without the poll before it would save a round trip,
  and was not tried.
