# The dense path

**Problem.** User space took 10 to 12 µs for a room-frame over its three replicas. A [floor server](switched-rig.md) with the same traffic needs 2.5, and the
kernel's parts are already at that floor. The requirement is 4.5 µs.

**Result. The requirement is missed:** real servers went from 10.1 to 8.6 µs, without a profile-guided build. With it and polled AF_XDP they take [8.0 µs](switched-rig.md#three-rounds-beside-96f8036). Rooms with an absent player
gained a third in the benchmark. No change alters what a node sends or writes, except through its speed.

## Where the time went

Real processes on a Xeon at 2.8 GHz, 200 rooms a server, had the same profile as `lab/frame-path`, plus the sockets' code and the start of each turn. So that
benchmark guided the work. Its profile before any change, on the busy Xeon:

| Part | Share | The least, and why |
|---|---|---|
| Waiting in prefetches | 24% | Nothing, if the hot state fitted the L2 cache. A room's first three lines took longer than the next dozen, which points to page walks |
| AEGIS | 9% | A third of that with four lanes of VAES |
| Checksums | 4% | One comparison for each report |
| `memcpy` | 4% | |
| All other code | 59% | No source file had more than 3% |

A room-frame took 28,900 instructions and 130 misses of a 1 MiB cache. The followers' appends had a quarter of the misses.

## The changes

The Xeon's speed varied by 50% within seconds, so whole replays could not be compared. For the last column, one replay for each variant advanced in turn
by 108 turns. It is the median ratio of those blocks, with only that change turned off. Two equal variants differed by up to 3%.

| Change | Instructions | Misses | Time without it |
|---|---|---|---|
| A follower keeps its frames in a buffer | -900 | -29 | +6% |
| [Huge pages](huge-page-pool.md) for the per-frame state | | | +7% |
| A room remembers that its short WAL id is defined | -150 | -2 | +5%, too high: the lookups that it was compared with had lost their prefetch |
| An acknowledgement that commits nothing only updates its peer | -400 | | +1.5% |
| Until the first difference, a checksum is compared with one other | -1,100 | | +1.5% |
| Early exits for a logged contact and an idle peer | -300 | | Not separable |
| The general code of an input is compiled again for the short form of a message | -1,200 | | Not timed |
| Recent spans of the log and short varints are read inline | -700 | | Not timed |
| A timer wheel instead of the ordered map | -250 | | Not timed |
| **All** | **28,900 to 23,600** | **130 to 90** | |

The rows' instructions are estimates from each function's count in five callgrind profiles. The totals are counted.

**The buffer.** An append that directly follows a follower's durable entries is written to the WAL as before, and its bytes go to 192 bytes beside the room table.
The next mutable access to the room applies them first, so no vote or status can miss an acknowledged entry. It takes only frames whose slot kinds are unchanged,
in a room that serves no client, because their commit makes no stage due. A shared reference can be about 15 frames behind, which the simulator's invariants
report as a commit without a majority. Runs with invariants therefore turn the dense path off, and no seed covers it. It starts at 300 replicas, because fewer stay cached.

**Absent players.** A test on twelve machines showed user time rising by 35% while a quarter of the players were away. The cause was the handover of checksums:
each forwarded batch decoded all stored ones, each in an allocation of its own, and made every stage due on both followers. They now lie in one allocation
and are filtered by their first frame. That case went from 33,900 to 28,200 instructions, together with the two rows on inlining.

## All together

An idle EPYC, `f22e0705` and that commit with these changes, in turn. The benchmark ran 400 rooms a server.

| µs for a room-frame | Before | After | Appends that were buffered |
|---|---|---|---|
| **Real processes,** AF_XDP with a receive thread, 500 rooms a server, WAL on `tmpfs` | 12.0, 10.0, 10.1 | 7.7, 9.6, 8.6 | |
| Their p99 above the round trip, ms | 10.2, 7.8, 8.5 | 13.3, 7.6, 10.2 | |
| `lab/frame-path`, clean links | 4.15, 4.29, 4.13 | 3.55, 3.31, 3.50 | 90% |
| Analog inputs | 5.05, 4.97, 4.78 | 4.12, 4.45, 4.11 | 79% |
| `mixed-networks.toml` | 9.39, 7.46, 6.99 | 6.03, 5.96, 6.44 | 7% |
| A quarter of the players absent | 8.40, 6.20, 5.98 | 3.96, 4.20, 4.18 | 87% |

One run before and two after exceeded the benchmark's limit of 10 ms. Three runs cannot tell whether that is noise.

On mixed networks few appends are buffered. The likely cause is that players' copies and hedges reach the followers, and each ends a buffer. Few are
between distant zones either, where a round trip exceeds a tick and each append repeats the previous one.

## The tests, and what they found

The replication tests pass each short append to a buffer too, and compare the replica and the WAL record. Simulations run with the dense path on and off, and compare
their reports. Both failed first:

- With two syncs pending, a replica merges the second with the next write, and a buffer did not. Its durable length was right, but higher. Such a replica now gets no buffer.
- A follower that skipped its stages after a report sent a few bytes less in a reconnect storm. One that serves a client now runs them.

## What gave nothing

| Trial | Time |
|---|---|
| Prefetching into L2 only | +2% |
| Prefetching two rooms ahead of the work instead of in batches: inputs; stages | -2%; +1.5% |
| Prefetching a room once for all its inputs of a turn; not again for the replicate stage | -3%; -4% |
| Prefetching for maintenance and reports | +3% |

All are within about the difference of equal variants, and none was kept.

**Wrong guesses.** I expected the followers' buffer to gain 11%. Applying the entries later still costs their instructions, and maintenance, reports, keepalives and its size
end a buffer about five times a second. I also expected huge pages to gain 22%, from one pair of runs on two cores, which the noise can explain.

## What stands in the way

A real server takes 2.4 times as long as the benchmark on the EPYC. Its profile on the busy Xeon after these changes, with polled AF_XDP at 400 rooms:

| Part | µs of 11.8 | |
|---|---|---|
| Waiting in prefetches | 1.7 | A leader's room has 39 lines, and its connections 20. The log's tail is on small pages |
| The AF_XDP socket and its next hops | 1.8 | The lookup of a next hop has since been made smaller |
| AEGIS and the receipts | 1.1 | |
| Inputs, sequencing, replication and delivery | About 4.5 | 18,000 instructions, with no peak |
| Maintenance, the start of a turn, other threads | About 2.7 | Code and data that run cold |

So even without a single miss of a room, the general code exceeds the requirement here. Two things were not built:

- **A second implementation of the leader's steady frame,** with one record of about 1 KB for a room and its connections. It is the only design known to reach the floor. It
  would repeat the rules of the send window, of deferral and of presence, and would probably gain less on mixed networks, where rooms would often leave it.
- **AEGIS on several lanes.** The library has no call for a batch, so this means a cipher of our own, for an estimated 5%.
