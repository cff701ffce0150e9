# A short page hid the gap behind it

**Found by** a model tester of the API, against [an earlier fix](feed-gap-after-restarts.md). After a deploy with empty disks, two results expired
in the middle of a backlog of 1,500, and no page had `has_gap`.

**Cause.** Copies enter a log in the order of their ids. The first page after the expiry was full before it reached the expired entries, and lowered
the cursor's age bound to the age of the oldest retained result. The page that passed them then took them for results that had been returned.

**Fix.** A page with `has_more` does not lower the bound while a result may have expired.

**Test.** `a_page_that_ends_before_an_expired_result_does_not_hide_the_gap`.

**Cost.** A reader whose bound has reached the retention keeps it to the end of its backlog, so a restart in that time can be a false `has_gap`.
