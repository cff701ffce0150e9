# A replaced seed and two new servers stay a second cluster if a seed name does not resolve

**Found by** a model tester of the seed fixes, on real processes. It is a regression of [the fix for slow DNS](fleet-slow-dns-admits-foreign-server.md) (9653a9f4).

**How it showed.** Only the name `a` resolves. Seed `a` drains, and starts with an empty disk together with two new servers. They cannot reach the three old members for 3 s, so they draw a cluster id.
Both halves then stay ready: a live room gives 404, and its key makes a second room. It takes one of these:

1. The lists differ in names that do not resolve: `a,b` against `a`, or `a,c` against `a,b`.
2. All have `a,b`, and the members still run `c8de75d`. This heals when they are upgraded.

`506e2db` merges within 2 s in both cases. With equal lists on one build, or without the partition, there is one cluster.

**Cause.** Once a node with a partial list has a cluster id, `iter_seed_list_hashes` gives only the hash that includes the unresolved names. The members have the hash of the address alone, or one with other names.
So `has_same_seeds` and `is_returning_seed` fail, and `may_adopt` needs a node without a cluster.

**Open.** It was found too late to test a fix, and none was tried. Hiding the address's hash is what keeps a cluster at a reused address apart.
The fix stays, because the split that its series fixed, of a wiped seed beside a removed name, needs no fault. This one needs a partition or an outage of all members.
Removing dead names from `seeds` before an upgrade or a replacement avoids the partial list.

**Test.** `known_issue_a_replaced_seed_with_a_cluster_id_merges_with_members_whose_unresolved_names_differ` in `cluster_identity.rs` has case 1, with equal lists as its control. Case 2 would need the binary of `c8de75d`.
