# A forged notice ended a join

**Found by** a review of the documents against the promise that forged datagrams change nothing.

**Symptom.** If the servers were unreachable for a join's first 3 s, someone who saw the hellos could end it with `UnknownSecret`. `VersionMismatch` was worse: two constant bytes from a server's address sufficed.

**Cause.** A server without the secret, or of another wire version, cannot authenticate its answer, and the client believed it after 3 s.

**Fix.** Both notices only name the cause when `pause_timeout_ms` has passed. Any earlier limit is a limit for a forger too.

**Test.** `forged_notices_do_not_end_a_join_while_the_servers_are_unreachable` failed before the fix. Three tests that expected the error after 3 s now expect it at their timeout.

**Cost.** A client with a retired secret or another wire version fails after 60 s by default, not 3 s.
