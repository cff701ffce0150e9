# A connection's state

**Problem.** In the frame path benchmark, a pass over a room's players built and copied a whole downstream message for each of them,
and finding a connection read a separate list of ids on the heap.

**Change.** The room's part of the status is built once in a pass and completed in place. The first four ids lie in the room. A connection is aligned, and
takes five cache lines, with its address validation on the heap. The cadence is computed only when the slack changes.

**The goal of two lines is missed.** The key, sequences and replay window take 48 bytes, the address 32, six times 48, and the send window 128. Each live
datagram updates that window's round trip and credit for repeats, so they are not cold. Times of 32 bits and a short IPv4 address were not tried.
