# Expired replays stay on a replaced disk for up to a second retention

A tester started a server on an empty disk, and let the older half of its downloaded results expire. They gave 404, but were still in its packs 25 s later, and a restart served them again until their check.

**Cause.** A pack is removed only with its last record, and offers are ordered by room id, so a downloaded pack has all ages. The same holds for a repaired or rewritten record, which joins a pack of new ones, and for the pack
that an operator's `results expire` splits.

| Option | Verdict |
|---|---|
| Download into one pack for each 1/32 of the retention | An offer has 94 rooms of any age, so one append would become up to 32, with two syncs each, while `/readyz` waits. Packs that are already mixed would stay. |
| Order the offers by age as well | Offers are made for each set of holders, so small sets would still span all ages. |
| Punch holes, and store each deletion | It changes the format, and needs a call that not every file system has. |
| **Compact a pack once one of its records has expired** | Off the path of a deploy, with the same format, and independent of how the pack became mixed. A downloaded record is written a second time. |

These were weighed by reading; only the last was built.

**When.** The first idea was to move each record with a long remaining lifetime. The retention clock stands still while a server is down, so after an outage every record looks younger than the registry counts it, and every pack would have been rewritten.
The rule compares a pack's records only with each other. A pack is due 1/32 of the retention plus 5 s after its first expiry, by when an ordinary one is gone. One that spans more than that is due after 2 s.

**Cost.** One background job of at most 1 MiB every 50 ms, for one pack at a time. The records go into one pack for each 1/32 of the retention, so they do not move again. A compaction waits until twice its bytes are free beyond the reserve, because one that stops halfway only uses space.
A crash leaves a record in both packs, and the one with the higher id counts.

**The same symptom elsewhere.** A record that expired while its first write was in progress was inserted afterwards, and stayed until a restart. It is now expired when the write ends.

Tests: `downloaded_records_leave_the_disk_as_they_expire_and_the_others_move_once` and the five after it in [retention.rs](../../crates/archive/tests/archive/retention.rs).
