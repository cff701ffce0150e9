# A drain of one of three servers did not end while rooms were created

**Found by** a model tester of operations, at 20 new rooms a second: exit status 2 after 25 s, or no exit once rooms were expiring.

| Cause | Fix |
|---|---|
| Every new room names the draining server, which took the replica | 100 ms into its drain, a node that has been ready ignores rooms that it does not hold |
| A leader confirmed its rooms only if all were dispensable, which a new one is not | It confirms each by itself, unless it is moving one of that node's replicas |
| The expiry of an archived room counted as progress, so the timeout never fired | Only a move counts |

Taking the replica without waiting for its confirmation was rejected on paper: the draining node may be the second copy of a committed entry 0.

**Test.** `one_of_three_servers_drains_while_rooms_are_created`; no test isolates the third cause. In the script the server exits with
status 0 after 1.5 s, and after 0.8 s in its control (one run each).

**Cost.** On three servers, a room created during a drain has two copies until that server returns, as it has while the server is down.
