# Restarts erased the evidence for `has_gap`

**Found by** the feed's author, who left it as a documented limit. A result expired unread, its three servers restarted, and the reader
then got `is_complete` without `has_gap`.

**Cause.** Only the memory of the run on which a result had ended knew that it had expired.

| Option | Verdict |
|---|---|
| Store the last expired position of each run | A deploy may empty every disk, and the list of runs grows without bound |
| Gossip and store the end time of the latest expired result | Exact, but it needs a cluster-wide clock, a message and a file |
| Report a gap whenever a cursor's run is gone | Every restart would be a gap |
| **The cursor bounds the age of what it has not returned** | Chosen. Servers still keep nothing for a reader |

**Fix.** A page that leaves nothing unread sets the bound to 0, and any other to the age of the oldest result at most. The next page adds the
time between them. Below the retention nothing unread can have expired. Above it, the logs are trusted only if no node has joined, left or
restarted since, and all have answered. Otherwise the page has `has_gap`.

The time comes from the monotonic clock of one of four runs that the cursor names. Only if all four have ended are two readings of the wall
clock compared, each taken at a server's start. That is an exception to the lint against the wall clock: without it, every full restart would have to
count as a gap. No expiry depends on it.

**Tests.** `a_gap_is_reported_after_every_server_that_had_the_result_has_restarted`, with steps of the wall clock in both directions, and
`neither_a_full_restart_nor_a_dead_server_is_a_gap_for_a_reader_that_keeps_up`.

**Cost.** A reader that was away for longer than the retention, while a server came or went, gets `has_gap` even if no room ended. So does a
stop of the whole cluster for that long, and a new reader that is still in its backlog during a restart. A cursor grows by up to 90 characters.

Two gaps stayed hidden at first: [behind a partition](feed-gap-behind-partition.md), and [after a step of the wall clock](feed-gap-after-clock-step.md).
