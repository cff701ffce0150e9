# A stopped server clock made a relaunch lose to its dead predecessor

**Found by** a model tester of clients' records. After the leader was paused for 5 s together with its clock, the only live session got `Superseded`, in 20 of 20 runs.

**Cause.** Our regression. The first order of sessions compared starts that it estimated on the server's clock.

**Fix.** A session is refused only with a proof that it is older, which a stopped clock cannot produce. [The original bug's entry](record-older-session-supersedes-newer.md) has the attempts and the cost.

**Test.** `session_that_starts_while_the_local_clock_is_stopped_is_not_older`.
