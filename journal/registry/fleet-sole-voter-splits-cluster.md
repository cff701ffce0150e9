# After a gradual full stop, both sides of a partition had a majority

**Found by** a model tester of the corrections to the [agreed voters](agreed-voters.md). All servers drained in turn, and started again with the last one cut off beside a new one. 12 of 12 keys made two rooms, with intact disks.

**Cause.** Our regression, from a [fix for a refusal](fleet-full-stop-leaves-one-voter.md). A list of two drained voters and one other had two majorities: the two by weight, and the third alone.
Its author had listed that as unavoidable, but nothing requires both sides to go on.

**Fix.** That change is undone, so the refusal is open again.

**Test.** `only_one_side_binds_keys_if_a_new_server_joins_the_last_of_a_gradual_full_stop` failed before.

The drained servers still created rooms without a key, which the other side denied. That was [fixed later](fleet-minority-rooms-denied.md).
