# A late receipt stopped a match that had already gone on

**Found by** a model tester of the [unasked receipts](memory-snapshots.md), which caused it.

**Symptom.** With two restored disks, a recovery had finished without an absent player. That player, even if kicked, then paused the roommates' match for good.

**Cause.** A receipt counted while it ended beyond the commit length, as if no other frames could have been confirmed yet.

**Fix.** A log with a committed recovery from restarts ignores unasked receipts. A receipt has no epoch, so none can show that it is of the later history.

**Test.** `a_receipt_that_comes_after_a_recovery_does_not_stop_the_roommates` failed before.

**Cost.** After such a recovery, players no longer protected the match from a memory snapshot, until [receipts got an epoch](memory-snapshot-after-a-recovery.md).
