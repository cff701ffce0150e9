# An undrain ended a server that had a gateway

**Found** by a tester: about one undrain in six gave 202, and the server then exited with "Address already in use".

**Cause.** Dropping the gateway did not wait for its threads, which own the UDP socket and run at idle priority. The undrain starts the server again in the same process.

**Fix.** The drop waits for them, for up to 5 s.

**Test.** `the_address_of_a_dropped_gateway_is_free_at_once` failed without the wait.
