# An undrain ended a server that had a gateway

**Found** by a tester: about one undrain in six gave 202, and the server then exited with "Address already in use".

**Cause.** Dropping the gateway did not wait for its threads, which own the UDP socket and run at idle priority. The undrain starts the server again in the same process.

**Fix.** The drop waits for them, for up to 5 s.

**Test.** `the_address_of_a_dropped_gateway_is_free_at_once` failed without the wait.

## The same with a slow disk

The tester then found the same exit with syncs of 3 s: "another process is using it". The restart waited only 1 s for the old threads, which hold the lock of the data directory. It now waits until they have ended, or a signal stops it.
`undrain_waits_for_a_slow_disk` shows it.
