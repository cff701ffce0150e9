# A leader whose links flap stalled its rooms for over a second

**Found by** the seeds, once [a lone fault no longer excused a stall](../reviews/stall-check-excused-every-room.md): 1038, 2986 and 12003130 at `9d08b6d`.

**Cause.** The links went down for about 30 ms at a time, so heartbeats passed and nobody was suspected. After a lost append the leader sent one probe
every 43 ms, and backed off after three. With a period near that, each probe met an outage.

**Fix.** If no voter has acknowledged the entries of a probe, up to 32 probes follow, 6 to 9 ms apart, before the backoff starts. A follower that no
commit waits for, a link with a queue, and a room that has lost a voter, keep their timeouts.

My first version waited for a round trip and a sync between probes. Those were then rarer than the heartbeats that kept the link unsuspected, and seed 283 still stalled for 391 ms.
Of eight seeds that failed with it in a partition, five pass now. The table and the figures below it are of that first version.

| Longest stall in ms, simulated; 60 Hz, down 70% of the time | Period of 41 ms | 43 | 45 | 62 |
|---|---|---|---|---|
| Inputs of 8 bytes | 116 → 83 | 1,209 → 130 | 83 → 83 | 68 → 68 |
| Inputs of 128 bytes | 1,479 → 124 | 1,513 → 175 | 446 → 93 | 176 → 61 |

**Cost.** While both followers are slow to answer, each gets up to 32 more datagrams a room. That was not measured under overload.

**Test.** `links_that_flap_at_the_rate_of_retransmissions_meet_the_stall_limit`.

## A leader that is barely reachable

With links that were down 90% of every 43 ms, the probes cut the stall only from 597 to 348 ms. In a grid of loss, delay, jitter, flapping and CPU quotas on one server,
36 of 768 simulated runs exceeded the limit, by up to 2.7 s. No CPU quota did, down to 0.02 ms in 100.

**Cause.** An election needed both followers to suspect the leader at the same instant, but each heartbeat that passed ended a suspicion and raised the timeout.
A leader that stepped down had the longest log, so the others deferred to it and elected it again. Its own handover needs an exchange over the same links.

**Fix.** A voter *bypasses* a member whose link is the room's only lossy one, while all others are live. It then joins the other follower's election, and does not wait
for that member's campaign. It starts an election itself if a third of the leader's datagrams are lost, or loss has caused a suspicion. To the log, all this looks like a false suspicion.

| Tried or considered | Result |
|---|---|
| Keep suspecting a lossy peer | Not built: it would pause rooms whose third server is down, and stop the peer's replication |
| Both followers need the strong evidence | 10 of 1,380 runs of the hardest cells still failed, all at 10 Hz |
| Any gap in the sequence counts | After a pause of 900 ms it caused a needless election, and three missed inputs in an existing test. An outage of 300 ms or more does not count now |

**Cost.** An overloaded socket also looks lossy, which was not measured.

**Open.** With the third replica down, nobody can take over: `known_issue_heavy_loss_between_the_last_two_replicas_meets_the_stall_limit`.

**Tests.** `a_leader_that_is_barely_reachable_meets_the_stall_limit` was an expected failure. `a_leader_with_heavy_loss_or_jitter_is_replaced_once_and_within_the_stall_limit` also counts the takeovers.

That fix made [leadership oscillate under a preference](bypass-oscillates-with-preference.md), and [a follower stop relaying](bypassing-follower-stops-relaying.md).

## A rival that deposed each winner

A voter that bypassed the winner of an election polled at once. The third replica had voted, but had no append yet, so it answered as a supporter. The rival then raised the term, and the same election began again, up to nine times in a second.
A voter now answers no rival's poll for one exchange after its vote, which the rival takes for a lost message.

| Simulated: 16 seeds of `a_preference_does_not_keep_returning_rooms_to_a_bypassed_leader` | Takeovers | Longest stall, ms |
|---|---|---|
| Before | 94 | 318 |
| The voter answers "following" until its campaign timeout | 64 | 422 |
| **It is silent for one exchange** | 72 | 240 |
