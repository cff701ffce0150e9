# The cost of a room-frame, second attempt

**Problem.** On sockets a room-frame costs about 43 µs, where 0.7 of the echo allows 34. On AF_XDP it costs 33 µs, where
twice ENet allows 20. This entry follows socket-path.md and af-xdp.md. **Neither goal was reached, and the total cost did
not change beyond the noise:** the gains below paid for giving up huge pages (latency-tail.md).

All figures are from real processes on 32-core AMD EPYC VMs, with the variants run in turn.

## Where the time goes

| Share of a server | Sockets, 250 rooms, busy machine | AF_XDP, 550 rooms |
|---|---|---|
| The event loop in the kernel | 72% | 26% |
| The receive thread | in the above | 26% |
| User space | 20% | 41% |
| WAL and archive threads | 8% | 4% |

Sending on sockets costs framelog 28 µs a room-frame and the echo 27 µs in profiles on the same busy machine, so the
peers' datagrams are about 1 µs. In user space, about a quarter is AES-GCM and a quarter is prefetching, which is the wait
for memory. `Room::advance` is a tenth, and no other function of a room exceeds a thirtieth. So 0.7 needs all of user space or
the WAL and half of user space, and no single change comes near.

## User space

User time over system time, at 300 rooms a server with three clusters running at once. Each row includes those above it.

| Change | Three runs | Verdict |
|---|---|---|
| Before | 0.393, 0.404, 0.430 | |
| `aes-gcm` 0.11 (`74c11b6`) | 0.398, 0.402, 0.444 | No gain at 8-byte inputs. Kept for large datagrams. |
| Sparse arrays moved out of the prefetched state (`6e9a059`) | 0.391, 0.414, 0.396 | Not separable: the cluster on these cores was overloaded in every run |
| Wake-up times apart from the rooms, and no step for an outdated timer (`c1beff6`) | 0.404, 0.373, 0.402 | Kept. With the row above, about 5% of user time, which is within the noise. |
| The result, with fat LTO and one codegen unit | 0.373, 0.364, 0.387 | Rejected: 1% of a server, for a serial link |
| The result, without prefetching | 0.485, 0.528, 0.527 | Prefetching stays: it saves a quarter of user time |

| Sealing, best of seven, ns | 16 bytes | 40 bytes | 1,150 bytes | Key state |
|---|---|---|---|---|
| `aes-gcm` 0.10 | 100 | 135 | 1,050 | 736 bytes |
| 0.11 with `aes` 0.9.4 (chosen) | 140 | 180 | 530 | 320 bytes |
| 0.11 with `aes` 0.9.2 | 90 | 130 | 470 | 848 bytes |

`aes` 0.9.4 copies its round keys into vector registers on every call, which costs small datagrams what the smaller state
saves. `ring` was 1.7 times as fast on a full datagram and no faster on a small one, but cannot verify a 12-byte tag.

## The turn

| Rooms per core and p99 above the round trip, three runs | One thread, 310 rooms | Four threads, 220 rooms each |
|---|---|---|
| A client queue of over 512 datagrams is sent at once | 393, 395, 346; 11, 13, 20 ms | 309, 315, 289 |
| A third of the queue is sent in each turn (`b775add`) | 393, 399, 339; 11, 9, 33 ms | 323, 310, 297 |
| Also one sync in 2.5 turns instead of 1.5 (`55c777c`) | 416, 402, 371; 17, 10, 50 ms | 325, 336, 320 |

Sending a whole queue took 4 to 8 ms, in which the next commits piled up and filled it again. Such turns fell from 40, 66 and 108 a
run to 0, 0 and 113, the last on a saturated core. Fewer syncs gained in all six pairs, 4% at the median, for 0.5 ms at p50.
The p99 of these runs is mostly the disk's interrupts (latency-tail.md). One sync in 3.5 turns cost 1.5 ms or more.

## AF_XDP

| 560 rooms a server, rooms per core | Three runs |
|---|---|
| As it is | 482, 474, 480 |
| Interrupt moderation of 200 µs (`88a4df9`, removed by `0939c80`) | 499, 494, 475 |
| 128 sends a turn instead of 48 | 486, 501, 385; the last lost 0.6% of inputs |

The receive thread's 11 µs are per packet: it copies each one and frees the sender's buffer. Moderation only replaces its
wake-ups by timer interrupts. af-xdp.md has the later trial of busy polling.

## Rejected on paper

- **One append and acknowledgement per batch, or GSO between peers.** Peer datagrams average 650 bytes, and their number is
  set by the turns, so the gain is a part of 1 µs, for a new wire message.
- **A leader that does not sync.** Every node also follows, so it would sync as often.
- **Ticks aligned across servers,** for one sync per burst. It needs synchronized clocks and forgoes the early close, which is worth 2 ms.

## The result

`2fad00d` and `dd5f996` in turn, 280 rooms a server, eight runs each:

| | Rooms per core | p99 above the round trip |
|---|---|---|
| Before | 336–396, median 380 | 7.1–8.0 ms, and once 51 ms |
| After | 360–425, median 385 | 7.9–8.9 ms |

At 300 rooms, on another VM, the new code was *worse*: 416, 383 and 361 with one invalid run, against 422, 399 and 393 with
none. On AF_XDP it gave 543, 501 and 499 against 517, 470 and 542.

`dd5f996` and `30b67a6` in turn, four runs each, on a VM whose host was busy during some of them:

| Rooms per core, and valid runs | `dd5f996` | `30b67a6` |
|---|---|---|
| Sockets, 280 rooms | 427, 410, 309, 402; 3 | 381, 355, 405, 412; 4 |
| Sockets, 300 rooms | 413, 352, 338, 418; 3 | 408, 381, 419, 376; 4 |
| Four threads, 920 rooms | 320, 304, 266, 330; 1 | 316, 305, 303, 309; 0 |
| AF_XDP, 500 rooms | 482, 478, 502, 509; 3 | 506, 395, 486, 519; 1 |

The cost did not change beyond the noise. The last two rows sit at the limit of 10 ms, where the machine decides whether a run is valid.

## What remains on sockets

Both at 280 rooms on a busy machine, in µs for each room-frame:

| | Sending | Loopback delivery | `epoll` | Receiving | User space | WAL | Total |
|---|---|---|---|---|---|---|---|
| Echo | 13.8 | 10.0 | 2.7 | 2.8 | | | 29.6 |
| framelog | 15.9 | 12.3 | 3.5 | 4.6 | 13.4 | 3 | about 54 |

0.7 of the echo is 42 µs, of which the kernel's network path takes 36. AES-GCM and the WAL take the other 6, which leaves nothing for
sequencing and replication.

## The client

Its p99 of 40 µs was first blamed on sharing a core with the load. On a core of its own it was 28 µs beside 450 rooms and
65 µs beside 1,500, at a mean of 7 µs in both. client-cost.md has the profile.
