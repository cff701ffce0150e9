# What fleet simulations found

All figures are simulated, one run each, since a run replays exactly. The scenario is `scenarios/rolling-restart.toml`:
six servers at 500 rooms each drain and restart with empty disks, 4 s apart.

| Version | Threads | Worst stall | Probe inputs missed | Most led rooms at the end |
|---|---|---|---|---|
| First | 1 | 525 ms | 9.0% | 1,453 |
| Fixes 1 to 4 | 1 | 117 ms | 0.006% | 688 |
| Fixes 1 to 4 | 2 | 69 ms | 0 | 1,043 |
| Fix 5 too, with a faster socket path | 2 | 39 ms | 0 | 644 |

A run takes ten CPU minutes, so I did not separate the fixes at this size. The first two have figures from 36 rooms.

1. **Clients kept a dead channel to a restarted replica** for a keepalive interval and a timeout, 3.6 s. A server now
   answers an unknown connection id with a five-byte notice, and a client probes all replicas when their list changes.
   I expected this to explain a stall of 145 ms. It left 121 ms.
2. **A new replica had no schedule** until the leader's next report, up to 1 s later, and rebased if it took over before.
   The leader now reports after each membership change. With that, no stall exceeded 50 ms.
3. **A drain counted an ending match as progress.** With three servers no replica can move, and at 500 rooms several
   matches end each second, so the drain would have waited for SIGKILL. Only a move counts now.
4. **Leadership did not return** to a restarted server (`copysets.md`).
5. **Replicas did not return either,** so leadership had nowhere to go. With two servers per zone, the one restarted
   first ended up with the whole zone's replicas. A well-loaded leader now moves replicas to a nearly empty peer.

## Zone loss

Admission released its reserve only when gossip declared the zone down, about 4 s late, and refused 1.5% of a run's
rooms (12 servers). It now also reacts to the failure detector: 2,483 of 2,483 admitted (9 servers).

With 12 servers and 32 s, a few rooms were still refused: 7 of about 1,060 at first, and 1 on cabb65f. A log of each refusal
showed nodes at 75% utilization that kept an admission share of 73% for the 4 s until gossip confirmed the loss. The rule
was "a third of the peers are suspected", and the lost zone had 3 of one node's 10 peers and 4 of another's 13. With four or
more zones it would seldom have applied. A zone in which two servers are suspected and no peer is live now counts too
(ba9c627), and the run admits 7,059 of 7,059.

The same log had 26 coordinations that timed out, in the 6 s after the loss. The server that died 8.5 s before the zone had not
finished its handover, so two failure domains were missing and the search for a key was not exhaustive. That rule prevents second
rooms, and every retry succeeded, so it stays.

On real machines, a partition of 4 s started about 250 replacements per server and overloaded the survivors. Replacement
now waits 12 s, not 3, while three or more servers are silent.

## A failed run of my own making

To make 300 servers affordable I shortened `scenarios/region.toml`, until the pause came while the crashed server was
still down. "Busiest" then picks a server that has just inherited the dead one's rooms. At 30,000 rooms the run had no
safety violation and missed the stall gate with 2,036 ms. A trace at 12 servers showed the same stall in rooms with two
of three replicas down, which must pause. The scenario has its earlier timing again, and the same gates.

## 150,000 rooms did not fit

I estimated 4 ms of CPU per room-second from small runs. At over 100,000 rooms it was 12 ms, probably from cache misses,
since every window touches other rooms: over half an hour on 12 cores for 12 virtual seconds. I stopped at 1.8 s.

## 150,000 rooms, the second attempt

The cost was 3.6 ms of CPU per room-second (`simulator.md`), and the run passed at the first try, on 2a8212b, in 44 minutes
on 1.6 to 5 cores. `region-permanent-loss.toml` was written first and tried at a tenth of the size. The pause comes 5 s after
the crash, so the gate holds only if the dead server's replicas have been replaced.

- I first replaced `region.toml` with it. A review pointed out that no large run then had a return with an empty disk,
  so both files exist.
- I expected the 5 s after the zone loss to include the replacement of 150,000 replicas. The tenth-size run ended with two
  replicas a room, because a mass absence waits 12 s. Including it would have doubled the cost, so the scenario ends
  after 3 s, and the replacement ran at 12 servers only. There it refused 7 rooms (see "Zone loss").
- No stall depends on the size: the longest is 83 ms with 30 servers and 81 ms with 300.
- The full size was not repeated on later code. On 53d2269, with the newer recovery rules and failure detector, the longest
  stall fell from 83 to 75 ms at a tenth of the size, and from 77 to 75 ms with 1,000 servers.

## Many real processes, and real drains

On 12 cores, 51 and 66 servers passed the same scenario, with stalls up to 74 and 77 ms. Two runs with 100 servers failed: stalls of
7 and 11 s, and 53 and 125 seat violations. I blamed the shared disk, but tmpfs changed little; 11 of the 12 cores were busy.
The seat violations were not reproduced in the simulator with slow disks. Other starved runs traced the same violation to
the load generator, which read one datagram at each visit of a socket (1ef0fbd). I did not repeat the runs with 100.

Four-seat rooms at 500 a server do not fit on 12 cores, so the real drains have two seats. They missed the 50 ms goal with
and without huge pages (57 and 61 ms with, 98 and 62 ms without; 98 and 72 ms on 53d2269).
The simulator gives 39 ms for the same file, and 17 ms
for the other rooms, against 42 to 94 ms. So the excess is outside the protocol and the cost model: either the shared
cores, or work that the model does not charge, such as copying a minute of log for each moved replica.

## The stages of a drain's stall

I logged each transfer, role change, frame, commit and client gap with the wall clock, and every slow turn, sync and sleep.
The conclusion above was half wrong: the protocol had three stages of its own, which the simulator's 39 ms already contained.

| Stage | Real processes | Change |
|---|---|---|
| The election blocks frames, from an arbitrary moment of the tick | 6 to 12 ms lightly loaded; with two seats p50 12, p99 20 | 1. Start it right after a frame closes (d98af33) |
| Inputs that the old leader has buffered, or gets while it knows no leader, wait for the client's next datagram | Up to 2 ticks | 1, and 3. Relay them to the successor before it is elected (569cd66) |
| The old leader's replica is removed 30 ms later, while it still relays for players who have not switched | About one client round trip | 2. A new leader replaces no live member for 0.5 s (d98af33) |

Simulated, 4 servers and 200 probe rooms, the longest stall of four drains in ms. Each row adds one change.

| | Round trip 20 ms | 60 ms | 100 ms | 20 ms, with 6 ms between zones and 5 ms syncs |
|---|---|---|---|---|
| Before | 37 | 77 | 116, and 24 missed inputs | 42 |
| 1 | 26 | 65 | 104 | |
| 2 | 25 | 33 | 34 | 42 |
| 3 | 25 | | 34 | 29 |

Probe players have 20 ms, so no gate had shown the third stage. Change 2 makes a drain up to 0.5 s longer. What remains
for distant players is one tick: the old leader learns of a commit with the next append.

Real processes at 67bfed8, with and without the two commits, alternately, as in `docs/internals/fleet.md`. The worst of each run's four drains:

| | Before | After |
|---|---|---|
| p99 of the drained server's probe rooms | 68, 73, 84 | 37, 38, 41, 55 |
| Longest stall of any probe room | 74, 80, 85 | 44, 54, 64, 58 |

The machine adds the rest:

- **Other jobs at idle priority** took whole scheduler ticks of 4 ms from servers and generator: turns of 28 ms with 9 ms of CPU.
  With `sched_autogroup_enabled`, `SCHED_IDLE` ranks a thread only within its session. Even at nice 19 for the whole group the
  generator was 4 ms late, against 0.5 ms on cores of its own. The earlier runs shared their cores too.
- **The shared disk** had single syncs of over 32 ms on both threads of a server in one run.
- **Saturation.** A thread that takes over rooms and copies logs ran turns of 5 to 17 ms, nearly all of it CPU time, for 0.2 s, and the
  load generator paused for up to 14 ms then. I did not profile those turns. Fewer transfers and copies per step are the
  next thing to try: a drain takes 2.3 s of the 5 s allowed.

## Four runs against the goal

On builds up to `402d2b3`: `framelog run` of `rolling-restart.toml` with 4 servers × 2 threads, 2,000 two-seat rooms, 9 load generator cores, 24 s of
warm-up and `duration_s = 16`. Four runs of four drains, on 17 cores and one shared disk. The load generator was 0.5 to 1.7 ms late at
p99. The 12 timed drains took 1.0 to 2.3 s, and no match ended. Stalls include the 16.7 ms between two frames.

| Rooms that the drained server leads | Its probe rooms: p50, p99 | Longest stall of any probe room, in each run |
|---|---|---|
| About 500 | 27–33 ms, 31–42 ms | 35, 54, 55, 44 ms |
| About 1,000, after the other server of its zone has restarted | 27–42 ms, 31–55 ms | 44, 50, 64, 58 ms |

Simulated with 200 rooms, a drain stalls players for at most 25 ms at a round trip of 20 ms, and 34 ms at 100 ms.

The longest stall **misses the goal of 50 ms** in two runs of four at 500 rooms, both times in rooms that the drained server
did not lead. Threads that take over rooms and copy logs run turns of up to 17 ms, and the load generator pauses for up to 14 ms.
