# A zone's outage filled the other disks with third copies, and creation stopped

**Found by** a model tester of operations. With disks 54 to 59% full, a zone was down for 35 s. The others copied replays until they were up to 89% full, and every creation gave 503.

**Cause.** Only a fourth copy respected the limit at which a server takes no rooms, and even that was taken up to the limit. Free space is measured once a second, in which a thread copies 64 MB.

**Fix.** Each measurement gives the archive a budget: the space beyond 1.25 GiB, or 25% of a small disk. Each chunk of an optional copy is charged to it before it is fetched.
A second copy, a drain's copy and a former holder's own records are not optional.

**Test.** `a_lost_zone_is_replaced_only_within_the_budget_but_a_last_copy_is_always_copied`.

In the tester's case every creation now succeeds. The disks still reached 74 to 80% where the budget aims at 75%, probably because a holder that has refused an offer no longer counts as a second copy.

**Cost.** On disks that full, records keep two copies during the outage, and `framelog_under_replicated_replays` counts them. Surplus copies still stay until they expire.
