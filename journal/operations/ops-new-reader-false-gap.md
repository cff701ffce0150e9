# A new reader got `has_gap` if a server missed its first page

**Found by** a model tester of operations. One server was paused for 1 s during a reader's first page. The second page had `has_gap`, for results that had expired before the reader existed.

**Cause.** The cursor had position 0 in that server's log, and only a request without a cursor was exempt from the log's expired entries.

**Fix.** A log says how long ago its missed originals expired, and the cursor how long ago its first page was. If either is unknown, the gap is reported as before.
The cursor's bound on the age of unread results could not replace that: [it omits unreachable servers](../results/api-feed-false-gap-after-empty-disk.md).

A result that expires while a new reader is still on its way through the backlog remains a gap, since it may be a real one.

**Test.** `results_that_expire_before_the_first_read_are_no_gap_if_a_server_misses_that_page` fails without the fix.

**Cost.** Up to 8 characters in a cursor.
