# What a flat profile still gave

**Problem.** On polled AF_XDP a room-frame cost 16.4 µs, of which 8.0 were user space, against 2.1 in the floor server. [The dense path](dense-path.md) blamed cache
misses of the rooms, and proposed one compact record for a leader's room and its connections.

**Result.** Three changes save about 0.3 µs together. The compact record was not built: waiting for a room's lines is about a tenth of user time, so a new layout alone
cannot close the gap. No change alters what a node sends or writes.

## Where the time goes

Real processes on an idle EPYC at 180fa2fe, without a profile-guided build. One `perf` profile of each, 7 s of one server's core at 650 rooms. The framelog run exceeded the
latency limit. Times are µs for a room-frame over its three replicas.

| Part | framelog, AF_XDP | Floor, AF_XDP | framelog, sockets, 400 rooms |
|---|---|---|---|
| Kernel: receive | 2.8 | 2.6 | 9.7 |
| Kernel: send | 2.7 | 2.3 | 9.5, and 1.6 in the VM's BPF hook |
| Waking and other kernel work | 0.8 | 0.3 | 0.6 |
| WAL, without the disk's interrupts | 1.4 | 0.9 | 1.8 |
| User space | 9.5 | 1.9 | 8.1 |

User space by function, from the same samples scaled to 10.2 µs, which includes the user time of the WAL and of other threads:

| Function | µs | Remarks |
|---|---|---|
| The stages: sequence, replicate, deliver | 1.7 | With their prefetches |
| A client's datagram, after its decryption | 1.5 | 0.3 of it for full messages and their checksums |
| Peers' messages and the followers' buffers | 0.9 | |
| The AF_XDP socket | 1.0 | **0.65 in one line,** the lookup of a next hop |
| AEGIS | 0.7 | Two passes for each of 6.6 datagrams |
| Prefetches for clients' datagrams | 0.4 | |
| The replica's `advance`, and applying commits | 0.5 | |
| `memmove` | 0.3 | |
| The registry's thread | 0.2 | |
| All other functions | 3.0 | None has more than 0.1 |

By source line, prefetch instructions and the load after them have about 0.9 µs. Apart from the next hop and the cipher, the most expensive line is the prefetch of the log's tail, with 0.27.
The rest is the 23,600 instructions of the general code. A replay of them without system calls takes 3.4 µs, so a real server runs them at less than half that speed.
I did not find out how that divides among cold code, branch predictors and other virtual cores on the same physical one: the VM has no performance counters.

On sockets the kernel alone takes 23 of the 27 µs that 1.2 times ENet allows. With the floor's user space, it would just be met.

## Measuring 0.1 µs

Whole runs differ by about 0.5 µs. So one build had all variants, and each server drew one for every 33 ms. A sample is a window's busy time for four client datagrams, less that of its
neighbors. The table has the mean of nine interquartile means, from three runs of three servers at 650 rooms, with a standard error of about 45 ns. Two equal variants differed by 44.

| Variant, against all changes together | ns a room-frame | Verdict |
|---|---|---|
| Next hops looked up between the packets, not in a loop of their own | +57 | Loop kept |
| Clients' datagrams prefetched as a batch, not 4 and 8 ahead of the work | +81 | Prefetch ahead kept |
| A stage's rooms prefetched 16 at a time, not 2 and 4 ahead | +25 | The same |
| Acknowledgements prefetched as a batch, not 4 and 8 ahead | -87 | **The batch stays** |
| No prefetch of the checksums for a long datagram | +37 | Prefetch kept |
| All five of these | **+314** | |
| Twice the distances | +99 | |
| No prefetch for the replicate stage, and none of the fields for the sequence stage | +85 | |
| Also prefetching the next 192 buffers of AF_XDP's fill ring, for the kernel's copy | -2 | Not kept |

Only the sum is clearly outside the noise, and it exceeds its parts. Three further changes were in all variants, and were not timed alone:

- An IPv4 next hop has 12 bytes instead of 28.
- A collision of two short WAL ids voided every room's proof once in each lifetime of those ids, about 30 times at 2,000 replicas. `define_short_id` had 0.09 µs.
- The UDP checksum's last word needs no branch. That line had 0.04 µs.

## Wrong guesses

- **That the profile-guided build suffered from its training.** With 200 rooms no node reaches the dense path, so the compiler takes it for cold. Commit 7c8c8b43 trained on 360 rooms,
  60% of them wired. At 700 rooms it took 16.9, 16.8 and 15.4 µs, against 16.8, 16.9 and 16.1 in turn, and user space 8.3, 8.5 and 7.4 against 8.0, 8.4 and 7.6. It was reverted.
- **That the leader's own sync costs a visit to each room.** That visit had been removed already.
- **That more rooms spread the fixed costs.** At 850 rooms a room-frame took 16.1, 16.4 and 15.6 µs, and two of the three runs exceeded the latency limit.

## Not built

| Idea | Why |
|---|---|
| A second implementation of the leader's steady frame | Still the only design known to approach the floor, because it removes instructions and not only misses. It repeats the rules of the send window, deferral and presence |
| AEGIS for a batch | At most 0.5 µs, and it needs a cipher of our own |
| A shallower fill ring | The kernel spends about 0.9 µs in `xp_alloc` and the copy, probably on misses: it cycles through 16,000 buffers. But that depth carries a thread through a stall of 50 ms |
