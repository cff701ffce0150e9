# A server that returned with its disk revived removed servers

**Found by** model testers of the operator's tools and of the room API (the latter as `api-stale-member-file`).

**Symptom.** After a scale-in from nine servers to three and a rolling restart, a fourth started on its old data directory. All four then
listed five servers as failed: keys got 503 for 10 minutes, and the listing for hours. With the later rule that a server is ready only once it has
heard of most servers in its file, the fourth never became ready.

**Cause.** A handover was known only from a gossip record, which was in memory, lasted a day, and was not sent to new nodes.

**Fix.** Each node keeps a table of *departures*: for each node, the highest generation at which it has left, and whether it had handed over.
The table is in the `members` file and in the anti-entropy exchange. A handover refutes the records and unconfirmed entries of lower generations,
but never a node that gossip lists as running. For that order to hold, generations must not restart at 0:

- The file and the table of unconfirmed nodes now have each node's generation.
- A node that announces a generation below its last departure is told to raise it. That is why failures are in the table too.
- A new run skips the two generations of a drain, which its neighbours may have missed.

| Option (on paper) | Why not |
|---|---|
| Drop a restored member that the running majority does not list | The absence of a record is no handover. The majority may never have heard of a server that joined behind a partition |
| A drain deletes its own member list | Three such servers that start apart from the rest would be a cluster. It also misses a backup |
| Store and exchange gossip's own down records | They expire after a day, and a new node would take each old failure for a new one |
| Match a handover by boot id | The old file names an earlier run if the removed server restarted in between |
| Turn an expired failure into a handover | A server that was isolated for six hours would then vouch for all the others |

**Tests.** `a_server_that_returns_with_its_disk_revives_no_drained_server`, and `an_earlier_handover_does_not_cover_the_failure_of_a_later_run`
for the order. `operator_actions.rs` runs random sequences on virtual time and on real processes.

**Cost.** The `members` file has version 6, which `c8de75d` ignores with a warning. A digest grows by 33 to 161 bytes. The table keeps the latest 8,192
nodes. Servers of `c8de75d` ignore the new fields, so handovers from before the upgrade are not known.

**Limit.** An old file that names a server which *crashed* and was never replaced makes it unconfirmed again, for the usual time.
