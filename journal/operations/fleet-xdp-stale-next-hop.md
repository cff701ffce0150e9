# With `--io xdp`, a router failover stalled every player for up to 3 s

**Found by** a model tester of the fleet. The next hop changed its link-layer address and sent a gratuitous ARP. Players stalled for up to 2,766 ms, and for 38 ms on sockets.

**Cause.** `NextHopCache` kept each address for 3 s, and heard of no change.

**Fix.** The lookup thread subscribes to the kernel's neighbor and route notifications, and reads them every 25 ms. A changed neighbor removes the entries that use it. A changed route,
or a lost notification, removes all. Datagrams without an entry go through the kernel. Lookups and changes share one queue, so a change always follows the lookups that it outdates.

Clearing the cache at every neighbor notification was rejected: the kernel also reports each change of a neighbor's state, which would send all traffic through the kernel every few seconds.
One socket for requests and notifications was rejected too, because an overflow could drop the reply that the thread waits for.

**Test.** `xdp_follows_a_changed_neighbor_or_route_before_the_next_refresh` fails without the fix.

**Cost.** One more descriptor for each port, and 40 wake-ups a second of its lookup thread.
