# Frames in groups under overload

**Problem.** An overloaded node could only [combine frames downstream](overload-cliff.md). It still had to read every input, so with twice the load that its CPU carries, its socket held seconds of datagrams.
The players then took it for silent and probed all replicas, at 60 datagrams a second each, which is as much as playing costs. [Pairs](../performance/frames-in-pairs.md) were far better, but a room had to be created with them.

**Design.** A node that falls behind makes a share of its rooms close frames in groups of 2, 4 or 8, and says so in each message. Closing, and not only sending, in groups also divides the appends,
the acknowledgements and the WAL records. The flags are ones that released clients ignore, so nothing is negotiated. The level is continuous, because a step of a factor of two for all rooms would oscillate, and spoil every match for a mild overload.

## What each change gains

Simulated before the cost model was fitted: 240 rooms on three servers at a window of 30, throttled for 8 of 15 s. *Frozen* covers all 15 s. One run each, on the seed used for tuning.

| Changes so far | Twice the load: frozen; longest stall | Four times |
|---|---|---|
| None | 45%; 3.9 s | 51%; 5.8 s |
| Groups, which grow by a quarter level in 100 ms | 12%; 0.8 s | 49%; 5.7 s |
| A whole level for a backlog, a socket queue of 100 ms, and shorter reads | 3.2%; 0.5 s | 24%; 3.1 s |
| Silence timeouts that allow for the groups | 3.1%; 0.5 s | 10%; 0.8 s |
| The same, with clients that ignore the flags | | 39%; 0.9 s |

**Wrong guess: that groups suffice.** At four times the load, the socket had filled before the first player heard of them, and the probes kept it full. The cure is to lose datagrams in the kernel, which costs the loop nothing.
The buffer shrinks only while the loop is saturated, because after a pause the whole of it is useful.

**Groups looked like silence.** A leader that hears nobody for 110 ms asks its followers to stream, so groups of 133 ms tripled the downstream. Clients hedged in every round for the same reason.

**The overload outlived itself in the clients.** Their jitter estimates had measured the server's queue, and forget with a time constant of half a minute. They now restart when the groups shrink. Released clients keep up to 25 ms of margin for that long.

Most of the remaining frozen frames are in the first two seconds.

## Full links

**Wrong guess: that the same groups would do.** With a link at half of its rooms' bytes, matches stood still for the whole fault. Simulated with the fitted costs, 240 rooms, 8 of 15 s; standing still is 51% frozen.

| Changes so far | Half the bytes: frozen; median of the rooms' longest stalls | A quarter of the packets |
|---|---|---|
| Groups, on loss or a queue to all peers | 51%; 5.4 s | 47%; 1.9 s |
| A whole level in each window, no padding into a queue, later repeats of appends | 51%; 5.4 s | 47%; 2.1 s |
| No shedding on reports that are themselves queued | 50%; 2.8 s | 38%; 0.9 s |
| Clients neither hedge nor probe an overloaded leader's followers at the full rate | 49%; 2.6 s | 34%; 1.0 s |
| No contact reports for seats that are far from expiring | 44%; 0.6 s | 18%; 0.9 s |

The second row was a guess, and gained nothing by itself. Counting the peers' bytes by message then showed the real causes:

- **Every node shed every room.** Each took its own link for the bad one, because the peers' contrary reports were in the queue. A longer wait for all bad links broke the 500 ms for a leader with a constant delay, so only a delay that grows waits.
- **A stalled room costs more than a running one.** Its players probe at 8 KB/s, twice their normal rate, and each replica reports each of them four times a second, which took a quarter of the link.

Groups of 133 ms had left a wait of only 45 ms within the stall limit, so each lost datagram cost eight inputs. A group now waits for the next datagram. At half the packets that took the missed inputs from 6.0% to 3.6%.

**Four times is the limit.** At a quarter of the inbound packets, over half of an overload of 10 s was frozen on the final build, against a third in the table. At a fifth of the inbound packets, 43% of 20 s were frozen for an overload of 10 s, and 18% at a quarter of the CPU time that a saturated loop would need.
The CPU test's factor counts from the time that a lightly loaded loop uses, which is more.

**What remains.** Groups save headers, and no entry. By calculation they cut a room's bytes to about 35%, so a quarter cannot be reached, and matches nearly stand still. At half, they run at about a sixth of their speed,
which is far worse than that calculation allows. The next candidates are the repeated appends and the checksum reports, each a tenth of the link.

**A link that only a room's players share,** as on a machine that runs them in a region test, is invisible to the leader's node. Such a room gets groups by itself. A queue alone does not count, because a longer route looks like one for 8 s.
Nor do large frames: on the narrow links of `redundancy_does_not_congest_a_narrow_link`, groups cost inputs and saved little.

## Real processes

Three servers on reserved cores of a busy host, whose load generator was late in most runs, so latencies are upper bounds. One run each. No match was lost, and no history differed.
*Recovery* is that of the worst player, to within a tick of its earlier p99.

| Limit | Rooms; overload of the measured time | Frozen | Missed | Longest stall | Recovery |
|---|---|---|---|---|---|
| None | 450 | 0.3% | 0 | 0.1 s | 1.4 s |
| Half the CPU time | 450; 10 of 20 s | 0.2% | 0.02% | 0.3 s | 3.7 s |
| The same, with the load generator 26 ms late | 900 | 4.0% | 0.04% | 0.6 s | 2.5 s |
| A quarter, twice | 450 | 2.0%, 3.6% | 0.07%, 0.04% | 0.6 s, 0.7 s | **Not in 10 s** |
| The same, with the load generator 24 ms late | 900 | 21% | 1.2% | 3.7 s | **Not in 10 s** |
| A quarter, debug build | 180 | 18% | 1.0% | 1.2 s | 1.5 s |
| The same on the final build, as a test | 180 | **41%** | 6.0% | | |
| Half the packets, by `tc` | 120; 8 of 15 s | 0.1% | 3.7% | 0.2 s | **6.6 s** |
| A quarter | 120 | 0.7% | 8.3% | 0.8 s | 2.8 s |
| Half the bytes | 120 | 9.7% | 31% | 3.7 s | 3.0 s |
| A quarter | 120 | 48% | 21% | 6.9 s | **10 s** |

That test failed its limit of 35% and had a stall of 383 ms outside the fault. Its load generator was 194 ms late at p99, so it was left out of the suite.
The links' rows are of debug builds before the longer wait for a group. In the second run at a quarter of the CPU time, the median latency was 38 ms after 3 s, against 35 before, and then 43 to 46 ms until the matches ended. That rise is undiagnosed.

**Two of three servers with 345 rooms each** still refuse creations. Their players no longer send useless standby copies, but on this host a datagram took 7 µs and the loops stayed saturated, so they used groups and refused all 22.
