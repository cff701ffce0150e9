# The latency tail, and why threads scaled poorly

**Problem.** One benchmark run in three missed the limit of 10 ms above the round trip at p99, a run of 230 s on two
threads had a p99 of +38 ms, and four threads were never valid. No cause was known.

**Method.** Real processes on 32-core AMD EPYC VMs, at `2fad00d` unless stated. Each run recorded the servers' turn and
sync histograms, their threads' run-queue time from `schedstat`, and stolen time. `perf record` with the tracepoints of
system calls, page faults and context switches then showed what a thread did in each gap of over 2 ms between two calls.

## Cause 1: huge pages

mimalloc had been kept for its huge pages without a measurement. In 24 s at 220 rooms, on a busy machine, 10 of the 17
longest gaps were one page fault each, of 7.6 to 17.3 ms, spent in `init_pages_in_batches`. The host provides a VM's
memory on first access, so clearing 2 MiB is 512 faults of the host. The heap grows for the first four minutes of a
load, so a run of 5 s meets such a fault by chance, and a long one meets it every few seconds. A stall costs several
times its length: at 75% load the backlog drains at a third of the rate at which it grew.

With huge pages off, the same trace had 4,697 page faults, and none among its 20 longest gaps. Servers and load shards now turn them
off with `prctl`, which also holds where the system's setting is `always` (`8068fff`). It has a price:

| User time over system time, 300 rooms a server, three runs | |
|---|---|
| mimalloc on huge pages | 0.339, 0.353, 0.338 |
| mimalloc on small pages (chosen) | 0.378, 0.377, 0.416 |
| glibc's allocator, on cores where every variant was overloaded | 0.371, 0.407, 0.377 |

So huge pages save an eighth of user time, or 3% of a server. No difference between the allocators showed, and mimalloc
stays because simulations, which have no deadlines, keep its huge pages. A thread that touches pages ahead of the
allocator would have both advantages, and was not built.

## Cause 2: two event loops on one core

Three servers of four threads on four cores each, 200 rooms a thread, three runs:

| WALs on | Turns over 1 ms in 3 s, one server | p50 | p99 | Rooms per core |
|---|---|---|---|---|
| The disk | 879–1,178 | +5.0 to +5.9 ms | +10.7 to +18.4 ms | 310–324 |
| tmpfs | 21–48 | +4.2 to +4.3 ms | +6.9 to +7.1 ms | 368–375 |

An event loop never waits for the disk, so the disk should not lengthen a turn. But each sync wakes its writer three or
four times, and with no idle core the kernel moves threads until two loops share a core. On two threads, a loop spent
9–19% of its time in the run queue, against 6% when pinned by hand, which is the writer's own time. A server with exactly
one core per thread now pins them (`5beefd6`). At 260 rooms a thread, which is beyond the valid load, three runs in turn:

| | Run-queue time | p50 | Loops that entered or left overload |
|---|---|---|---|
| Not pinned | 10.6, 11.6, 7.2% | +19.7, +39.6, +10.1 ms | 6, 23, 4 |
| Pinned | 7.4, 8.5, 7.4% | +6.9, +10.8, +5.3 ms | 1, 1, 1 |

The one loop that remains saturated shows the price: it cannot leave a core that has other work. A server with spare cores is not
pinned, because several servers on one machine would all choose the same cores.

## Cause 3: the disk's interrupts

After pinning, one loop of twelve was still overloaded at a mean load of 70%, with turns of 16 to 32 ms. The first guesses were a slow
core and uneven placement, but the threads led 49 to 52 rooms each in a check. `/proc/interrupts` had the answer: the disk has one
interrupt, on the last core, and the benchmark gave that core to a server. The thread there completed the requests of all twelve
WALs. The benchmark now leaves that core free and counts its busy time (`9f677fd`).

With all of these changes, against `2fad00d` on the same corrected rig:

| p99 above the round trip | Before | After |
|---|---|---|
| Four threads, 230 rooms each, three runs in turn | 21.0, 17.6, 15.3 ms | 8.9, 12.1, 8.9 ms |
| 230 s at 500 rooms on two threads, one run each; the earlier one on the old rig | 38 ms | 8.3 ms |

The long run was not repeated with each change alone.

## Cause 4: the host

The other long gaps have no samples at all, and come with stolen time. The benchmark now prints it beside each run.
Cores are also not equal: the bare echo, which shares nothing between threads, carries 657–680 rooms per core on three
cores and 602–624 on twelve. So about 3.7 is the most that any program can reach with four threads here.

## Wrong guesses

- **WAL rewriting and segment deletion.** Intervals of 4 s with three times the usual WAL bytes had the same sync
  and turn histograms as the others.
- **Archiving.** With 37 matches ending each second, syncs of over 4 ms stayed under 0.2%.
- **The load generator.** It takes 18 µs a player-frame, so 2,400 rooms used 10.4 of its 20 cores, with ticks 1 ms late at most.
- **Eight peers a thread** double the peer datagrams, from 2,150 to 4,000 a second. At about 9 µs each that is 3% of the
  cost. Aligning copysets by thread index would save it, and would send all rooms of a dead thread to two successors.

## The creation request that failed

At 300 rooms a server with 80-byte inputs, the answer was 503 `at_capacity`. The benchmark lifts the configured capacity,
and the event loop was over 90% busy, so admission was right, and the benchmark was wrong to stop. It now counts refusals.

The first guess was that admission must charge for input size. At 150 rooms, 80 bytes cost only 6–7% more than 8, and 128
bytes 8–12% more. The rest was feedback on a core that was already 82% busy: late frames are repeated, so datagrams grow,
and `aes-gcm` 0.10 took 1.4 ns a byte. GHASH alone rose from 1% to 6% of the profile. Version 0.11 halves the cost of a full datagram.
