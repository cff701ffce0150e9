# Native players without UDP

## Problem

Behind a firewall that drops UDP, a native client reported nothing for 60 s and lost its seat, although the browser gateway could carry it.

## How a token names the gateways

A game built with 96f8036 refuses a token with another version or with trailing bytes, and its backend does not know which build a player has.

| Option | Result |
|---|---|
| Token version 4 | Not built. It locks out shipped games. |
| A marker in the fourth address or the bootstrap name | Not built. It displaces a real address, and old clients would send to it. |
| A suffix of the settings' length-prefixed block, which every release skips | Chosen. It takes at most 12 bytes, and the largest token still fits 512 characters. |

The suffix is a rule, not a list: a port, and a stride for servers that share an IP address. A list would go stale when replicas move, and no
server knows another's gateway. The cost is that all gateways of a cluster need the same port, or regularly spaced ones.

## Certificates

The client verifies no certificate. A token has IP addresses and no room for a name for each server, and a game would need a root store on five platforms.
Verification would protect nothing: whoever intercepts the connection sees what any router sees of UDP. It would fail behind a firewall that inspects TLS,
and whenever a certificate expires. A gateway without certificate files now accepts TLS with its self-signed one, so the client has one code path.

## Handshakes

A non-blocking handshake would advance once in each rendered frame, run the key exchange on the game's thread, and need a test for a pending `connect`
that differs between systems. A thread for each attempt, as for name lookups, is shorter. It cannot be cancelled, so it checks after `connect` whether
it is still needed. Otherwise each client of a regional outage would cost three gateways a key exchange when the network returns.

rustls writes vectored, and a vectored write to a closed TCP socket can raise SIGPIPE. Rust programs ignore that signal, but a game in C would end when its server dies.
The stream therefore hides its vectored write. I found this by reading, and did not see it happen.

## Returning to UDP

The client never stops sending on UDP, and the server [streams to every validated path](../netcode/validated-paths.md). So the match's own traffic tests UDP, and
the return has no gap. A separate probe would pass filters that the match's datagrams do not.

## Not built

HTTP proxies, and a WebSocket for one server whose UDP port alone is blocked: a follower relays for that client.

A native player on WebSocket gets no allowance for its handshakes, as a browser does. After an outage, TCP's next SYN and three round trips count against its reconnect window.

## Measured

Real processes in network namespaces on idle cores, without added delay. With UDP dropped, nine joins took 278 to 288 ms, and the next input was confirmed 55 to 59 ms after the leader's death.
A block in a match moved 16 sessions to WebSocket after 266 to 298 ms, and none froze at a window of 30. On a real network I expect four to five round trips more, which I did not measure.
