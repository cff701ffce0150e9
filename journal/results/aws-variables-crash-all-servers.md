# A line break in an `AWS_*` variable crashed every server

**Found** by a tester. With a trailing newline in the key id, a CR in the region or an endpoint without a scheme, all servers became ready. At the first result each panicked, and again after every restart.

**Cause.** `object_store` takes any text, and unwraps when it builds its first request.

**Fix.** The variables are trimmed like our own. A region, credential or endpoint that cannot be part of a request stops the start, with the variable's name and without its value. An empty one counts as unset.

The first form checked an endpoint only as a URI, which may have any port. A second tester crashed the servers with `http://host:83333`: the library also parses it as a URL. Both are checked now.

**Tests.** `an_invalid_variable_is_named_and_not_printed` and `padded_variables_work_and_a_download_may_take_minutes`. Both need the new function, so it was the tester's script that failed before; it now holds.
