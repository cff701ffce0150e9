# An upgrade beside a dead seed ended every live match

**Found** by a tester who upgraded four servers of `54a09d53`, one of whose seeds was dead. The manual says that matches resume without the import. All 16 players timed out instead, although each room had three running replicas. `bootstrap = never` did the same.

**Cause.** The founding needs every seed, and a node without a cluster id accepted no link. The existing test of an upgrade without a seed had no players.

**Fix.** An introduction also carries the cluster id from the earlier release's `members` file. Two nodes compare those unless both have the registry's. Releases without such an id count as one cluster, as they did themselves.
Letting an upgraded server found a cluster despite `bootstrap = never` was rejected: one stale disk beside empty seeds would found a second one. The manual names that step instead.

**Limit.** Data of 0.1.0 has no `members` file, so its matches still wait for the founding.

**Test.** `slow_a_running_match_continues_while_a_dead_seed_blocks_the_import`, on the fixtures of `96f8036` and `54a09d53`. It failed before the fix.
