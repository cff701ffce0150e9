# A server that crashed soon after each start kept a recovery from finishing

**Found by** a model tester with a record of requests, on real processes. `c8de75d` does not wait, and so does not have it.

**Symptom.** After a restart of all servers, one died 0.6 s after each start. Rooms with an absent player stayed paused for 6 minutes, and so did some with all their players.

**Cause.** The replicas [share the count](recovery-crashing-coordinator-restarts-wait.md) of the 21 s, but each new epoch also waited 750 ms for reports, and each restart began a new epoch.

**Fix.** Once the checks of one pause have together lasted longer than their wait, each further one is shorter by an eighth of the excess. So connected players get as long as the crashes allow, and one check finishes.

**Rejected.** Finishing at once after the 21 s would leave no time for the reports of clients of `c8de75d`, which count only within one epoch.

**Tests.** `a_server_that_crashes_soon_after_each_start_does_not_block_a_recovery` failed before. `a_player_who_returns_within_its_window_objects_during_a_crash_loop` checks the other side.

**Cost.** None without a crash loop. In one, only the time in which all three servers run counts toward the wait.
