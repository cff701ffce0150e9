# An undrain ended a server that had a gateway

**Found** by a tester: about one undrain in six gave 202, and the server then exited with "Address already in use".

**Cause.** Dropping the gateway did not wait for its threads, which own the UDP socket and run at idle priority. The undrain starts the server again in the same process.

**A first fix was incomplete.** The drop waited for them for up to 5 s. A second tester put eight busy processes on the server's CPU, and the threads took longer. Its test could have failed on a busy host for the same reason.

**Fix.** The gateway holds nothing of a run, so it now outlasts the restart, and nothing is bound again.

**Test.** `undrain_waits_for_a_slow_disk_and_keeps_the_gateway` replaces that test, and requires that the gateway starts once.

## The same with a slow disk

The tester then found the same exit with syncs of 3 s: "another process is using it". The restart waited only 1 s for the old threads, which hold the lock of the data directory. It now waits until they have ended, or a signal stops it.
The same test failed before that.
