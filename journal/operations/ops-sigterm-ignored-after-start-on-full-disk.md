# No exit on SIGTERM after a start on a full disk

**Found by** a model tester of operations: the server still ran 40 s after SIGTERM, with `drain-timeout-s = 5`.

**Cause.** Until its boot record is durable, a node runs no maintenance, so its drain never completed. A failure needed a remainder, and it had none.

**Fix.** Such a drain fails at its timeout, and the error names the WAL.

**Test.** `a_drain_times_out_if_the_boot_record_is_never_synced`. In the script the server exits with status 2 after 5.07 s, and its control holds.
