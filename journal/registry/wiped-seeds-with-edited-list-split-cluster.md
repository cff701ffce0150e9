# Seeds with empty disks and another seed list formed a second cluster

**Found by** a model tester who tried to break [the earlier fix](../operations/ops-zone-restart-splits-cluster.md).

**Symptom.** All seeds restarted with empty disks and one more address in `--seeds`, as in the first step of a deploy that edits the list. They
became ready as a cluster of their own, and the others rejected them for good.

**Cause.** An introduction had only a hash of the whole list, so an edited list looked like another cluster's.

**Fix.** A node that is in no cluster also names its seeds. A cluster adopts it if they share two. One shared seed can be a reused address, so it
suffices only if it is the cluster's whole list and the node has the id and the address of a listed member. Formed clusters still merge only with equal lists.

Adopting every server at a seed's address was rejected: `two_clusters_stay_apart_when_one_reuses_the_address_of_a_dead_seed` has that very case.

**Test.** `seeds_that_restart_with_empty_disks_and_an_edited_seed_list_are_ready_only_in_their_cluster`, on real processes.

**Cost.** A new cluster with the same secret joins an old one that contacts it, if two of its seeds are also the old one's.

**Limit.** Three servers with empty disks form their own cluster if all of their seeds are among them and they share fewer seeds with the rest, or
if their list was edited while the rest still runs `c8de75d`.
