# A leader whose round trip stays under 30 ms keeps its rooms

**Found by** the author of the [failover levers](failover-levers.md), by reading. A model reviewer reproduced it. **Open.**

**Symptom** (simulated). With 8 to 14 ms added to each direction of a server's links, it kept its four rooms, and their latency stayed raised until the run's end. With 18 ms they moved, and latency was normal after 390 ms.
No probe missed an input, and no stall exceeded 54 ms.

**Cause.** A round trip under 30 ms counts as healthy. No fix was tried.

**Test.** `known_issue_latency_is_normal_within_500_ms_after_a_leaders_round_trip_has_risen_to_25_ms`.
