# A leader whose links flap stalled its rooms for over a second

**Found by** the seeds, once [a lone fault no longer excused a stall](stall-check-excused-every-room.md): 1038, 2986 and 12003130 at `9d08b6d`.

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

**Open.** With links that are down 90% of every 43 ms, the stall fell only from 597 to 348 ms. A leader whose heartbeats still pass is replaced only once it diagnoses
itself, and the same holds for heavy loss, jitter and a CPU quota. Followers would have to judge a leader by its commits.

**Test.** `links_that_flap_at_the_rate_of_retransmissions_meet_the_stall_limit`.
