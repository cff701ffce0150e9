# Known damage counted as a log

**Found by** a review, and by a tester's script on real processes, `core-full-marker-directory-forgets-outdated-disk`: matches got results with about 310 of 570 confirmed frames.

**Causes.** The verdict *outdated* was only in the marker. A marker that could not be stored lost it, and so did every reboot. A first fix refused to start without a marker, which held the script but not the reboot.
And a WAL that was cut at a corrupt record was only unverified after a reboot, although the server had seen the damage.

| Option | Verdict |
|---|---|
| An "outdated" flag in the WAL | It never clears, so the disk would be no log after any later reboot, even for new rooms |
| Clear the flag once the server is ready | A room that was paused or lost just then still has its short log |
| Delete the earlier boots from the WAL's list | The marker needs them to recognize the disk |
| **Store how many of the listed boots came before the loss** | Chosen. The disk then counts like a diverged one: only for the later boots |

The record is in the same batch as the boot that found the loss, so the refusal to start is gone, and with it `an_outdated_disk_does_not_start_without_a_marker`. The verdict *diverged* had the same gap, and uses the same record.
The registry already stored its verdict.

A quarantined WAL is outdated unless a marker proves that every synced batch is left. A power loss cannot cause that, because the rooms' WAL has one record for each sync; the WAL's test of power losses now asserts it.
The registry's WAL had the same mistake. It syncs several records at once, so a torn write can make it outdated, which at worst costs a sweep. Its damage does not count against the rooms' logs.

A third gap was found by reading. A disk that returned after a run on its backup was diverged only if the backup was of the same boot. After one of an earlier boot the two markers looked unrelated, and the disk was verified.
Now any shared boot relates them. My first version let that marker void the proof of the backup's own later restarts too.

**Cost.** Two corrupt disks after reboots now lose a room that used to go on with a short history. Deleting a marker no longer revives an outdated disk. A disk that was once damaged counts for a voter only within 128 unverified boots.

**Tests.** `two_outdated_disks_are_still_no_logs_after_a_reboot` and `a_corrupt_wal_is_outdated_after_a_reboot` on real processes, `a_disk_stays_incomplete_for_the_boots_before_its_loss_without_any_marker`,
`the_newest_disk_has_diverged_after_a_run_on_a_backup_of_an_earlier_boot`, and `a_marker_that_cannot_be_stored_keeps_its_verdict_and_is_stored_later`.
