# Finding servers that have moved, and saying why not

## Problem

A connected client follows its replicas, but a relaunch started from the token's three addresses. After all three servers had new
ones, even a relaunch from a fresh checkpoint timed out. `bootstrap-address` took only an IP address, which needs a load
balancer. A token with a retired secret got no answer at all, so it looked the same as a blocked network.

## Who resolves the bootstrap name

A server could resolve it when it issues a token, which needs no thread in the client. But those addresses go stale
together with the replicas'. So tokens carry the name.

The session has no I/O, and only returns the names that it needs. The UDP driver calls the system's resolver on a thread for each
lookup. One worker thread would be simpler, but a query to the previous network's name server can block for 30 s,
longer than the reconnect window. Up to eight lookups of a name overlap.

A name may list a fleet, dead servers included, so each result adds one address of each family. My first version drew it at
random. A virtual-time test with one live address among three then failed to reach it within its 10 s. The addresses
now rotate from a random start, which bounds the search, and the same test passes.

## An unknown secret

The server has no key in common with this client, so its notice cannot be authenticated.

| Option | Result |
|---|---|
| Fail on the first notice | One forged datagram ends a match. So does an old address that another cluster now has. |
| Only rename the timeout | Safe, but the player waits 60 s to hear what was known at once. |
| Fail a join after 3 s, given the hello's nonce from half of the known servers and no authentic answer ever | Chosen. A forger must see the hellos, and the real servers must stay silent for those 3 s. |

The notice has 17 bytes for a hello of 128, and shares the budget of the notices for unknown connections. A hello with a
known key id and a wrong MAC still gets no answer.

A join that nobody answers still takes `pause_timeout_ms`, because all three servers may be restarting.

## Checks

Real processes: three servers restart one after another on new addresses during a match, and three players relaunch. The times are in
[the manual](../../docs/internals/networks.md#measured-times). With a name server that never answers, the longest `advance` took 0.64 ms.

| Planted bug | What failed |
|---|---|
| A checkpoint's addresses are ignored | Only the relaunch from a checkpoint |
| Lookup results are ignored | Only the relaunch by host name |
| `advance` waits for a lookup | The join behind the silent name server |
