# A full thread needed 700 ms to leave its slow links

**Found** by the author of the [failover levers](failover-levers.md), by arithmetic. Their test had eight rooms.

**Symptom.** With 250 led rooms, the default admission limit, latency was normal 702 ms after the links became slow, against a target of 500 ms (simulated).

**Cause.** Bad links used the pace of a drain, 800 rooms a second.

**Fix.** Such a node hands over all of its rooms at once, which its followers must be able to take after a crash anyway: 372 ms. The longest stall is 54 ms with both.
A node that is overloaded among other unhealthy ones still moves nothing.

**Test.** `latency_is_normal_within_500_ms_after_the_links_of_a_full_thread_become_slow`.
