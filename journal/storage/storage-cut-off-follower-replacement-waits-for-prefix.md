# The replacement of a cut-off follower waited for the prefix

**Found.** A tester of the storage code cut the link between the followers of four rooms of 76 MB. The leader's death 30 s later stopped three.

**Cause.** A learner voted without the prefix only if the leader itself missed the old voter. One that could not reach the other follower looked like a
healthy draining voter.

**Fix.** The node calls `expedite_replacement` for an [urgent move](storage-prefix-move-blocks-repair.md). The learner then votes with the checkpoint and
the tail, if a voter that stays has the prefix. A parameter of `replace_member` would miss a voter that fails after its move has begun.

**Tests.** `the_replacement_of_a_cut_off_follower_votes_before_it_has_the_prefix` stalled for 7.2 s before.
`an_expedited_replacement_votes_without_the_prefix_unless_it_replaces_the_last_copy` has the rule. In the script no room stops, and the longest wait is 39 ms.

**Cost.** Two voters have the prefix until the third has fetched it. The old voter keeps its retired files meanwhile.
