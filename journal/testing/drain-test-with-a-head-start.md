# A drain of all servers sometimes ended with status 0 on one

**Found by** `a_drain_with_no_server_that_stays_fails_and_keeps_the_results_on_disk`, on a busy machine.

**Cause.** The test was wrong. An idle server drains in 100 ms, so one that acts on its signal that much earlier hands its results to servers that still stay. Its status 0 is true.
This follows from the code; the failing run itself was not reproduced.

**Fix.** The test now requires that some server fails and names the results, and it empties the disk of each that exits with 0 before it checks that all results are served.
`a_drain_of_all_servers_at_one_instant_fails_on_each` has the old assertion, on virtual time.
