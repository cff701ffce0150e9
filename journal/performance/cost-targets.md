# The cost targets

**Problem.** A match was to cost half the CPU and half the bytes. With the defaults, rooms per core rose from 0.72 to 0.99 times ENet's,
mostly through [deferred frames](deferred-frames.md): without them the ratio is 0.80. **Every CPU target is missed.**

**Method.** Unless stated: real processes at `fdee6d5` on an idle 32-core VM, five runs of 6 s, alternating with 402d2b3, as median and range.
A target needs four valid runs. [Performance](../../docs/internals/performance.md#rooms-per-core) has the commands, and its version at `c8de75d` the invalid runs. The
baseline commit was not run, nor AF_XDP with analog inputs.

| Target | Measured | Verdict | What stops it |
|---|---|---|---|
| User space ≤ 4 µs a room-frame | 7.8 (6.9–8.3); analog 8.7; pairs 4.8 | Missed | [Seven cold visits](frame-path.md#on-real-servers) to a room for each frame |
| A datagram every frame ≥ 1.0× ENet | 0.80 (0.76–0.85) | Missed | ENet's whole cost is 28 µs, and framelog's is 26 µs before its 8 in user space |
| Defaults ≥ 1.3× | 0.99 (0.96–1.14); analog 0.76, valid twice | Missed | The kernel's 19 µs, [mostly per datagram](socket-path.md), leave 2 of the allowed 21 |
| AF_XDP ≥ 2× | 1.54 (1.47–1.60) | Missed | 17 of its 25 µs are still the kernel's on veth, which copies every packet |
| Pairs ≥ 2× | 1.46 (1.38–1.54); analog 1.33 | Missed | The kernel's 14 µs are the whole allowance |
| Four threads carry ≥ 3.5× one | 3.1× the load, valid twice; 3.45 (3.2–3.7) by CPU time | Missed | The latency limit. A thread has 8 peers, and sends 2.7 times the peer datagrams |
| 15 peers carry ≥ 0.9× two | 0.84 (0.76–0.86) by CPU time at 180 rooms, with 12 peers on average | Missed | 0.38 peer datagrams a room-frame against 0.14, and 2 µs more in user space |
| ≤ 2.7 KB/s down | 3.10, [simulated earlier](fewer-bytes.md) | Missed | Headers and tags are half. Deferring two frames exceeds the latency limit |
| ≤ 4.0 KB/s up | 3.985, the same runs | Met, without margin | |
| ≤ 65 bytes between servers | 55, [simulated earlier](append-batches.md) at 500 rooms, with headers. Real payloads: 35; analog 64; 16 servers at 180 rooms 57 | Met with the defaults | |
| ≤ 100 MiB for 500 matches | A peak of 224 MiB, in one overloaded run (below) | Missed | [The logs alone](match-memory.md) take 100 MiB |
| Load generator ≤ 9 µs | 14.6 (13.2–15.2) | Missed | [A loopback send](../testing/load-generator.md) takes half of the allowance |
| Simulator five times as fast | Not measured on 32 idle cores | Unknown | [6% of its work is serial](../testing/simulator.md#50-servers-and-5000-rooms-on-32-cores) |
| A higher default capacity | [375, from 340](../placement/default-capacity.md) | Done | Six servers are overloaded at 500 after a zone loss |

The memory run was `bench/scenario.toml` with 1,500 rooms for 230 s, with three servers of two threads and the load generator on ten shared cores
of a busy machine. That was too few: ticks were 70 ms late at p99, 10% of frames froze, and a stall of 444 ms failed the 300 ms gate, with no safety
violation. Its peak includes ending all matches at once, so it does not compare with the release's steady 229 MiB. The steady figure is still unmeasured.

**Wrong guess.** Single earlier runs were valid with analog inputs at 400 rooms, at 0.90 times ENet, and with four threads at 350. Each held in only
two of five runs, and no lower load was measured. ENet at 450 is near its own limit too, with three invalid runs of ten.

Four runs at `30b67a6` gave the bare echo 614–740 rooms per core, and renet with netcode 171–188, or 255–286 without its separate acknowledgement datagrams.

The [faults at 500 rooms a server](../../docs/internals/performance.md#faults-at-500-rooms-a-server) in that version were measured at `e7d7ba1`. They miss the goals of 70 ms for the probes' stall p99,
and of 2 ms for the p99 increase of roommates and bystanders.

## Other paths in the release

This section was measured on builds up to [release 402d2b3](../../CHANGELOG.md#011).

`bench/run paths --duration-s 230`: 500 three-minute matches a server on two threads, one run.

| Path | Result |
|---|---|
| Latency over the whole run | p99 8.3 ms above the round trip, and no missed input |
| Resident memory of a server | 229 MiB |
| Room creation, at 30 a second per server | p50 9.1 ms, p99 13 ms |
| Join, at 20 ms RTT | p99 50 ms |

These were measured on a busy machine:

| Case | Result |
|---|---|
| The client, per frame, without the game and system calls; three runs of `bench/run paths --rooms 100 --threads 1 --duration-s 25` | With cold caches, as in a game: mean 24–25 µs, p99 31–63 µs. The goal of 20 µs is [missed](client-cost.md). Warm: mean 3.3 µs. |
| Resuming after a power loss of all servers; ten faults of `scenarios/total-power-loss.toml` | p99 0.76–0.98 s, and the slowest room 0.84–1.17 s. The goal of 1 s is [missed](../recovery/resuming-after-a-power-loss.md) in five faults. |
| WAL replay in those faults | 40–68 MB in 130–240 ms |
| Larger inputs than 8 bytes, at 150 rooms a server; two runs | 80 bytes take 6–7% more CPU time, and 128 bytes 8–12% more |
| Matches of 30 minutes, 62 rooms; one run | A server grows from 14 to 42 MiB, with a peak of 70 MiB |
| 500 three-minute matches a server for 75 minutes; one run of `bench/run paths --duration-s 4500` | 227 MiB at first, 245 MiB at minute 30 and at most 255 MiB until minute 74. Ending all matches at once took 330 MiB. |
| 72 minutes of 6-second matches, 17 a second on three servers; one run | A server grows from 39 to 85 MiB, and stays at 85–87 MiB from minute 58 on |
