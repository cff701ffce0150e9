# Another thread of the same server counted as a second clock

**Found by** reading the code. It was not shown on a running cluster.

**Cause.** A [release, and the age of a recovery's promises](record-fast-clock-discards-result.md), must also be confirmed by a peer's clock, and the most advanced peer counts.
While a replica moves between two threads of one server, both are members of the room. If one of them led, a fast clock confirmed itself. The leader's measurement of its drift had the same flaw.

**Fix.** A node gives its rooms no clock of a thread of its own server. Every majority has another server, so no wait lacks its second clock.

**Test.** `a_thread_of_the_same_server_is_no_second_clock` failed before.

**Cost.** None.
