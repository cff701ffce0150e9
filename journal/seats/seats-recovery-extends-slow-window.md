# A recovery extended the reconnect window of a 1 Hz room

**Found by** generated scenarios with absences around the window's limits: a player was seated after 21.15 s. More of them, with restarts of all three servers, reached 21.85 s.

**Cause.** Three allowances added up, each below the margin of 1 s. The log dates a contact up to a tick late. A recovery's leader took the newest frame as just confirmed, which is up to a tick more.
It also stored the log's date as a contact of its own, so its 0.7 s for redirects counted from there.

**Fix.** A recovery's allowances count from the earliest contact that the log permits. The log's own window still applies, and a burst of frames needs a pause of at least a tick, so no timely player is refused.

| Build | Generated scenarios with a late seat (simulated) |
|---|---|
| Before | 20 of 300 |
| Failed attempt: dating the newest frame by its commit, which a restarted leader does not know | 14 of 300 |
| Fixed | 0 of 900 |

A third of them had absences of 19.0 to 19.4 s, and the fixed build refused none.

**Test.** `a_recovery_at_1_hz_does_not_extend_the_reconnect_window` failed before the fix.

**Cost.** None known.
