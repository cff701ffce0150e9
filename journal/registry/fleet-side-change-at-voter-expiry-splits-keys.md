# A server that changed sides as voters expired split the keys

**Found by** a model tester of the fleet, on real processes.

**Symptom.** Two of five servers were cut off, and a third joined them after 61 to 63 s. Both sides bound every key.

**Cause.** The other two dropped the first two by a timer, before they had detected the third one's absence.

**Fix.** [Agreed voters](agreed-voters.md). The removal needs the third one's stored vote.

**Test.** `no_server_that_changes_sides_as_voters_expire_lets_both_sides_bind_a_key`, which failed first. The tester's script holds.
