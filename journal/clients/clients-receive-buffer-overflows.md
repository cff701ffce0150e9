# A native loop of 1 Hz fell behind for good above 60 kB/s

**Found by** a model tester of the clients, as a lead.

**Cause.** After [the earlier fix](clients-slow-loop-falls-behind.md) a server sends such a loop up to 128 KB at once. Linux's default buffer holds 92 large datagrams, and each overflow restarted the send window at 3 KB. The test on virtual time has no such buffer.

**Fix.** On Unix, `UdpSession` asks for a buffer of 256 KB.

| Stream, real processes | Lag in frames after 30 s, before | With a buffer of 213 KB, Linux's default limit |
|---|---|---|
| 54 kB/s | 113 to 141 | 96 |
| 61 kB/s | 571 | 193 |
| 72 kB/s | 759 | 129 |
| 108 kB/s | 2,376 | 192 |

**Test.** `socket_holds_the_largest_send_window` fails without the fix.

**Limit.** On Windows the buffer keeps its default size. That was not measured.
