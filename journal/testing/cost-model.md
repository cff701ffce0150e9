# What work costs in the simulator

**Problem.** The simulator charged for datagrams, but not for rooms, wake-ups or links. Its servers used 32 to 65% of the CPU time of real ones, and no link was ever full. So it could show neither
[the collapse of twelve machines](../scale/overload-cascade.md) nor what a failover costs the servers that take over.

**Method.** Three or five one-thread servers of `96f8036` on loopback, with clean players at a round trip of 20 ms. The CPU time of the event loops alone was read from `/proc` for 3 s, in one run each.
The host's other cores were saturated, which inflates all figures: 250 rooms took 54%, where [the benchmark](../../docs/internals/performance.md#rooms-per-core) on an idle host gives about 42%. The model aims at the idle host, so
its target is 0.77 times the measurement.

| Rooms a server | Window | Real, % of a core | Target | Old model | New model |
|---|---|---|---|---|---|
| 50 | 30 | 20.1 | 15.5 | 6.4 | 15 |
| 250 | 30 | 54.3 | 42 | 27.4 | Not run |
| 50 | 10 | 21.8 | 16.8 | 8.1 | Not run |
| 200 | 10 | 54.5 | 42 | 29.4 | 44 |
| 250, in pairs | 30 | 46.0 | 35.4 | 19.2 | Not run |
| 100, on five servers | 30 | 29.0 | 22.3 | 11.7 | 20 |

The differences to the old model fit 37 µs a turn and 7.3 µs a room-frame. The second is the user-space time of the real profiles, and is divided as there: 0.6 µs to open an input, 0.6 µs for each visit of a room,
and 50 ns for each byte of appends and acknowledgements. The cost of an election was not measured by itself: it follows from its bytes and visits.

**Wrong guess:** that the missing cost was in the rooms. Below 150 rooms a thread, most of it is the wake-ups.

**What follows.** At a window of 10, one core carries about 450 rooms, and the default capacity admits 250. `noisy-machines.toml` had 500 on one, which no real server can run.

The WAL's sync interval is now modelled too. By itself it changed no test.

## Changed tests

| Test | Change | Reason |
|---|---|---|
| `overloaded_servers_combine_frames_and_miss_no_input` | The quota is 25% in place of 17% | A room-frame costs 1.5 times as much, so the overload is the same |
| The seeds' `cpu_throttle` | 1 to 10% of a core in place of 0.2 to 2% | A lightly loaded server costs about five times as much |
