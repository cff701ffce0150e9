# An older session won if the two sessions reached different replicas

**Found by** a model tester of the seat fixes. With starts 3 s apart and partial partitions, the older session took the seat of a playing one in 9 of 20 rooms.

**Cause.** Only a replica that had heard both sessions could order them.

**Fix.** Replicas report sessions' ages and their comparisons to each other. [The original bug's entry](record-older-session-supersedes-newer.md) has the attempts and the cost.

**Test.** `newer_session_wins_at_once_whichever_replica_each_session_reaches`.
