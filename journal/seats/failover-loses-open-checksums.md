# A new leader lacked the checksums of a player who had gone

**Found by** the author of [the previous fix](record-failover-hides-desync.md). A player differed and left while a roommate's reports were missing, and the leader died.
A duel said `agreed`, and a tie in a room of three named no seat.

**Cause.** Reports and ties were only in the leader's memory, and only a connected game repeats its checksums.

| Option | Verdict |
|---|---|
| Name both sides of a tie at the leave | Rejected. The offline player can still clear one |
| Log the reports | Needs a new entry, which released clients cannot decode |
| Delay `Left` until the reports are compared | Holds the seat, and a backfill, for up to 256 frames |
| **The leader sends them to the other replicas** | Chosen |

**Fix.** At a closure, at each change of the known differences, and once a second, the leader sends the reports that are still open, and a summary with the ties.
Replicas keep the summary in their WAL, because a tie can last until the end. It has only the ties of discarded reports: a successor that had a newer one
without its reports would name a seat that the offline player clears.

**Tests.** `a_failover_keeps_the_seats_of_an_undecided_tie`, `a_restart_of_all_servers_keeps_the_seats_of_an_undecided_tie` and
`a_new_leader_compares_the_checksums_of_a_seat_that_has_left` fail without the fix.

**Cost.** One or two messages to each follower at a leave. A room with a difference sends one a second, and up to five more for each token while it is undecided.

A [backfill](backfill-discards-checksums.md) and [restarts](restart-loses-uncompared-checksums.md) needed more.
