# Replacing servers with low disks lost every result that they had not stored

**Found by** a model tester of the operator's tools. Matches ended while the disks were too low to archive. The operator replaced one server at a time under a new `id`, without a drain, and followed `/readyz`. 60 of 60 results and replays were lost.

**Cause.** Such a record exists only as its room's log. The archive uploaded only stored records, and readiness ignored the others "because waiting would not restore them". An ended room is not repaired either.

**Fix.** An offer also names the records that its sender can encode from their logs, and the receiver downloads those like any other. Readiness waits until one other server has stored such a record, and that server then waits for the further copies.
It counts a sender's log as an expected copy, so that the deploy goes on.

**Why readiness does not always wait.** If all disks are low, no server can store the record, and a power loss would leave the API without a ready server. So it does not wait while every server refuses and another of the room's servers runs.
That trusts a server that returns with its old `id` and a disk that is both empty and low.

**A detail that hid the state.** The set of failed writes is emptied for each retry, once a second. The fix needed a set that stays.

**Test.** `replacing_servers_with_full_disks_in_turn_keeps_their_unwritten_records` failed before.

**Cost.** An offer has 94 rooms, not 96, to make room for a second mask. A server of `c8de75d` ignores that mask.
