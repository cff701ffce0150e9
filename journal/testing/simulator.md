# The simulator's design

**Problem.** One tool had to run 100,000 random fault schedules in minutes, and also 300 servers with 150,000 rooms, both
on the production code and both replayable. All figures here are simulated.

## One engine for small and large runs

| Option | Why not, or why |
|---|---|
| One global event heap | Simplest, but one core. 150,000 rooms are 72 million datagrams per virtual second. |
| A heap for seeds and a separate parallel engine | Two sets of semantics, and the large runs would be checked least. |
| Optimistic execution with rollback | Needs snapshots of every node. |
| **Conservative windows** | Every message takes at least the lookahead, so actors are independent within a window. |

Only the last was built. A mailbox orders by (arrival, sender, sender's count) and every actor has its own random
stream, so the same loop gives the same report on one thread or on many; a test compares them. The shard count follows
from the room count and not from the cores, for the same reason. The cost is a floor of 50 µs on each hop.

A profile of 12 servers with 6,000 rooms was flat and dominated by cache misses in clients and nodes. The mailboxes
(heap, lock, send) were under 3%, and `malloc` about 7%, so a pool for payloads was not worth having.

## Durability is judged outside the node

Asking a replica for its durable length cannot catch "acknowledges before the sync", because that bug is in the answer.
Parsing the WAL in the checker would be a second implementation of the format. Instead the checker notes the chain hashes
that a node has when it hands over a batch, and marks them durable when the simulated sync completes. That is an upper
bound on what is durable, so it raises no false alarm, and it costs one hash lookup per entry.

## Faults that aim

Scenario faults pick targets by traffic, at fixed times. That is too blunt for a joint configuration that lasts 2 ms. The
seeds watch replicas' state changes and strike 10 µs to 30 ms after one, on that room's servers. With that, a seed of
9 virtual seconds averages 7 recoveries by all replicas, 2 by witnesses and 23 joint configurations. Both kinds of fault
go through one `FaultPlan`, which the process runner also executes.

## Wrong guesses

- *Start everything at time 0.* The cluster was not ready, the long room of most seeds was refused, and a seed had 122
  frames. The coverage counts showed it. The cluster now boots first, and time is renumbered.
- *"An ended room needs no repair."* The fault generator then damaged a second disk of such a room and reported a fork
  that was outside the fault model. Damage is now tracked per room, ended or not.
- *"A replica's committed prefix belongs to the epoch of its last committed entry."* A replica that catches up after a
  recovery commits the adopted log's older entries first, under their older epoch. The invariant had to look at later epochs.
- *Expected:* bugs in the consensus rules. *Found:* one fork, which needs three damaged disks. The other
  bugs were in liveness, and in the soft state around the log. See `simulator-bugs.md`.

## What 150,000 rooms cost

The recorded cost was 12 ms of CPU per room and virtual second, ten CPU hours for the region. The first profile, on one
thread, measured 4.3 ms: 6,000 rooms, 18 µs for each player-frame. About a third was production server code, and the
rest clients, games, links and the checker. So a part of the 12 ms was never the simulation's work. I did not reproduce
that figure; idle threads that spin, and the shared counters of the `fleet` example's allocator, are the likely causes.

Each change leaves the JSON report identical. Times are real, on a shared VM, one run each, old and new side by side.

| Change | Run | CPU time |
|---|---|---|
| Prefetch the clients' state (`load-generator.md`) | 3,000 rooms, 1 thread | 29.0 → 22.4 s, and 35.0 → 27.6 s |
| Give nodes their client datagrams in batches, as the server does | The same | 27.6 → 26.8 s |
| Both | 12,000 rooms, 12 reserved cores | 145 → 124 s; elapsed 23.6 → 18.7 s |
| Own scheduler in place of Rayon's parallel iterators (2a8212b) | The same | 124 → 91 s; elapsed 18.7 → 16.7 s |
| The same | 3,000 rooms, 6 threads, 3 runnable threads a core | 36.8 → 37.0 s; elapsed 23.1 → 22.8 s |

**Wrong guess.** On the busy machine 10 threads used 1.5 cores, with 3 million involuntary context switches in another
run, and I blamed Rayon's `sched_yield` between windows. The new scheduler has no coordinating thread and never yields,
and it got the same 1.5 cores. The kernel was sharing the CPU equally between sessions, and any preempted thread still
holds up its window. The scheduler stays for the 27% that it saves on free cores.

The aim of "several times cheaper" was missed: the gain is 1.3 times on one thread and 1.6 times on twelve. The profile
is now flat. Prefetch passes take 10%, mailboxes and their allocations about 9%, and no other harness function over 4%.
The remainder is the production code under test, with a cold cache. Sharing one game among a room's clients, or
skipping the encryption, would be cheaper and would check less.

## 50 servers and 5,000 rooms on 32 cores

**Problem.** That run used about 4 cores. Its ten shards held over half of the work, and every window woke each thread through one lock.

A run of 1,600 rooms or more now has at least 32 shards. Each thread prefers the same actors in every window, takes others' with
one atomic operation, and spins for up to 500 µs before it blocks. The report is the same on 1 and 4 threads.

No idle machine was available, so I timed every actor in every window on one thread (`steady.toml` at that size, 2 s of warm-up and 1 s
measured; 22,183 windows; 0.2% of the samples dropped as preempted).

| Real time on a busy VM | s |
|---|---|
| All actors | 50.0, of which shards 27.2 |
| Each window's slowest shard | 1.9 |
| Each window's slowest server | 2.9 |
| The critical path on 32 cores | 3.05 |

So 6% is serial, and 32 cores gain at most 16 times, before the cost of synchronization. A server now sets the limit, and it cannot be split. Not built:
letting shards trail the servers by the shortest uplink, which would not shorten the servers' path.

The CPU time rose. On 4 threads of the busy VM, one run each: 54 s at 402d2b3, 54 s before this change and 66 s after it. Spinning is 14% of
that profile, because a preempted thread keeps the others waiting, and small shards have fewer events to prefetch together. Inline payloads,
which no other thread has to free, and timer buckets of 512 µs then gave 72 → 68 s side by side, across a few unrelated commits.

## The cost of a seed

The profile is flat: the invariants took 9%, the allocator 5%, the mailboxes 4%, and most of the rest is the production code. Two binaries that shared
three cores differed by up to 20% in either direction, which twice made me believe in a gain that was not there. These shared one core, and printed identical summaries.

| 40 seeds, release profile, one run | CPU time, s |
|---|---|
| Before | 7.09 |
| Checking a replica only when its observed state has changed, with the load generator's inlining | 6.84 |
| Profile-guided optimization alone, trained on other seeds (`lab/build-with-pgo`) | 6.06 |

Every check on a replica already depended on a change of that state, so none is dropped. Reading the state is most of what is left.
