# A new cluster was absorbed by an old one

**Found by** a model tester of the [rules for unresolved seeds](fleet-slow-dns-admits-foreign-server.md), on real processes. It was a regression of `290fe677`.

**How it showed.** A new cluster's first server had the id and address of a drained seed, and its other names resolved 3 s late. The new servers then served the old cluster's rooms.

**Cause.** `may_adopt` accepted any partial list that had one of the member's seed addresses.

**Fix.** The unresolved names must be the member's other seeds. A member learns its names from the first report of `seeds.rs`, which does not wait for lookups.
If a lookup returns even earlier, that member may not adopt the wiped seed, as in `506e2db`. Any other member can.

**Test.** `a_server_with_a_members_id_and_address_is_not_adopted_if_its_unresolved_names_differ` failed first, and the tester's script holds.

**Cost.** A wiped seed whose unresolved names differ from the members' stays apart, as in `506e2db`.
