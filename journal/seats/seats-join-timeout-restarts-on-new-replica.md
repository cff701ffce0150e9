# The join timeout starts again

**Found by** a model tester of seats and results. After a rolling restart, a room with a timeout of 30 s started after 53 s.

**Cause.** The deadline ran from the creation or restoration of the leader's replica.

**Fix.** The replicas of a waiting room store and exchange its age, as they do for a [spectator's delay](seats-delayed-spectator-stalls-in-deploy.md). A leader that
hears of a higher age moves its deadline forward, but keeps its 2 s for claims.

**Test.** `join_timeout_runs_from_the_creation_through_restarts` failed before the fix.

**Cost.** From its second second on, a waiting room costs each replica one WAL record and two messages a second.
