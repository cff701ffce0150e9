# Lowering `threads` hid ended rooms that were not yet archived

**Found by** a tester of the archive. All servers stopped while 20 ended rooms had no record, and started with one thread for four.
7 to 9 results gave 503 for good.

**Cause.** `retire_thread` refused live rooms and moved stored records. An ended room without a record was neither, and its log went
into a snapshot that no thread reads.

**Fix.** The start restores the removed thread's node anyway. That node now stores the missing records in its successor's archive
(`Node::archive_ended_rooms`), with the ordinary code for verifying prefixes and writing packs, and without sending anything. Its
snapshot then has only tombstones. If a record cannot be stored, the start fails and names the room.

A plain refusal was the first plan. But a snapshot of the previous release keeps the logs of ended rooms for good, and their records
expire, so a server that had once lowered `threads` would have refused its upgrade. Such rooms are now archived once more.

**Test.** `the_unarchived_rooms_of_a_removed_thread_keep_their_results_and_replays`.

**Cost.** That start reads and writes the missing replays before any thread runs.
