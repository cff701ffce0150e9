# A creation with a key is slow beside a sick server

**Found by** the simulator, in seeds 70002036, 70016794 and 70022477 of [the last sweep](../reviews/final-checks.md). 506e2db fails the first two as well.

**How it showed.** A healthy server had not answered a creation with a key within the checker's limit of 1 s. In two seeds another server had stopped sending to its peers, 1 s and 9 s earlier. In the third its disk had hung for 10 s.
A seed ends at its first failure, so it is not known how long the creation would have taken.

**Cause.** Not traced.

**Open.** No fix was tried. The test is `known_issue_a_sick_server_delays_no_creation_with_a_key`, which replays the seeds until one fails.
