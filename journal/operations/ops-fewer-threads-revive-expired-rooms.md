# After `threads` was lowered, a later restart brought expired rooms back

**Found by** a tester of the storage fixes. Three servers went from three threads to one, 30 ended rooms expired, and one server
restarted. About 20 rooms gave 200 again and were new results in the feed.

**Cause.** A regression of [the fix for unarchived rooms](../results/archive-fewer-threads-drop-unarchived-rooms.md). `retire_thread` archived a
removed thread's ended rooms and replaced them with tombstones, but the WAL stored that snapshot only once a release was overdue. Until
then each start restored the logs, and archived them with an age of 0 if their records had expired.

**Fix.** A start that archives such rooms puts the snapshot into the WAL's first group (`SharedWal::add_offline_batch`), which is durable
before the server is ready. The thread's earlier batches are released as before.

**Test.** `the_rooms_of_a_removed_thread_are_archived_by_one_start_only`. Without the fix, the second start has 12 records for 4.

**Cost.** One more WAL batch for each removed thread that has ended rooms.

**The same kind, found by reading.**

- A removed thread's pack stayed if one of its records was corrupt, so each start adopted its other records again, with their old age. The pack is now deleted, and peers restore
  the corrupt record. Any other read error fails the start and keeps the pack. Test: `a_pack_with_a_corrupt_record_is_adopted_only_once`.
- `history/THREAD/` was never emptied. The start now deletes the files of ended rooms, and all files after a complete drain. Deleting all of them in any case was
  rejected: without a drain, a removed replica's files can be a live room's last copy of its prefix. Test: `only_the_history_files_of_ended_rooms_are_deleted_with_a_thread_that_has_not_drained`.

Threads that `c8de75d` had removed needed [another fix](../storage/upgrade-revives-rooms-of-removed-threads.md).
