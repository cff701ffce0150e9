# Links that flap at the tick rate stall a room

**Found by** simulator seed 60002335, at 20 Hz with a period of 56 ms.

**Cause,** by reading. While at most 256 bytes are unacknowledged, each append repeats them all and restarts the reply timeout. If that exceeds a tick, the [urgent probes](flapping-leader-links.md) never begin,
and every append or its acknowledgement meets the same part of the period. The stall lasts about 330 ms.

**Not fixed.** Without that restart, any sync of over 40 ms on both followers would start up to 32 probes for every room. That needs measurements under overload.

**Test.** `known_issue_links_that_flap_at_the_tick_rate_meet_the_stall_limit`.
