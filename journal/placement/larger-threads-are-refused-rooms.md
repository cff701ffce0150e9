# Creations are refused after servers with much larger threads join a full cluster

**Found by** a model tester, on real processes. `c8de75d` has it too.

**Symptom.** Six servers with two threads of 10 rooms are full. Three with one thread of 100 rooms join, one in each zone, which raises the limit from 80 to 280. Then 29 of 60 creations gave 503 `at_capacity`.
With retries the cluster reached 270 rooms. With ten threads of 10 rooms on each new server, 4 of 60 were refused.

**Cause,** by reading. A key's three owners are chosen without regard to capacity, and each suggests only itself and its peers as the leader. If none of those is a large node, all three refuse.

**Not fixed.**

**Test.** `known_issue_a_full_cluster_admits_rooms_after_servers_with_much_larger_threads_have_joined`. In its three seeds 11 to 38 of 60 are refused, and 0 to 2 with ten threads.
