# A seed's replacement with a new id stays apart

**Found by** a model tester of the [rules for unresolved seeds](fleet-slow-dns-admits-foreign-server.md), on real processes. `c8de75d` has it too.

**How it showed.** All servers have `--seeds a,b`, and the name `b` is removed while they run. Seed `a` drains, and is replaced at its address with an empty disk and a new id. The replacement stays unready.
Two more new servers then form a second cluster with it, which gives 404 for a live room and makes a second room for its key. The replacement joins if `b` still resolves, if `b` never resolved, or if it has the old id.

**Cause.** The members keep the last address of `b`, so their seed list differs from the replacement's partial one. `may_adopt` accepts one shared seed only from a server whose id is in the view.

**Open.** It was found too late to test a fix, and none was tried. The tester proposed to require no id if the unresolved names are the member's other seeds.
Earlier changes of this rule [merged](keys-wiped-seed-merges-clusters.md) [clusters](keys-new-cluster-absorbed.md), so that needs tests with a reused address.

**Test.** `known_issue_a_wiped_seed_with_a_new_id_is_accepted_by_members_that_have_the_last_address_of_a_removed_name` has the rejection, but not the second cluster.
