# A witness lease did not expire while its device slept

**Found.** By reading the fix for recovery-released-result-discarded.md. `Instant` and `performance.now` stop during sleep on most systems, so a phone
that slept through a release woke with a valid lease, and could vouch for a log without the released entries.

**Fix.** `UdpSession` reads the system's clock that counts sleep. A browser has none, so its session adds any gain of the wall clock of 500 ms or more.
A game with its own transport must supply a clock that counts sleep: the core has no other evidence, and restarted servers have none either.

**Tests.** `web/test/session-clock.test.ts`, on mocked readings. `the_clock_includes_the_time_that_the_system_has_slept` tells the clocks apart only on a
machine that has slept. No real device was put to sleep, and only Linux was built.

**Cost.** In a browser, a step forward of the wall clock looks like a suspension of the app, after which the session takes the room's time again.
