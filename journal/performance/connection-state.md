# A connection's state

**Problem.** In the frame path benchmark, a pass over a room's players built and copied a whole downstream message for each of them,
and finding a connection read a separate list of ids on the heap.

**Change.** The room's part of the status is built once in a pass and completed in place. The first four ids lie in the room. A connection is aligned, and
takes five cache lines, with its address validation on the heap. The cadence is computed only when the slack changes.

**The goal of two lines is missed.** The key, sequences and replay window take 48 bytes, the address 32, six times 48, and the send window 128. Each live
datagram updates that window's round trip and credit for repeats, so they are not cold. Times of 32 bits and a short IPv4 address were not tried.

| Delivery, the client codecs and the cipher, per room-frame under callgrind | Instructions | L2 misses |
|---|---|---|
| At `f15d712` | 14,100 | 133 |
| With AEGIS-128L, deferred frames and a turn in stages | 10,751 | 64 |
| With the steady forms and this change | 10,464 | 57 |
| Budget | 7,000 | 20 |

The last two changes were measured only together, and gain little. The cipher library alone takes 3,200 instructions, and a connection
with its send window 30 of the misses. Analog inputs were not counted.
