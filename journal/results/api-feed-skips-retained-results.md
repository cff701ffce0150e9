# The feed skipped results that were still retained

**Found by** a model tester of the API. A server had been stopped for 20 s, so its copies outlived their originals by that long. A new reader got
100 of 300 results and `is_complete`.

**Cause.** A reader skips a copy whose origin its cursor has passed. But a cursor also passes the entries that expired before it got to them.

**Fix.** For each run the cursor also has the last original that it passed by expiry, and skips only origins above that. The new fields trail the
cursor and the request, so cursors pass between `c8de75d` and this release in both directions.

**Tests.** `a_new_reader_gets_a_copy_that_has_outlived_its_origin` and `cursors_pass_between_release_c8de75d_and_this_one`.

**Cost.** One to three more bytes in a cursor for each run. After a gap, a later copy of a result that was returned before it may be repeated.
