# A reader that kept up got `has_gap` after a restart with an empty disk

**Found by** a model tester of the API. With `retention-s` 60, a reader had all 300 results and read every 15 s. One server restarted with an empty
disk 50 s after the rooms ended, and the next page had `has_gap`.

**Cause.** The empty server got a room's ended replica while it was downloading the record. It logged the replica as an original, whose expiry is
always a gap. The download then replaced the new record by one that expired 10 s later.

**Fix.** A replica that ends during the download of its record is logged as a copy, as it is if the download finishes first.

The report suggested to ignore expired originals while the cursor's age bound is below the retention. That would hide real gaps: the bound
misses the results of servers that were unreachable, and their originals are the only evidence.

**Test.** `a_replica_that_ends_during_the_download_of_its_record_is_no_gap`.

**Cost.** If that download fails, the local record has no origin, so the feed can repeat it.
