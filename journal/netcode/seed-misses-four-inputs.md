# Seed 12005530: four inputs in a row were missed at 1 Hz

**Found by** a sweep at `9d08b6d`, and diagnosed later with a build of that commit and the checker of `5e32cf8`.

**Wrong guess.** The seed has three jumps of a clock, like [another seed of that time](../failover/clock-jump-samples-inputs-ahead.md). The misses came 32 s after the last one.

**Cause.** A failover made a server the leader that advertised a follower's address. The player sent its inputs to that follower, without a relay, until the next change of leader.

**Fix.** `aa5c2437`, made for [another seed](../failover/leader-with-a-followers-address.md). With only its change to the client applied, the trace is the same up to that failover, and the seed passes.

**Test.** `a_follower_relays_if_the_leader_advertises_that_followers_address`.
