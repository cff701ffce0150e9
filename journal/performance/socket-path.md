# The socket path

**Problem.** The first working server carried about 380 rooms per core beside 650 to 730 for a bare echo with the same
players, and its probe p99 was 35 ms or more above the round trip, where 10 is allowed. So none of its throughput counted.

**Roofline.** A room-frame is eight player datagrams, which cost the echo 23 to 26 µs. At 0.7 of the echo, about 11 µs
remain for encryption, sequencing, three replicas, peer datagrams and three WALs.

**Method.** Real processes: three servers of one core each, 300 rooms a server, 20 ms RTT, on an otherwise idle 32-core
AMD EPYC VM, three runs of each variant in turn. The cores are virtual and share caches with other tenants, so one
variant varies by ±5% and smaller gains cannot be told from noise. Commit `4ffc48a` has every variant behind an
environment switch. Latency is the probe p99 above the round trip.

## The first profile

Kernel 60%, user space 35%, WAL thread 5%. Three quarters of the user time was loads that missed the cache: a led room
touches about 80 cache lines a frame and a followed one 14, so 500 led rooms outgrow the 1 MiB L2.

## Each change by itself

The first row compares with the code before any other change. The next rows each remove one change from a build that
had the first six.

| Change | Without it | With it | Verdict |
|---|---|---|---|
| Several tick phases for one replica set | 372–384 rooms per core, 34–37 ms | 335–375, 15–24 ms | Kept: the largest latency gain, at a cost in CPU |
| WAL written directly into zeroed space | 345–402, 12–19 ms | 407–426, 12–17 ms | Kept: +11% at the median |
| One sync per 1.5 turns at most | 378–402, 11–18 ms | the same build | Kept: +8% |
| Complete frames close up to 5 ms early | 402–410, 15–16 ms | the same build | Kept: about 2 ms |
| Prefetching a batch's rooms | 390–444, 10–13 ms | the same build | Kept on the profile's evidence: user space fell from 32–35% to 21% of a server that shared its L3 with compilers. On the idle machine the gain is within noise. |
| Don't-fragment, so no IPv4 id is drawn | 343–425 | the same build | Kept: `__ip_select_ident` was 5% of one profile and is gone; within noise in total. The echo uses the same socket. |
| Heap on huge pages (mimalloc) | 402–428 | the same build | No measured gain at 20 MiB of heap. Kept for full-length matches, where the heap is ten times larger; that gain is unmeasured. |

A later series, in which the echo reached 630–650:

| Variant | Rooms per core | Latency | Verdict |
|---|---|---|---|
| The above | 405–426 | 10.8–11.9 ms | |
| + a 100 µs time slice for the WAL thread | 403–430 | 10.0–11.1 ms | Kept. It shares the core, and had waited for the turn to end. |
| + peers served after every 48 player datagrams | 400–423 | 9.1–10.0 ms | **Chosen**: the first variant that was valid in all three runs |
| + waking for peer datagrams and syncs | 354–398 | 7.9–23.0 ms | Rejected: 1 ms at best, for 11% of the CPU |
| The same with 8 phases and 2 ms turns | 344–399 | 8.3–16.4 ms | Rejected |

Also rejected: 500 µs turns (377–423, 9–12 ms), one sync per 2.5 turns (394–430, 12–15 ms), and 4 or 8 phases, which
gained no CPU and lost 1 to 15 ms.

## Syncs

A sync costs CPU, not only time: the guest leaves the VM for each device request. One thread, 2,500 bytes a sync,
two runs, about 25 µs of each figure being the test's own sleep:

| Way to write | CPU per sync | Latency p50 |
|---|---|---|
| Append, `fdatasync` | 255–262 µs | 562–580 µs |
| Overwrite zeroed space, `fdatasync` | 189–202 µs | 304–349 µs |
| The same with `O_DIRECT` (chosen) | 135–140 µs | 248–252 µs |
| The same with `RWF_DSYNC` and no `fdatasync` | 138–160 µs | 241–267 µs |
| `fallocate`, `O_DIRECT`, `RWF_DSYNC` | 171–177 µs | 312–316 µs |

Reusing old segments would save the zeroing, but a stale record could pass its checksum after sequence numbers restart.

## io_uring

Commit `168002e` has a socket with a multishot receive into a buffer ring, registered files and deferred task work, and
one submission per send batch. As an echo for 1,600 players, five alternating runs on a busy machine:

| Socket | CPU per pair |
|---|---|
| `recvmmsg` and `sendmmsg` | 8.54, 8.14, 6.93, 6.71, 7.25 µs |
| io_uring | 8.07, 8.74, 7.85, 7.04, 8.63 µs |

It lost four of five. With 64 datagrams a call, system call entry is already under 1% of the profile; the cost is the
UDP stack's, and io_uring adds a request and a completion to each datagram. Closing the ring also released the port late,
which would delay a restart. Submitting WAL writes through it would save the writer thread's wake-ups, and is untried:
it needs an asynchronous storage trait.

## Wrong guesses

- "One phase per replica set fills the datagrams." It does, but three servers are one replica set, so all their rooms
  were due at once: a burst of 1,200 sends, during which no acknowledgement was read.
- "Event-driven commits will be nearly free under load, since the thread is awake anyway." At 70% load it sleeps
  often enough that turns rose from 1,000 to 2,500 a second, each with a wake-up and small peer datagrams.
- Figures from a machine that was also compiling differed by up to 2× and misled twice. Only profiles were usable there.

## What remains

The last profile: kernel 69%, user space 22%, WAL thread 8%. In user space, a third is still waiting for memory and
a fifth is AES-GCM; no other function exceeds 1%. The ratio to the echo is about 0.64. Reaching 0.7 needs 3.5 µs less per
room-frame, which is the whole WAL thread, or half of user space.

## Another look, after the frame path's redesign

One profile of a server with 300 rooms, on a machine so busy that only shares mean anything:

| Share of the server | |
|---|---|
| `sendmmsg`, with the loopback delivery | 47% |
| `recvmmsg` | 10% |
| The WAL thread | 4% |
| Waking that thread | 0.5% |
| The own code of the event loop, the socket and the datagram queues | under 1% |
| All of `memmove`, also that of logs and messages | 2% |

The system calls' time is nearly all below `sock_sendmsg` and `sock_recvmsg`, so it is per datagram and not per call. Three changes were
therefore not built:

- **Decrypting in the receive buffers, and sending from the queue without moving its front.** Both look wasteful in the source. Together they are a part of the last two rows.
- **GSO and GRO between peers.** They combine datagrams that go to one address in one call. Peers got 0.11 datagrams a room-frame beside
  the players' seven, which is one datagram for each peer and turn, and a thread with more peers sends fewer to each.
- **Fewer wake-ups.** A loaded loop already wakes once a millisecond and polls nothing. batches-before-overload.md has the price of waking less often.

What is left on sockets is to send fewer datagrams: deferred-frames.md.

## A fixed cost that was not there

On the idle machine, at `63a5a57` with one run each, a server took 0.49, 0.58, 0.65 and 0.88 cores for 250, 350, 400 and 560 rooms. That
line starts at 0.15 to 0.2 cores, which I took for the cost of syncs and wake-ups. A trial refuted this. Real processes on the idle machine,
470 rooms a server, one run each, so differences under 5% are noise:

| Variant | Rooms per core | p99 above the round trip |
|---|---|---|
| Turns of 1 ms, syncs 2.5 turns apart, 48 sends a turn (kept) | 648 | 7.3 ms |
| Syncs 3.5 turns apart | 616 | 9.2 ms |
| Turns of 1.5 ms | 630 | 9.1 ms |
| Turns of 2 ms, a sync in every second | 649 | 11.6 ms |
| 256 sends a turn | 645 | 8.9 ms |
| The heap on huge pages | 627 | 11.2 ms |

None gains, and all cost latency. In a profile of the first variant, a core spent 41% in `sendmmsg`, 11% in `recvmmsg`, 28% in user
space and 3% in the WAL thread, and was idle for 14%. Why a room is cheaper at a higher load is not known.

With one WAL for all of them, four threads with 350 rooms each were valid in one run, at 531 rooms per core against one thread's 599.
That is 3.55 times the rooms for four cores. Their p99 was 9.7 ms, and one thread was valid up to 470 rooms, so the highest valid loads
that were measured differ by only 3.0.
