# Polling the queue, and the modes of AF_XDP

**Problem.** On AF_XDP a receive thread that the interface wakes every 250 µs took 6.6 to 7.0 µs of a room-frame's 22 to 24. A driver
that refused the XDP program ended the start, so `--io xdp` worked on few cloud machines without changes to their queues.
af-xdp.md had rejected both polling and generic mode. On a rig where no sender runs its receiver, a minimal server took 8 to 9 µs polled, 10 in
generic mode, 12 to 15 when it only sent on AF_XDP, and 20 to 25 on sockets.

## Gain

Real processes on the switched rig, an idle 32-core AMD EPYC VM, three servers of 300 rooms, three runs in turn. The same binary, in native mode.

| | µs a room-frame | Of those, the receive thread | p99 above the round trip, ms |
|---|---|---|---|
| A receive thread every 250 µs | 23.8, 24.3, 22.3 | 6.9, 7.0, 6.6 | 8.4, 9.2, 7.9 |
| The event loop polls | 19.9, 22.1, 18.3 | 0.0 | 7.6, 7.9, 7.4 |

## Who defers the interrupts

Polling gains only while the interface leaves its interrupts off between two turns (`gro_flush_timeout`, `napi_defer_hard_irqs`).

| Option | Verdict |
|---|---|
| The server sets both | They delay all traffic of the machine, and would stay after `kill -9`. No real card was available to try that on. |
| A flag | Without the settings it only adds system calls, and the settings without it add up to their timeout to each hop. |
| **The operator sets both, and the server polls if it finds them** | Built. It cannot be half on, and it serves `--io socket` too. |

No arrival wakes a thread on such an interface, so an idle loop polls every 250 µs.

## Which socket polls

A socket can poll only the queue whose NAPI id it holds.

| Option | Verdict |
|---|---|
| The AF_XDP socket | It has an id only with drivers that link their queues to NAPI instances. veth does not, so this could not be tested. |
| io_uring with a list of ids | Its budget is fixed at 8 packets, and containers forbid it. Not built. |
| **The port's kernel socket** | Built. It is read in every turn anyway, and takes the id of its first datagram with any driver. |

So a port's own queue enters the program's map only after the kernel socket has had a datagram. All other queues are redirected from the start,
so that datagram is from the right one. The socket is bound again after the program is attached, because that may replace the queues.

**Wrong guess:** that a datagram over loopback leaves the socket without an id. The field shares its storage with the sending CPU's number, which
the socket then keeps for good as an invalid id. The first version waited for a valid id, and with two threads, whose peer sockets hear each other
first, it left 11,011 datagrams on the kernel path instead of about 1,500. The fault test on a polled interface showed that. Now any first datagram ends the wait, and the
loop polls through its client socket before it reads the peers. A client socket whose first datagram comes from the gateway, or whose
interface was reconfigured, polls nothing, and its queue falls back to the timer. Binding again at run time would repair that, at the risk of
losing the port. It is not built.

With several queues and no steering by port, a packet waits for the turn of the thread that polls its queue, and then for that of its own thread.
The fault test runs that way, but its latency and cost were not measured.

## Peers

Peer datagrams use AF_XDP if their port has the players' address. At three servers they are a few percent of the packets, but a fleet has up to 0.8 a room-frame,
and one costs about 5 µs on a kernel socket. Peers on an address of their own stay on sockets, since that address usually has another interface.

## The fallbacks

af-xdp.md rejected them because the operator would get less than was asked for without knowing. The log now has the mode and the error of the next better one,
with the commands that remove it. Generic and send-only mode bind in copy mode: in zero-copy mode a driver would receive the queue's whole traffic into
the packet memory, which in send-only mode has no receive buffers. The tests reach each mode through its real cause, a driver's refusal or a missing capability.

## Next hops for many players

All players of the earlier benchmark had one address, which hid a cost: each address was looked up again every 3 s, with two netlink calls, a wake-up
and one datagram through the kernel. That datagram only has to confirm the neighbor, which the players share. Now each neighbor gets one every 3 s, and each
address is looked up once a minute. Changes of links, neighbors, routes and rules arrive as notifications within 25 ms.
With an address for each of 3,600 players, the lookup threads then took 0.1 to 0.2 µs a room-frame in the first seconds of the matches. They were not measured alone before.

Send-only mode took 29.1 to 30.6 µs at 300 rooms, against 32.4 to 39.0 on sockets and 23.7 to 24.7 in native mode ([method](less-waiting.md#the-chosen-steps)). Generic mode passes the fault
test, but its cost in the product was not measured.
