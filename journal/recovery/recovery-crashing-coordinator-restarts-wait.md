# One server that kept crashing or pausing kept a recovery waiting

**Found by** two model testers, of the recovery and seat fixes (also reported as `recovery-wait-restarts-at-each-pause`). After a power loss, with one server restarting every 8 s, up to 4 of 24 rooms had no frame after 64 s. With pauses, 3 of 6 had none after 80 s.

**Cause.** Our regression. The start of the 21 s wait was only in the coordinator's memory, and the same server coordinated each time.

**Fix.** Each replica counts the time, and the second longest count decides. [The original bug's entry](recovery-short-logs-end-together.md) has the attempts and the cost.

**Test.** `one_server_that_keeps_crashing_does_not_restart_the_wait`.
