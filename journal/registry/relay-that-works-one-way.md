# The registry answered through a relay that worked one way

**Found by** simulator seed 2000007, after a change of the messages had altered its course: a creation took over 1 s beside a leader whose links dropped large datagrams.

**Cause.** The leader heard the server, directly and through each relay that the server tried, and so tried no relay of its own. It answered through the one that had delivered last, which was always the slowest, and whose link from the leader was dead too.
My first guess was that [calls to suspected nodes](../placement/requests-across-a-broken-link.md) had used up the budget for trials. A trace of the registry's datagrams showed none being tried.

**Fix.** A server that hears no answer says so in its datagrams. The receiver then also sends its next one through random relays, within the same budget.
This may be a cause of the slow creations that [remain behind a small MTU](registry-behind-a-small-mtu.md#what-remains); those seeds were not traced.

**Test:** `a_registry_leader_that_cannot_send_to_two_of_five_servers_delays_no_creation_by_a_second`, in which a creation took 2.7 s before.
