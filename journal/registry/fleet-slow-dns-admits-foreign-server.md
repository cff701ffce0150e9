# Slow DNS admitted a foreign server

**Found by** a model developer, by reading.

**Cause.** A cluster is also identified by its seeds' addresses, and a list of which one name had resolved passed for a list of one. If that was the server's own name, the cluster stored for good that a server without seeds
at that address belongs to it. If it was a reused address, a restarted member matched the cluster there.

**Fix.** The hash of a single resolved address includes the names that have not resolved. A server that is in no cluster also offers the address alone, so that c8de75d finds a wiped seed.

| Rejected, on paper | Why |
|---|---|
| No hash until all names resolve | With one removed name in `seeds`, a wiped seed would never be found |
| The names in every partial list | Two halves that spell a removed name differently would stay apart. Two shared seeds already count as one cluster |

**Tests.** Three in `cluster_identity.rs`; the two for foreign servers failed without the fix, and one of them is open again (below). On real processes, a wiped seed rejoins beside a name that never resolves. The admission itself has not been shown there.

**A regression.** A model tester replaced the only seed that resolved under a new id, and left the dead name out of its `seeds`. It stayed apart, and two more servers formed a second cluster with it.
A member now also accepts a server that is in no cluster by the address alone. So while its own names are unresolved, it can admit such a foreign server, which looks the same.

**An older split.** The same tester removed one of two seeds from DNS and wiped the other. The members kept the removed name's last address, so the lists differed. They now adopt a server with a partial list that has a member's id and address.
Each of the two has a test in `cluster_identity.rs` that failed first, and the tester's scripts hold.

Both rules were too wide: they [absorbed a new cluster](keys-new-cluster-absorbed.md) and [merged two through a wiped seed](keys-wiped-seed-merges-clusters.md).

**The stored hash is undone.** A seed with `a,b`, of which `b` is dead, may be replaced by one with `a` while the members have `a,c`. `506e2db` finds it on real processes, and the fix did not in a unit test.
To the members it equals the foreign server, so the cluster stores the hash of the address alone again.
The test is `members_with_other_seeds_find_the_replacement_of_a_seed_that_omits_its_unresolved_name`. The admission stays open, as
`known_issue_a_seed_that_has_resolved_only_its_own_name_admits_no_later_server_at_its_address`.

**What remains.** A server with an empty disk joins the cluster of the only seed that it reaches, whether the others are down or unresolved. That is how a new server joins.
