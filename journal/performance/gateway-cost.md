# The gateway's cost, and the other paths that users call

**Problem.** A gateway core was documented to carry 450 WebSocket or 270 WebTransport players. The target was twice that, and the goal 1,200.

**Result: the target is missed, and the gateway is unchanged.** The old figures were from a third of this load, on a busy machine. The same code carries about 620 and 440.

## Trials

Real processes on an idle AMD EPYC VM: `framelog cluster --gateways` with WALs on tmpfs, and `browser_load` with 1,200 WebSocket players without TLS, or 900 WebTransport
players. Three alternating runs. The trials are in b3e45911.

| | WebSocket players a core | Round trip p50, ms | WebTransport players a core | Round trip p50, ms |
|---|---|---|---|---|
| Unchanged (2b161c60) | 616, 672, 611 | 3.0, 2.8, 3.2 | 437, 472, 429 | 5.2, 4.3, 4.9 |
| One idle timer in place of one for each datagram, a smaller read buffer, and no polls of idle streams | 540, 652, 668 | 3.6, 2.7, 2.8 | 378, 497, 485 | 7.3, 4.4, 4.4 |
| Also turns of 1 ms | 554, 673, 628 | 5.2, 4.4, 4.2 | 497, 498, 501 | 5.4, 5.9, 6.0 |

**Wrong guess:** that wakeups are the cost, as they were in the server. A thread at 60% already finds several datagrams in each poll. Turns gain 14% for WebTransport
and nothing for WebSocket, and they add 1 to 1.5 ms to a round trip. Two of their three WebSocket runs had more late inputs (62 and 102, against at most 15). All of it was removed.

WebTransport's round trip had a p99 of 23 to 39 ms without any change. Whether the gateway or `browser_load` causes that is unknown.

## Where the time goes

One profile each, on a busy Intel Xeon VM. A player-frame is one message up and 0.64 down, and each crosses two sockets of the gateway.

| Share of the gateway's time | WebSocket, 28 µs | WebTransport, 37 µs |
|---|---|---|
| Sending to the browser | 16% | 18% |
| Receiving from it | 15%, of which 11 are TCP's acknowledgements | |
| Sending to the server | 15% | 13% |
| `epoll` | 9% | 4% |
| The rest of the kernel, with the other receives | 13% | 6% |
| User space | 32% | 59% |

No function in user space has 3%. On loopback each send also runs its receiver's stack, which a real browser's would not.

Doubling therefore needs two redesigns together, and neither was built. The gains are estimates from these shares.

- **A queue between the gateway and the event loop, in place of loopback UDP:** a quarter of the gateway's time, and the server's own kernel time for these players.
  It must be free of locks, because the gateway's threads run under `SCHED_IDLE`.
- **One loop for each thread on `quinn-proto` and `rustls`, without tasks:** a fifth to a quarter.

## The floor

A second profile of the unchanged gateway, with `perf` on `cpu-clock`: one thread on a reserved CPU of a busy Intel Xeon VM, `browser_load` over loopback, and no TLS for WebSocket. One run of each without the profiler gave the first row, at 73% of the core.
The floors are extrapolated from the profile's shares, not measured with a minimal program.

| | WebSocket, 400 players | WebTransport, 240 players |
|---|---|---|
| Players a core; µs a player-frame | 546; 31 | 329; 51 |
| Round trip p50 and p99, ms | 4.2, 8.1 | 4.1, 6.1 |
| System calls towards the browser | 34%: `tcp_sendmsg` 19, `tcp_recvmsg` 16, of which 10 send acknowledgements | 24%: `sendmsg` 20, `recvmmsg` 4 |
| The loopback hop to the server | 17% in `udp_sendmsg` and `udp_recvmsg` | 16% |
| `epoll`, and the rest of the kernel | 19% | 5% |
| User space | 30% | 55%, of which about 35 are quinn's two drivers, and under 2 AES-GCM |
| Players a core if user space cost nothing but encryption | 780 | 710 |
| The same without the loopback hop | 1,030 | 1,150 |

A player-frame needs 3.3 reads and writes: one read and one write up, and 0.64 of each down. **No change in user space reaches 900 WebSocket players on this machine**, and without the loopback hop user space would still have to shrink by three quarters.
WebTransport's 540 need under a third of today's user space, which is mostly the QUIC library's. So neither was attempted. An earlier pair of runs gave 803 and 593 players a core, but with round trips of 43 and 550 ms, and is invalid.

## The other paths

Real processes on the busy Xeon VM with data on tmpfs, one run, at a0de2dc7. A catch-up is the slowest of the quarter of the players that return.
Its limit is a round trip and a tick, on links without a bandwidth limit.

| Catch-up, ms | 2 s away, RTT 40 ms | 18 s, 40 ms | 18 s, 150 ms |
|---|---|---|---|
| Limit at 60 Hz | 57 | 57 | 167 |
| 2 seats of 1 byte at 30 Hz | 178 | 164 | 374 |
| 4 seats of 8 bytes at 60 Hz | 179 | 183 | 419 |
| 8 seats of 128 bytes at 120 Hz, changing in every frame (2.2 MB in 18 s) | 332 | 1,623 | 2,824 |

Up to 100 ms of each is the wait for the client's next probe.

| Request, ms | p50 | p99 |
|---|---|---|
| `/healthz`, as the limit | 0.4 | 1.7 |
| A replay of up to 14 KB; the first download of each, then the second | 1.1 to 1.2 | 28, then 1.9 |
| A replay of 3.7 MB; the same | 67, then 56 | 95, then 105 |
| An empty page of the feed | 5.1 | 6.9 |
| A page of 100 results; of 1,000 | 3.6; 14 | 7.0; 19 |

The feed gives 65,000 results a second, and a region ends 833 matches a second. A download waits for each chunk of about 32 KB before it asks for the next, which
gives 60 MB/s here and less between zones. It stays so, because the chunks pass through the event loops that confirm frames.

The client's frame is that of a synctest, with warm caches and without a game, so it shows each binding's cost for its requests. [client-cost.md](client-cost.md) has a live session's.

| p50 in µs, three runs | 2 seats of 1 byte, rollback 1 | 4 of 8, rollback 3 | 16 of 64, rollback 8 |
|---|---|---|---|
| Rust | 0.3, 0.3, 0.3 | 0.4, 0.4, 0.4 | 1.1, 1.1, 1.2 |
| C# on .NET 8 | 1.5, 1.4, 1.5 | 3.3, 1.9, 2.0 | 7.3, 4.0, 4.2 |
| WebAssembly in Node.js 20, before | 13, 24, 24 | 20, 35, 38 | 52, 51, 99 |
| **After** | 8, 12, 15 | 12, 16, 22 | 31, 32, 53 |

The browser binding had the largest gap, and almost none of it in WebAssembly. Each call created a closure, a list and a typed array, and each set of seats a
list of all 16. The rest is mostly the objects that its API returns, among them a copy of each seat's input.
