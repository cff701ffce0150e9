# A region test with players on their server's machine

**Problem.** The virtual machines' network carries about 75 rooms a machine (`stalls-at-scale.md`), and nine tenths of a server's datagrams
are its players'. With those on the same machine, a script and a patched release 402d2b3 reached 74,865 rooms on 250 machines of 8 cores, without a
violation. The rooms that were hit stalled 95 ms at the median and 161 ms at p99. At 600 rooms a machine, 7 of the 8 cores were busy and 6% of the rooms were refused.

## Design

- **No coordinator.** Each machine derives rooms, fault targets and times from the scenario and the host list. That rules out the target
  `busiest`. Deriving the arrivals for 150,000 rooms takes a shard under 0.1 s of CPU time.
- **The timeline is the plan,** so each machine checks its rooms at once. One that injects its fault over 75 ms late fails the run.
- **Rooms are dealt by a golden-ratio sequence** over the machines' weights. Random draws would give a 75-room target ±9 rooms.
- **Probe rooms are 1%,** because their players cross the network. A target would then have none, so up to a third of its rooms are probes.
- **Files are gzipped JSON,** since histograms are mostly zeros: 14 to 19 KB with 263 rooms a machine in an overloaded run.

## What the first runs showed

Real processes on loopback addresses of one busy host.

**Wrong guess: local players do not use the network.** They keep links to the followers, and copy inputs to the successor. That was 6 datagrams
a second for each player without faults, and 28 in a run with faults and a generator that was 125 ms late, where clients hedge. A late generator so loads the network too.

**Wrong guess: a gap of 100 ms in a healthy room is the servers' doing.** The sequencer waits up to 200 ms for a late input. Without any fault:

| Counted as a stall | Measured time | Rooms with one |
|---|---|---|
| The gap less the player's own link outages, as in `stall_max_ms` | 10 s | 41 of 62 |
| The same with `max_wait_ms = 50`, to test the cause | 10 s | 0 of 62 |
| Less the outages of roommates who had a long gap too | 20 s | 5 of 98 |
| Less every roommate's uplink outages of 30 ms or more, chosen | 20 s | 0 of 99 |

The report states the rooms that only waited for a link separately: 78 of those 99.

**The probes find what is planted.** All processes of one machine were stopped three times for 150 ms. The report had three scheduling stalls
on one machine, and three unprovoked failovers, each at one of them, against none at the shifted times.

**They miss contention.** The kernel favors a thread that mostly sleeps. On an oversubscribed host, three servers called themselves overloaded, and none of that
run's 17 failovers met a probe's stall. The probes show a stopped CPU, the CPU shares a full one, and neither a delay in the network.

## Rehearsals on 12 machines of 8 cores

Real processes, one run each, with 603 to 612 rooms on each machine that no fault targets. Every run is void as a speed measurement,
because the generator was late.

| Commit | Measured s | Threads, shards | Median CPU | Late ticks p99, ms | Peer datagrams/s | Longest stall, ms | Violations |
|---|---|---|---|---|---|---|---|
| `503ba48` | 40 | 3, 3 | 72% | 27 | 246,000 | 2,119 | 0 |
| `aa96a6f` | 40 | 3, 5 | 67% | 13 | 133,000 | 243 | 0 |
| `aa96a6f` | 40 | 2, 4 | 67% | 23 | 96,000 | 231 | 0 |
| `4ed5dd2` | 120 | 3, 6 | 76% | 27 | 172,000 | 19,196 | 170 |
| `ab22865` | 120 | 3, 5 | 66% | 6 | 151,000 | 319 | 0 |
| `e7d7ba1` | 120 | 3, 5 | 70% | 22 | 156,000 | 430 | 0 |

**Wrong guess: that 40 s are a rehearsal.** Two short runs held, and the first full-length one [collapsed](overload-cascade.md).

The 250 machines were not started. Both later rehearsals exceed 300 ms, and twenty times as many machines would meet such an event more often.

## Single-core machines

Eighteen of them held every gate with 8 rooms each. With 16 rooms, the longest stall was 538 ms and the generator was 149 ms late.

**Wrong guess: that 18 machines rehearse 1,000.** They tested the load on a machine, and nothing of the membership. With 1,000 machines
[no room was admitted](forming-a-large-cluster.md), which cost 267 core-hours, 171 of them for the start. A simulated cold start of 1,000 servers on slow links
should have come first, and the run should have begun only once every server was ready, not at a fixed time.
