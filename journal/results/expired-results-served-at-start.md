# A returning server served expired results

**Found by** a model tester on real processes. One of four servers was down while 3,000 results expired. After its restart, about 300 requests gave 200 for 1.9 s, for rooms that had given 404.

**Cause.** A holder served its restored records at once, and checked them with the registry as a backlog. A request that found an end never asked the registry.

| Option | Verdict |
|---|---|
| Serve no record until it is checked | After a full stop, results would be missing for the whole backlog, and for the whole of an outage of the registry |
| Ask the registry for every result | One more request each time, and a wait in every outage |
| **Ask only if no holder has checked its record** | Chosen |

A record is unchecked if it is from an earlier run, is a copy from another node, or was archived without a leader, until its first check. It also is once its retention has passed on the local clock, as behind a partition, and while an operator's expiry is being applied.
A record that awaits its export is exempt, because it rightly outlives the registry's row.

**Cost.** Without a leader of the registry, a request for such a result takes 1 s, and is then served as before. An expired result can so return during an outage, in which nothing can show its expiry.

**Tests.** `a_result_that_expired_while_its_server_was_absent_is_not_served_after_its_return` failed before the fix. `a_restored_result_is_served_while_the_registry_has_no_leader` covers the outage.
