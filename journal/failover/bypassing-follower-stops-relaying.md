# A follower with one lossy link stopped relaying

**Found by** a model tester of [the bypass of a lossy leader](flapping-leader-links.md#a-leader-that-is-barely-reachable), on real processes. With 40 to 50% loss from the leader to one
follower, a player who reached only that follower missed 30 to 50% of its inputs. Before the bypass it missed none.

**Cause.** The follower became a candidate every 50 ms, and a candidate has no leader to relay to. I had taken those polls for harmless.

**Fix.** A follower starts a bypass only if the leader's heartbeats say that it has no good link.

**Cost.** If only a room's two links are bad, and the leader has others, the election waits for one follower's suspicion.

**Test.** `a_follower_keeps_a_leader_whose_other_link_is_good`.
