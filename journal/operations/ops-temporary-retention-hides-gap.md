# A retention that was lowered and restored hid a gap

**Found by** a model tester of operations. While a reader was offline, `retention-s` went from 3600 to 60 and back. 20 unread results expired without `has_gap`.

**Cause.** The outage was compared only with the retentions at the two pages, and the restarts had erased the logs' evidence.

**Fix.** A node stores the time on the [feed clock](../results/feed-gap-after-clock-step.md) up to which results may have expired, and gives it to new runs with its reading. The outage is also compared with the age of that limit.
Recording actual expiries would miss a deploy with empty disks, in which a server never takes the copies that are older than its retention.

**Test.** `a_retention_that_was_lower_during_an_outage_is_a_gap_only_for_that_reader` fails without the fix.

**Cost.** One more rename a second for each thread.
