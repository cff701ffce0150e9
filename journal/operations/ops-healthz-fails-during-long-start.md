# `/healthz` failed while a large archive was read

**Found by** a model tester of operations. With 1.8 million retained results it failed for 7 to 19 s at each start, so a watchdog would have restarted the server for ever.

**Cause.** It asked event loops that did not run yet.

**Fix.** A thread counts as healthy while it reads its WAL and archive. `/readyz` and `/metrics` still fail, and name that cause.

**Test.** `a_start_on_a_full_disk_waits_for_space_and_is_healthy_while_it_restores`.

**Cost.** A disk that hangs during the start shows only in `/readyz` and the log.
