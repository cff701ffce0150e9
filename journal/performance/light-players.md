# Light players, and one visit for each room

**Problem.** The load generator took 14 to 20 µs a player-frame, twice what the servers took for the same rooms, and on twelve
machines it was 21 ms late at p99. The target was 6 µs with the kernel, the goal 3, and a player in C had reached 2.4 on AF_XDP.

**Result: the target is missed.** It takes 9.7 µs on loopback and 7.9 on the switched rig. Most of the gain is from the order
of events, and not from dropping the game.

## Measurements

Real processes, the benchmark's scenario with 95% light rooms, WALs on tmpfs, three alternating runs. µs of the shards' CPU time a player-frame.

| Idle AMD EPYC VM, loopback, 900 rooms | Rooms a shard | User | Kernel | Sum | Late at p99, ms |
|---|---|---|---|---|---|
| Before (2b161c60) | 180 | 7.8, 8.1, 7.4 | 6.6, 6.3, 6.3 | 14.4, 14.4, 13.6 | 0.6, 0.6, 0.6 |
| One visit for each room, full clients | 300 | 5.2, 5.1, 5.0 | 5.4, 5.3, 5.2 | 10.6, 10.4, 10.1 | 1.9, 0.9, 0.9 |
| **Also light players** | 300 | 4.1, 4.1, 3.8 | 5.8, 5.6, 5.1 | **9.9, 9.7, 8.9** | 0.9, 0.7, 0.7 |
| The same without huge pages | 300 | 4.5, 4.5, 4.1 | 5.3, 5.2, 5.5 | 9.8, 9.7, 9.6 | 0.8, 0.7, 1.0 |

The old generator does not fit 300 rooms on a core, so part of the kernel's gain is that of fuller turns.

| Busy Intel Xeon VM, switched rig; medians of three | Rooms a shard | µs | Datagrams down, bytes down and up, for a room-frame |
|---|---|---|---|
| Before, with a socket for each player | 150 | 16.2 | 2.60, 110, 125 |
| Full clients, with a socket for each player | 180 | 12.4 | 2.59, 109, 122 |
| Light players, sending through `AF_PACKET` | 180 | 9.1 | 2.59, 111, 125 |
| The same, in a later series of three valid runs | 300 | 7.9 | 2.59, 109, 122 |

In the first three rows the hypervisor took up to 4.8 cores, and only two of the nine runs were valid. `AF_PACKET` was not timed apart from the light players.
At an equal 250 rooms a shard on that machine's loopback, the old generator was 33 ms late at p99, and the new one 0.8 ms (one run each).

## One visit for each room

A client had four events a frame, milliseconds apart, and each found its state cold. [load-generator.md](../testing/load-generator.md) had rejected
running a room in blocks, because a room may fall only one uplink delay behind real time, which is half a frame. That overlooked the other direction:
a datagram that is read now reaches its client a downlink delay later, so the room may also run that far *ahead*. Together they make a round trip, which is a frame or more.

So each room has its own clock and timers. It runs 3 ms before its first datagram could be due, and handles everything up to real time plus
its shortest downlink. Its datagrams wait in one queue of the shard, which each turn serves first. Computing can therefore be 3 ms late
without any effect, and `tick_lateness_p99_ms` is now how late datagrams leave.

A test plays six rooms against three nodes in both orders, with jitter, loss, a crash and a return from new addresses. Every datagram has the same
bytes and time, and every other metric the same value. The simulator keeps the old order.

The price: a room's API requests leave up to 20 ms before or after their recorded time. A room on links without delay gains nothing, and
neither did one with 500 spectators (2.3 against 2.1 ms late, one run each).

## What a light player drops

It is the real session, with its links, scripts and record. It has no game, makes no predictions, and polls events only when its state or leader changes.
The record does not replay its room. Its checksums depend only on the frame, so the server's comparison tests nothing there; the record still
compares every entry and frame between roommates, and every input with what its seat sent.

Tests show datagrams of the same sizes at the same times as full clients send, and that light players report a forked history and inputs that nobody
sent. A gap was not planted: the session refuses one before the record sees it. With 80% light rooms and fewer rooms, `phones`,
`commands-and-kicks`, `misbehaving-clients` and `reconnect-storm-with-failover` held every gate on real processes.

## Wrong guesses

| Guess | Finding |
|---|---|
| The game and the rollback are most of user space | They are 1 of 7.8 µs |
| With warm caches a frame takes 1.5 µs | Callgrind counts about 14,500 instructions, of which 10,000 are the session's, with predictions: sending 4,100, receiving 3,400, the tick 2,600 |
| Page walks limit the prefetches | Huge pages save 0.3 µs of user time, which the sum does not show. They are touched before the run, so they cause no stall |
| `skb_set_owner_w` is slow because servers write to the same socket | A second socket for sending changed nothing, and was removed |

Sending to a socket on loopback, in a C loop on one Xeon core, µs a datagram in three runs:

| `sendmmsg` with `IP_PKTINFO` | Connected sockets | Raw IP | `AF_PACKET` | AF_XDP |
|---|---|---|---|---|
| 1.5, 1.8, 2.2 | 2.1, 2.9, 2.9 | 1.8, 2.1, 2.4 | 1.0, 1.7, 1.6 | 0.9, 1.2, 1.2 |

Only one process can bind AF_XDP to a queue, and the shards share the interfaces, so they use `AF_PACKET`. On loopback both need
`route_localnet` and `accept_local`, which a test tool should not set on its host.

## What stands in the way

- **On loopback the kernel alone takes 5.1 to 5.8 µs.** A send runs the server's receive path too, and no function in it has over 3%.
- **On the rig the kernel is 31%:** sending 21%, receiving 7%, sleeping 3%. The other 5.4 µs are user space on that Xeon, and no function dominates.
  With the EPYC's 4.1 µs of user space the sum would be near 6.5 (extrapolated).
- User space is mostly the client's own netcode: time sync, repeats, hedging and two decodings of each entry. A player without those would be a second
  implementation, and would not send the same traffic in a failover. A profile-guided build was not tried on the shards.
