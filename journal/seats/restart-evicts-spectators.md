# A follower's restart failed admitted spectators

**Found by** a tester. 1,000 spectators shared an address and 200 had their own. After a follower's restart, 101 failed with `TooManySessions`.

**Cause.** Another address counts as at most 16 spectators, so the limit depends on the order of the joins. A restarted replica applied it again, in another order, and any replica's refusal ends a session.

**Fix.** The limit of 1,024 applies to sessions under 2 s old, like the refusal in an overload. An older one is refused only at 2,048 active connections, where it would evict another.
Ignoring the refusal in a seated client was the other option, and would not have helped released games.

**Cost.** The age is the client's claim. A false one gains a connection between those two limits, and evicts nobody.

**Test.** `a_restarted_replica_whose_audience_is_full_admits_a_spectator_that_was_watching`.
