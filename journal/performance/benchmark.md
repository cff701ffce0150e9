# The side-by-side benchmark

**Problem.** Rooms per core moves by 2× with the machine's other load, and by 10% between runs on an idle one. Only
ratios within one invocation mean anything, and only if every contender pays for the same things.

All figures here are from real processes on a 32-core AMD EPYC VM, otherwise idle unless stated.

## Choices

- **Three servers for everyone,** on the same cores. The figure is rooms *served* over cores used, so a contender that
  drops frames gains nothing.
- **All CPU counts:** every server thread, the servers' NAPI threads on veth, and the machine's `jbd2` and `kworker`
  threads. The last add 2% to framelog and nothing to the relays.
- **A run that misses the service level is shown, marked invalid.** The first runs of framelog were all invalid, at
  18–99 ms above the round trip. A plain CPU figure would have called them 290–480 rooms per core.
- **The relays get framelog's batched sockets** and 1 ms turns. ENet then reaches 530–560 rooms per core on loopback,
  not the 400–450 of the early probe.
- **renet has two rows.** As published it sends a datagram of acknowledgements beside each message, and netcode scans
  all connections for each datagram: 172–187. Without those acknowledgements, and with 64 players an instance: 255–286.
- **The players differ in two ways.** framelog's run the real client and checker behind an emulated 20 ms round trip,
  with rooms ending and starting. The relays' send smaller datagrams with no delay, and never resend. Both favour the relays.
- **The players' sockets are the same.** On loopback a sender pays for the delivery, so when framelog's load generator began to
  share a few warm sockets among its players, framelog alone would have gained. The relays' players use that code too. Figures from
  before and after that change compare only as ratios.
- **One datagram per frame** is measured with inputs that change on every frame, as the relays' do, and not with a switch for
  deferral. That charges framelog for larger entries too.
- **The fleet has 16 servers in 16 zones.** Twelve servers in three zones would give a thread only 8 peers, and two threads on each
  would leave too few cores for the players.

## What it found: tick phases under a ramp

With several tick phases (socket-path.md), p99 was still either about 9 ms or 15–26 ms. The first guess was the deletion
of WAL segments, which all three servers reach together. Timed alone, that takes under 2 ms.

The phases were taken in turn, among as many as the load so far needed. Under a ramp the first phase is offered at every
stage: by calculation it held 112 of 300 rooms, and eight others had one or none. On AF_XDP such a burst exceeds veth's
256-packet ring, and a lost datagram costs one tick. `9465e72` gives each new room the emptiest phase.

| Alternating runs: rooms per core, p99 above the round trip | Before (`7ee1a25`) | After (`9465e72`) |
|---|---|---|
| Sockets on loopback, 300 rooms a server | 372, 15.8 ms; 431, 9.3 ms; 430, 9.3 ms | 389, 8.4 ms; 452, 7.0 ms |
| AF_XDP on veth, 500 rooms a server | 495, 23.0 ms; 558, 21.0 ms; 563, 21.2 ms | 534, 7.4 ms; 525, 7.5 ms |

A third run of the new commit was made, but its output was lost. The gain is latency; the CPU cost is the same within noise.

## Against the baseline

At 300 rooms a server on loopback, in turn: `012de3c` used its cores at 376, 409 and 431 rooms each, with a p99 of
23–35 ms, never valid. `269e88d` reached 380–385 at 10–26 ms. So the work on the socket path has not made a room
cheaper. It has spent its savings on smaller bursts, which is what makes the figure count.

## Open results

latency-tail.md and memory-under-churn.md have since explained these.

- **Four threads carry 2.7× the rooms of one, at best.** At 200 rooms a thread p99 is 10–14 ms, so even that is not
  valid; 265 saturates. Rooms per core falls from 389–452 to 321–331. Threads share no state, but each has 8 peers
  instead of 2, so peer datagrams are smaller, and twelve WALs share one disk. Neither cause was isolated by a profile.
- **Long runs have a worse tail than the benchmark's 5 s.** `bench/run paths` gave a p99 of 14.8 ms at 300 rooms a
  server over 28 s, and 38 ms at 500 rooms on two threads over 230 s, with no missed input. Those runs include 10 s of
  tenfold room creation, and the longer one includes rewriting the WAL and archiving replays. The cause is not known.
- **Inputs of 80 bytes,** at 80 rooms a server for 25 s on a busy machine, one run each: 0.50 cores and 89 MiB, against
  0.35 cores and 39 MiB for 8 bytes. At 300 rooms a server, a creation request failed and ended the measurement.
- **Matches of 30 minutes,** 62 rooms on a saturated machine: a server grew steadily from 14 to 42 MiB, with a peak of
  70 MiB, and no check failed.
- **An hour of churn** at 5 Hz on that saturated machine is not evidence of flat memory. Admission refused half of the
  31,579 rooms, and a server went from 67 to 93 MiB while its directory and archive filled their one-hour retention.
  The run also failed its seat check: 194 first joins were refused before any frame. Joins were taking 6 s at p99 and
  the load generator was 1 s late, so those rooms may have ended at their join timeout. That was not confirmed.
  It did expose an inconsistency: a room that nobody had joined ended at its join timeout, while one join kept the other
  seats for 20 s more. Such a room now starts too, and its seats expire like any others. The hour was not run again.

## The last comparison

`012de3c` and `f41caf3` in turn, 300 rooms a server on loopback: the baseline gave 385, 362 and 373 rooms per core at a
p99 of 34 to 48 ms; `f41caf3` gave 400, 401 and 411 at 19.4, 7.9 and 7.8 ms. So the emptiest-phase rule has not removed
the occasional bad tail: the first run was invalid on both rigs, and its cause is not known.
