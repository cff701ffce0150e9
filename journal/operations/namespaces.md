# Namespaces

**Problem.** Keys of different games must not see each other's rooms, share idempotency keys, or use up the cluster.

| Where a room's namespace is kept | Consequence |
|---|---|
| In the bits of its id | No lookup, but the random ids of earlier releases would fall into namespaces, and the registry's ranges of ids would lose bits |
| Only in the registry | A rebuild of the registry would drop rooms from their feeds, a request about a room would need the registry's leader, and the object store would know nothing |
| **In entry 0 and the result, with an index in the registry** | Chosen. A sweep restores the index. Rooms without a namespace have no row and no further byte in their log. |

- **One feed, filtered.** A feed for each namespace would need a sequence for each, through recoveries too. With one, a read scans up to 1,000 rows, and an expired row cannot be attributed, so `has_gap` errs toward true.
- **The quota is in the request.** The registry stores no configuration, and the file of keys stays the only source. It is checked when the id is issued, which is cheap, and again in the log, which is exact.
- **Access is checked by a lookup in the HTTP layer**, for every route with a room id, so a new route cannot omit it. A check inside each operation would save the lookup, but `end` takes effect with its first message.
- A feed cursor names deferred rooms and is not signed, so the handler filters the results once more.
