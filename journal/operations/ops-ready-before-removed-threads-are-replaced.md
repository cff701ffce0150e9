# Ready before the copies of a removed node were replaced

**Found by** a model tester of operations. A deploy with empty disks and fewer threads, or new ids, lost 1 to 6 of 120 rooms
although it waited for `/readyz`.

**Cause.** Readiness asked whether a room names an earlier run of the asking node. Nobody asked for the rooms of a node that did not return.

**Fix.** A node withholds its confirmation from every starting node while a room in which it votes has a stopped, suspected or
lagging voter, or one without the prefix (`Node::is_missing_any_copy`). Followers check too, because leadership can move to a node that has confirmed.

| Rejected on paper | Why |
|---|---|
| Match the server id instead of the node id | It misses new ids and removed servers. |
| Require `is_fully_replicated` of every room | A busy leader always has a room whose entry 0 is in flight, or an optional move. |
| Wait also while only two servers run | No repair is possible, and both would stay out of the load balancer. A deploy therefore checks `/readyz` of every server. |

**Test.** `a_server_with_a_new_id_is_not_ready_before_the_copies_of_its_predecessor_are_replaced`. The script and its control hold, in one run each.
A first version of the test, with the new server in the dead one's zone and 200 or 600 rooms, passed without the fix.

**Cost.** A starting server also waits for repairs that it did not cause: up to 20 s more during a zone outage, and without limit if no node has capacity for them.
