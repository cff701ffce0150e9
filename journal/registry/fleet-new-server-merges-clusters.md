# A new server joined the wrong cluster, or merged two

**Found by** a model tester of fleets.

**Symptom.** A server of cluster B reused the address of a dead seed of cluster A. New servers of A became ready in B, and one with
several threads merged A and B.

**Cause.** Both guards compare seed hashes, and [a new server's hash equalled nobody's](../operations/ops-zone-restart-splits-cluster.md). Each thread also
chose its cluster separately, while the threads of one server always accept each other.

**Fix.** The seeds are hashed as given, and only thread 0 may join through a seed that has another seed list.

**Test.** `new_servers_with_several_threads_do_not_join_the_cluster_that_has_the_address_of_a_dead_seed`, on real processes, failed before
the fix. It removes the race: B's server is the only seed that answers.

**Cost.** None in format or availability.

**Remaining, by reading.** B remembers A's seed list for 30 s after A last rejected it. If all of A is down for longer, an empty server
with A's seeds cannot be told from a new server of B, and its seeds match A's when that returns.

**Script.** It held in one run with the trigger and in one of the control.
