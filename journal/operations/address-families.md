# Address families

## Problem

A server had one client address. A player without its family stayed `Joining` for 60 s and then read "no progress". That
includes every IPv6-only network with NAT64, on which Apple requires apps to work. A wildcard listener on a host with two
addresses answered from the wrong one, which the manual left to the operator.

## The address of a server

| Option | Result |
|---|---|
| An optional second address in `Member` | Not built. Postcard adds a byte to each gossiped member of every cluster, and old `members` files need a conversion. |
| Two addresses with their own ports | Not built. A redirect to four replicas would take 131 bytes, more than the hello's 128, so it would amplify. |
| An enum of IPv4, IPv6, or both with one port | Chosen. Its first two variants encode like a `SocketAddr`, so stored data opens unchanged. The largest redirect takes 123 bytes, and the value takes 24 bytes of memory, not 32. |

## The race

The client names a replica by its primary address, and a `Route` below the link chooses where datagrams go. The
options other than the last were rejected by reasoning, not built:

- **A link for each address.** Hedges would go to the same server twice, and a replica keeps only four connections per token.
- **One address at a time, in rotation.** After an outage, half of a single-family player's probes would go nowhere, and
  a brief return could miss its reconnect window.
- **Always follow the source of the latest answer.** The server already follows the client. With both following, any
  pattern of two paths circulates for ever with the period of the round trip, and each change is a new path challenge.
- **Copies of the same sealed datagram to all addresses, until the first answer.** Chosen. The replay window discards the
  slower copies, and the existing path validation does the rest, so the server needed no new logic.

A race starts at the second hello, when an answer is 150 ms later than the round trip, or when the
[stream stops](../testing/rare-failures.md#its-stalls) for 150 ms. Racing from the first hello would
save an IPv6-only player 100 ms once, but a welcome to two addresses validates neither, which costs each dual-stack player a round trip.

The NAT64 prefix comes from `ipv4only.arpa`. Guessing `64:ff9b::/96` would miss network-specific prefixes, and would
double the probes of every interrupted IPv4 player. The lookup starts after 250 ms of silence, not at each join, so an
ordinary session starts no thread.

## The source of a reply

A table from client to local address would cost a lookup for each datagram, need expiry, and let a forged datagram
redirect a player's replies. Instead the index of the local address travels in the flow information of the source address,
and so changes only with an authentic datagram.

I had guessed that `IP_PKTINFO` costs under 100 ns. Real sockets on loopback, on a busy machine: the median time to receive and
answer one datagram, in batches of 32, in four alternating runs.

| Socket | ns |
|---|---|
| Without control messages | 3,554, 3,557, 3,740, 3,613 |
| With them | 3,790, 4,043, 3,958, 4,003 |

That is 6 to 14%, so `0.0.0.0` on a host with one IPv4 address skips it. `[::]` always pays, with one family too.

## Cost with one family

Simulated, 12 four-player rooms for 20 s under Callgrind, before and after `ad180ac`. One run each, since the run is deterministic.

| | Before | After |
|---|---|---|
| Bytes per player and second, up and down | 3,518.8 and 2,546.0 | The same |
| Server instructions: turns, client and peer datagrams | 1,222.5 million | 1,224.4 million |
| Client instructions: sending and receiving | 813.0 million | 821.9 million |

The client pays about 100 instructions per frame. I did not trace the server's 0.16%: its frame path has no new logic.

## Checks

The times are in [the manual](../../docs/internals/networks.md#measured-times). The tests' NAT64 is a UDP translator on sockets, with a
network-specific prefix; it translates no ICMP. Of seeds 7,000,000 to 7,000,999 with the variation forced on, 949 had dual-stack
servers, and none failed. The simulator has no NAT64 and no name lookups.

| Planted bug | What failed |
|---|---|
| No race | The IPv6-only join on real processes, and 11 of 40 seeds, of which 11 were dual-stack |
| Lookup results are ignored | The NAT64 join |
| The kernel chooses a reply's source | Every join in both tests with a wildcard listener |
