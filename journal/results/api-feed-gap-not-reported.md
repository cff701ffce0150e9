# The feed dropped results without `has_gap`

**Found by** a model tester of the API. 1,500 rooms ended before anyone had read the feed. A backend read one page, was away for longer than
the retention, and continued. 500 results never arrived, and no page had `has_gap`.

**Cause.** A node built its result log at the first read, and took every result in it for a copy. Only an original's expiry counted as a gap.
Tests showed two more forms: results that had only copies left after a deploy, and an entry that expired behind a younger one, which the
cursor passed silently.

**Fix.** The log exists from the node's start, so each result that ends there is an original and has an origin. A batch passes expired
entries only at its start, where the page learns of them. An expired copy is a gap if the cursor is old enough that it may not have returned
another ([feed-gap-after-restarts.md](feed-gap-after-restarts.md)).

**Tests.** `results_that_end_before_the_first_read_and_expire_after_it_are_a_gap` and `a_result_that_expires_behind_a_younger_one_is_a_gap`.

**Cost.** 16 bytes of memory and about 11 on the disk for each result, also if nobody reads the feed.
