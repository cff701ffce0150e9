# A backfilled player's objection was ignored

**Found.** A model tester of recovery got another history after two damaged disks, although a connected player objected.

**Cause.** The log under suspicion decided which seats could object.

**Fix.** In a room with backfill, vacant seats are awaited, and any session that the log does not refuse can object.

**Test.** `a_backfilled_player_objects_to_a_short_log`. Its first form failed on the old rules during its setup, so only the script has shown the bug.
The script passes, with and without `--control`.

**Cost.** A vacant seat can delay a recovery by 750 ms.
