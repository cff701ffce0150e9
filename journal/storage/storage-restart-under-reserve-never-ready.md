# A server that restarted under the WAL reserve never finished verifying its history files

**Found by** a tester of the storage code. With 98 MB of intact history and a disk just under the reserve, the server stayed unready.

**Cause.** A failed sync discards the unsynced writes of a repair, so a failed flush restarted the verification. Under the reserve
each room's flush is refused once a second, and verifying took longer than that.

**Fix.** A write that is refused for lack of space has discarded nothing, and no longer restarts it (`may_have_discarded_writes`). The repair's own writes had the same
mistake, and reported a full disk as a damaged file.

**What failed.** My first fix restarted it only after a failed sync. `a_repair_writes_again_what_the_failed_sync_of_a_flush_has_discarded` then
lost entries: there the flush meets the failed writeback as `EIO` from its write.

**Test.** `a_refused_flush_does_not_restart_the_verification_of_the_prefix`, in the simulator.

**Cost.** None.
