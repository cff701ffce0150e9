# An upgrade from 402d2b3 forgot the keys of ended rooms

**Found by** a tester of the archive. After an upgrade in place, each of 20 keys of rooms that had ended 65 s before made a second room.

**Cause.** Results of 0.1.0 and 402d2b3 do not store the request that created the room, so its key was only in memory.

**Fix.** Entry 0 of the replay has that request. At its start a node reads the first block of each such record whose key has not expired, and
adds the request to the result in memory. No stored format changes.

**Test.** `idempotency_keys_still_name_their_rooms` now includes the room of each release that has only a replay file.

**Cost.** One block for each old record is read at a start within 5 minutes of the upgrade. The migration restarts a record's retention, so the keys of
all migrated rooms return them for those 5 minutes, however long ago they ended.
