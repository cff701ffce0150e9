# A wiped seed merged two clusters

**Found by** a model tester of the [rules for unresolved seeds](fleet-slow-dns-admits-foreign-server.md), on real processes.

**How it showed.** Cluster Y's only seed had the address of a drained seed of X. A member of X restarted and resolved only that name. Y's seed then returned with an empty disk, and the clusters merged.

**Cause.** Since `290fe677`, a member with a partial list accepts a server that is in no cluster by the address alone.

**Rejected, on paper.** Requiring a member's id, or dropping the rule, keeps out a replacement that has a new id and omits a dead name. `506e2db` accepts that.

**Fix.** The member had already rejected Y at that address. It now remembers that until its seed addresses change or it restarts, and meanwhile requires equal names.

**Test.** `a_member_that_has_rejected_the_cluster_at_its_only_resolved_seed_rejects_that_clusters_wiped_seed` failed first, and the tester's script holds.

**Open.** A member that has not met Y cannot tell its wiped seed from a replacement, and accepts it, as in `506e2db`:
`known_issue_a_member_that_has_resolved_only_a_reused_address_rejects_a_new_server_there`.

**Cost, by reading.** If a replacement that omits the dead name forms a cluster with two more empty servers behind a partition, that cluster looks like Y and stays apart afterwards.
`506e2db` has the same two clusters during the partition, and then merges them.
