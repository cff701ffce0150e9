# `results expire` leaves out outages

**Found by** a model tester on real processes. A room ends, all servers stop for 20 s, and `older_than_s: 15` keeps its result. It is open, and has an expected failure.

**Cause.** Ages are on the registry's clock, which stops without a leader.

Only a wall clock can measure a full stop. To the servers, a stop of a day equals a restart of a second at which their wall clocks step by a day, as when a host boots with a wrong time and is corrected.

| Option | Verdict |
|---|---|
| Each leader logs its wall clock, and the difference counts as an outage | One leader whose clock is a day behind makes the results of its term a day old. An hourly expiry then deletes them unread, for good |
| Compare each result's `ended_at` with the time of the request | The same for any room's leader or the requested server, and 8 more bytes for each row |
| Count what running servers have measured on their monotonic clocks | Safe, but misses every full stop, so the caller could still not rely on the age |
| **Keep the registry's clock** | Chosen. It errs toward keeping a result, and a later request corrects that |

None of the first three was built.
