# The upgrade brought back expired rooms of threads that were removed just before it

**Found by** the author of [the previous fix](upgrade-revives-rooms-of-removed-threads.md). The threads of `c8de75d` were lowered after a SIGKILL, 12 results expired, and an upgrade 35 s after the change brought all back.

**Cause.** That release lists such a thread in its member files for about a minute, and those files were the only evidence of the removal.

**Fix.** The WAL has each thread's boots, and a removed thread has fewer than its successor. With only that evidence the rooms count as at most 135 s old, because the member files show that the removal is recent.
A longer retention thus loses nothing if the evidence misleads, as after the threads were once raised.

**Wrong guess.** I expected that to remove all 12 records. It removes 8. The other 4 are rooms of the remaining thread whose [replicas had outlived their results](../results/api-expired-room-archived-again.md), which that release does not record.

**At first left open.** Those 4 look like rooms that ended just before a crash and have no record yet: its WAL has no times, and the other servers are in the same state. Dropping them would lose results, so they are kept:
`known_issue_a_replica_that_has_outlived_its_result_on_c8de75d_is_not_archived_again`.

The boots in the WAL show that the 4 rooms ended before the last run, and a clock file that some record once existed. Neither shows that these had one: a disk that was too low for the archive
during both runs leaves the same files, and is the case in which the log is the last copy. `c8de75d` itself archives them again at its next start.

**Later fix.** A room whose end was stored as final before that release's last boot, and that has no record, now counts as 120 s old. That run archived every ended replica that it found.
The remaining risk is a retention of at most 120 s together with a low disk, or a last run too short to write a record, on all three servers. A longer retention loses nothing.
The test is now `a_replica_that_has_outlived_its_result_on_c8de75d_is_not_archived_again`.

**Still open.** A room that ended in the last run has no such evidence. Its disk equals that of a match that ended just before the stop, of which a busy cluster has hundreds, so it is archived.
A result that returns is a duplicate in a feed that may repeat rooms. One that is dropped is lost.

**Why no import can close it.** Take a retention of 10 s, and two runs of an otherwise idle cluster in which room A ends at 0 s. In the first, room B ends at 0 s too, and the servers stop at 11 s.
In the second, B has the same entries and ends at 11 s, and the servers stop before its record is written. B has expired in the first run, and is a result with no other copy in the second.

| On the disk | In both runs |
|---|---|
| The WAL | The same records. None has a time. |
| Packs and indices | None. An expiry deletes them, and leaves no list of ids. |
| The clock file | The reading at A's expiry |
| The other servers' disks | The same |
| Modification times | They differ, but a copy of the directory, which the upgrade steps advise, or a step of the clock changes them. A wrong one would delete a result. |

Frames of other rooms after B's end would bound its age on a busy thread, and not here. So the changelog states this once, as a limit of that upgrade.

**Test.** `expired_rooms_of_a_thread_that_c8de75d_has_just_removed_without_a_drain_are_not_archived_again`. The older test's case of a thread that still ran only replaced the member file. It now also deletes the WAL segment of the later run.

**Cost.** A start decodes the batches of that release twice.
