# Browsers reach the UDP path through a gateway

## Problem

Browsers have no UDP. They must share rooms with native players, run the same client core, and not slow the UDP path.

## Where the browser's transport ends

| Option | Why or why not |
|---|---|
| QUIC and WebSocket inside the node's event loop | Saves a loopback hop, but puts TLS handshakes and TCP stalls on the thread that confirms frames, and gives the simulator a second client path. Not built |
| A separate proxy fleet | One more thing to deploy, and a proxy's death would be a new fault that hits rooms whose servers are healthy. Not built |
| **A gateway in each server process that forwards sealed datagrams to that server's own ports** | Chosen. The node cannot tell a browser from a native client. The gateway dies with its server, so failover needs nothing new. It holds no key and cannot be used as an open proxy |

## WebSocket first, then WebTransport

The obvious order is WebTransport with a fallback. It costs a timeout wherever QUIC is blocked, and a development
cluster would need some side channel for the hash of its self-signed certificate. So the client opens the WebSocket,
plays on it at once, gets the hash as its first message, and switches when WebTransport is up. To the server the switch
is a NAT rebinding, which it handles anyway. The cost is that a network that passes QUIC but blocks TCP gets nothing.

A full framelog datagram has 1,200 bytes, which is more than a QUIC datagram holds before path MTU discovery. Lowering
the protocol's limit would tax native clients, so the rare large datagram goes on a one-shot stream.

## One binding instead of two

`wasm-bindgen` would have meant a second wrapper around the client and a command-line tool whose version must match
the crate's. The C ABI already needed a variant without I/O, for engines with their own sockets, so the npm package
calls that, compiled to wasm32. The price is that TypeScript reads the structures by word offset; every field is 32 bits
wide to keep that trivial. The module was 2.9 MB with the workspace's release profile, and is about 240 kB stripped and with
fat LTO.

## Does it slow the UDP path?

### First measurement, at niceness 10

Real processes: three one-core servers, 100 rooms, 7 s measured, probes at 20 ms RTT, runs alternating without and with
300 WebSocket connections that together send about 13,500 unauthenticated datagrams a second and reconnect every 5 s.
The machine was busy on its other cores, so p99 is noisy. Probe latency in ms:

| Gateway threads | Load | p50 | p99 |
|---|---|---|---|
| On the server's core | none | 24.1, 23.9, 23.9 | 32.0, 34.6, 32.4 |
| On the server's core | 300 connections | 25.3, 25.2, 25.1 | 44.0, 37.1, 34.0 |
| On another core | none | 23.9, 23.9, 23.8 | 40.4, 27.0, 28.0 |
| On another core | 300 connections | 24.8, 25.1, 25.0 | 34.6, 32.5, 27.9 |

No probe input was missed in any run. I expected the low priority to hide the gateway entirely, and that was wrong on a
shared core: p99 rose in all three pairs, by 2 to 12 ms. On another core no p99 effect stands out from the noise. The
1.1 to 1.2 ms at p50 remains there too, so it probably comes from the node receiving half as many datagrams again and
not from the gateway; the control, the same load over plain UDP, was not run. `SCHED_IDLE` is the next thing to try for
the shared core, at the risk of starving browser players. WebTransport load was not measured.

### With a control, and under `SCHED_IDLE`

The first measurement lacked a control and used unauthenticated datagrams. `browser_load` now plays real sessions over
UDP, WebSocket or WebTransport. Each of three servers is confined to one core with its gateway, the WALs are on tmpfs
because other programs were using the disk, and `framelog run --api` measures 100 native rooms for 7 s beside 400 such
players. The machine's other cores were busy and p99 moved by several milliseconds between equal runs, so I also read the
event loops' run queue delay from `/proc/PID/task/TID/schedstat`, which is far steadier.

| 400 more players | Gateway policy | Native p99, ms | Event loop's wait for its core, µs per wake-up |
|---|---|---|---|
| None | | 23.7, 23.8, 25.6 | 3, 5, 5 |
| UDP | | 25.3, 25.6, 27.4 | 5, 8, 10 |
| WebSocket | Niceness 10 | 26.4, 25.7, 31.1 | 31, 24, 53 |
| WebSocket | **`SCHED_IDLE`** | 25.5, 25.6, 28.4 | 8, 10, 24 |
| WebTransport | Niceness 10 | 25.7, 25.7, 30.7 | 31, 32, 45 |
| WebTransport | **`SCHED_IDLE`** | 25.2, 25.3, 27.9 | 11, 12, 20 |

- The 1.2 ms at p50 that I had put down to "more datagrams" appears with the UDP control too. It is the cost of twice
  the rooms, not of the gateway.
- `SCHED_IDLE` alone cuts the wait to between a half and a quarter, and the worst p99 increase over the control from 3.7 ms
  to 1.0 ms.
- I expected it to remove the large outliers, and it did not: with either policy, WebTransport runs often had a p99 of
  29 to 32 ms (7 of 9 runs). With `MIMALLOC_ALLOW_THP=0` three of three had 25.1 to 25.2, which pointed at huge-page
  faults. Servers no longer use huge pages, and the table is from after that change. They may also explain the 12 ms of the
  first measurement.
- `SCHED_BATCH` with niceness 10 was no better than niceness alone (32.4 against 29.7 ms, one noisy run).
- Keeping the gateway off the event loops' cores was not built. It needs a spare core, and with one the kernel already
  places the threads apart.

The price is paid by browser players when a core is full. With 800 WebTransport players the three cores were saturated under
either policy; their late inputs were 0.2%, 0.8% and 6.6% at niceness 10, and 0.6%, 7.5% and 0.3% under `SCHED_IDLE`, so no
difference shows through the noise. The demo page with Chromium and all servers on two cores had a round trip of 46 to
61 ms at niceness 10 and 43 to 52 ms under `SCHED_IDLE`, with 40 ms added, and at most 2 missed inputs in 8 s with either.

## Found on the way

- Each WebSocket connection holds two descriptors. Without a cap, browsers could exhaust the process's limit, the next
  WAL segment would fail to open, and the server would exit. The gateway now leaves 2,048 descriptors alone.
- In the core the bytes of a missed seat are unspecified, and Rust's enum hides them. C has only a bit mask, so the
  binding zeroes them: a game that forgets the mask stays in sync.
- In headless Chromium with software rendering the page showed a round trip of 114 ms with 80 ms added. The likely
  cause is that timers and datagram callbacks wait behind drawing on the main thread; this was not profiled. The same
  run showed a 67 ms pause in confirmations at a SIGKILL, with no frozen tick and no missed input (real processes, one run).
