# Removed threads counted as failed servers

**Found by** a model tester of the operator's tools.

**Symptom.** Three servers restarted with two threads in place of three. Keys got 503 for 70 s, and the listing for hours.

**Cause.** A node is unconfirmed until that same node confirms or hands over. A remaining thread adopted the replays of the removed one, and told nobody.

**Fix.** Once its publications are acknowledged, the adopting thread records a handover for each unconfirmed node of its server whose thread index it
has adopted. The [table of departures](ops-returning-server-revives-removed-members.md) spreads and stores it. That also works from an empty disk,
because the unconfirmed nodes arrive with the confirmations. So a lost server's replacement needs only its `id`, and not its thread count.

A thread count in each member's record would have changed the wire format.

**Test.** `a_server_with_fewer_threads_hands_over_for_the_removed_ones`. The random sequences on real processes draw the thread count at each start.

**Cost.** None measured.
