# A replica deleted an ended room's log before its record was stored

**Found by** a tester of the room API. Two of three servers were too low on space to archive. 60 s after the end the third
retired its replicas, its tombstones removed the other two, and the loss of its disk then lost 7 of 20 replays.

**Cause.** Expiry checked that the local record was stored, and removal by a peer's ended tombstone checked nothing. One record on
one disk so stood for three logs.

**Fix,** on both sides (`node/maintenance/expiry.rs`):

- An ended room expires only once another node has acknowledged a copy of its record, or the record's retention is over. The
  report suggested only the next rule. That would not protect a replica that has every frame but has restarted before it learned that the end
  is stable: it has no record to wait for.
- A removed replica of an ended room keeps its log until its own record is stored. It sends nothing meanwhile.

**Tests.** `ended_rooms_keep_their_logs_until_their_records_are_stored` and
`the_tombstones_of_two_servers_do_not_remove_the_log_of_an_unstored_record`, in the simulator.

**Cost.** While no second server can store records, ended rooms stay in memory and in the WAL of all three, at most for the retention.
