# A rolling restart of three servers halved admission

**Found by** a model developer of the directory, as a lead.

**Symptom.** Three servers of 90 rooms each admit 180, also after a crash. While one had drained they admitted 90.

**Cause.** A drained server is not expected back, so the other two reserved one of themselves. That reserve is useless: one server runs no room.

**Fix.** While fewer than three servers are alive, a drained one counts like a failed one.

**Test.** `a_rolling_restart_of_three_servers_does_not_lower_admission`, which failed first.
