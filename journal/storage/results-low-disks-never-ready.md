# After a power loss with low disks, no server became ready

**Found by** a model tester of the archive fixes. All three servers said "10 replays lack a copy", although all had them. `c8de75d` has it too.

**Cause.** Each retry of a record that did not fit marked the disk as failing, and a failing disk acknowledges nothing. After a restart, the intact records need new acknowledgements.

**Fix.** A lack of space is kept apart from other errors. A full disk verifies and acknowledges what it has, and refuses an offer that has nothing of that.

**Test.** `servers_with_full_disks_acknowledge_their_stored_records_after_a_restart` failed before.

**Not changed.** If a record's only copy is one log and no server can store it, servers [stay unready](../operations/ops-low-disk-deploy-loses-results.md): the next lost disk would lose it. The tester showed that with two of six servers dead.

**Limit,** by reading. A refusal delays the next offer to that server by 0.5 s, so many groups of refused records can delay the acknowledgements.
