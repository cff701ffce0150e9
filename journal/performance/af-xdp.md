# AF_XDP

**Problem.** The kernel's UDP stack is about two thirds of a server's CPU time. A prototype echo on AF_XDP cost less
than half as much per datagram, but it took every packet on one queue, needed static ARP entries, and was built with
libxdp. The product must share an interface, serve several threads and queues, and build with Rust alone.

## Decisions

| Question | Options | Choice |
|---|---|---|
| The XDP program | C and clang; Rust and a BPF toolchain; a committed object file; instructions assembled at start | Assembled at start: about 30 instructions, with the address and ports as constants. It is attached by a BPF link, so `kill -9` detaches it. |
| Threads and queues | Steer each port to one queue with n-tuple filters; hand packets between threads; one socket per port and queue | One socket per port and queue. veth has no n-tuple filters, and a hand-over costs a wake-up. The sockets of one queue must share a fill ring, so they take a lock once per batch. |
| A flood on the players' port | Peers on kernel sockets; enough buffers for all rings | Enough buffers: the fill ring holds more than all receive rings together, so one full ring cannot starve heartbeats. A test floods one port and uses the other. |
| The next hop | The source MAC of received packets; the kernel's tables | The kernel's tables, over netlink, on a thread of their own. A learned address is unauthenticated, and wrong under asymmetric routing. |
| Unknown or stale neighbors | Speak ARP and NDP; let the kernel do it | The kernel socket stays bound. It sends until the lookup answers, and one datagram every 3 s after that, which keeps the neighbor entry confirmed. |
| Receive checksums | Verify UDP; rely on the AEAD tag | Only the IPv4 header is verified. veth hands over packets whose UDP checksum was left to hardware. Sent checksums are complete, and the tests' kernel sockets verify them for every size. |

Only the chosen options were built.

## Gain

Real processes on the veth rig, three servers, rooms per core with receive threads counted, three runs in turn at
`269e88d`:

| Program | Sockets | AF_XDP | Gain |
|---|---|---|---|
| Echo | 491–527 | 1,374–1,465 | 2.7× |
| framelog | 294–308 | 500–525 | 1.7× |
| ENet | 414–428 | | |

## Why it is not twice ENet

Twice ENet is 840 rooms per core, or 19.8 µs per room-frame. The bare AF_XDP echo takes 12.1 µs of that. framelog takes
32.7 µs: 21.0 in the process, 11.0 in the receive thread and 0.7 in the file system's threads. So everything beyond
moving the players' packets costs 20 µs, and would have to cost 8.

- In a profile of the process, half was user space, mostly waiting for room state to come from memory (before the
  prefetching of socket-path.md). 39% was the kernel, and 9% the WAL thread. AES-GCM was about 4%, and the headers,
  checksums and rings of this back end about 2%.
- The largest kernel item, 12%, is the interrupt that wakes the *players'* receive thread. veth also copies each
  received packet twice and frees the sender's buffer in the server's receive thread. A card with zero-copy support does
  none of this, so the rig understates AF_XDP. No such card was available.

## What failed

- **Interrupt moderation** (`gro_flush_timeout` of 100 µs with `napi_defer_hard_irqs`, commit `089fd7e`). The receive
  thread's profile was 39% context switches and wake-ups, so this looked like an easy gain for every contender. The timer
  woke the thread as often as the packets had: framelog reached 440–495 rooms per core without it and 443–525 with it.
- **The first run lost 1.3–1.7% of inputs.** All rooms shared one tick phase, and AF_XDP sends a burst faster than the
  other end of a veth pair empties its 256-packet ring. Sockets had been slow enough to hide this. See tick phases in
  socket-path.md and benchmark.md.

## Busy polling (`d0b4148`, removed by `67bfed8`)

The receive thread is a third of the cost, so the event loop was made to poll the queue itself (`SO_PREFER_BUSY_POLL`). The trial also
polled the players' queues on a timer, so that a server never pays for waking them, and put the players behind the router, which frees
their send buffers as a card would. Each row includes those above it. Three runs in turn, on a host that withheld up to 1.2 cores;
every framelog run missed the latency limit, so only the ratios say anything.

| Rooms per core | framelog at 400 rooms | ENet at 350 | Ratio |
|---|---|---|---|
| The rig as it is | 419, 421, 390 | 401, 372, 380 | 1.03–1.13 |
| Players' queues polled every 100 µs | 430, 409, 390 | 416, 376, 386 | 1.01–1.09 |
| Busy polling | 442, 394, 409 | 388, 375, 380 | 1.05–1.14 |
| Routed players | 524, 482, 452 | 428, 410, 416 | 1.09–1.22 |

Busy polling removes the receive thread and moves its work into the event loop, whose p99 rose from 10–17 ms to 32–57 ms above the
round trip. The work is per packet, wherever it runs. The last row gains about 15%, but it changes the rig and not the product, and ENet
gains 9% from it. veth also gives an AF_XDP socket no NAPI id, so the trial had to poll through a kernel socket, and the form that a
real card needs could not be tested.

## Where it would be deployed

All of the above ran on veth at an MTU of 1500, with at most four queues. A cloud machine differs in four ways.

| Fault | Cause | Change |
|---|---|---|
| "Numerical result out of range" at MTU 9001 | A packet can then span several buffers, and a driver refuses a program that has not declared that it accepts those. | The program is loaded with `BPF_F_XDP_HAS_FRAGS`. It reads only headers, and the kernel drops a redirected packet that exceeds a 2 KiB buffer. The tests now run at MTU 9001, and send datagrams of 3,000 and 8,900 bytes. |
| ENA and gVNIC refuse the program | They need a free transmit queue for each one in use, and a small MTU unless their version has multi-buffer XDP. | The error has the `ip` and `ethtool` commands with this interface's numbers. Neither card was available: the limits come from the drivers' sources, and only the message is tested. |
| 16 threads on 32 queues run out of files | They need 1,024 sockets, which is the usual soft limit. | The soft limit is raised by that number. Only a port's one sending socket now has transmit buffers: by calculation, that server locks 1.2 GiB instead of 3.1. |
| No huge pages for the packet memory | `PR_SET_THP_DISABLE`, set for the heap (latency-tail.md), overrides `MADV_HUGEPAGE`. | They are enabled while the memory is registered, which allocates all of it. Its own gain was not measured. |

Two options were not built. Attaching through netlink would return the driver's own error text, but only a BPF link detaches the
program after `kill -9`, and ENA's text just refers to `dmesg`. Falling back to generic XDP would always start, but that mode allocates
a socket buffer for each packet, so the operator would silently get less than was asked for.
