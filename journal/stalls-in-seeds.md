# The 300 ms limit in the seeds

**Problem.** The scenarios met P9, but the seeds' longest stall outside permitted pauses had a p99 of 650 ms and maxima of
seconds. One maximum did not show why, so the summary now counts the seeds over the limit by phase, client and conditions.
Few of the causes were failovers of the leader.

## Causes in the product

The longest stall in ms of each cause's test in `lab/simulator/tests/simulation/stalls.rs`. The real figures are one run each
of a like scenario on a busy machine, from before the first of these changes and after the last.

| Cause | Change | Simulated | Real |
|---|---|---|---|
| With one follower left, at 10 Hz, three lost datagrams in a row met the exponential backoff of appends | A live peer gets three repetitions before the backoff starts | 399 → 271 | 417 → 234 |
| A spectator noticed its follower's death and asked the other: a timeout, a round and a round trip of 180 ms | A follower streams to idle spectators for 600 ms when it suspects a member or gains one | 355 → 212 | 361 → 205 |
| A player cut off from the leader got frames only after four reports of a follower and a second round trip | A follower's answers to hedges carry the newest entries | 498 → 298 | 546 → 293 |
| A follower with a hung disk answered its spectators, but had no new frames | A spectator hedges when a frame is overdue, and moves to a follower that sends entries | 1,453 → 141 | 901 → 176 |

Entries in the answers to hedges add 2.3% to the downlink bytes (simulated `mixed-networks.toml`: 4,648 → 4,756 a second and player).
Its freeze share fell from 0.0016% to 0.0005% on congested Wi-Fi, and rose from 0.42% to 0.44% on weak cellular links.

## Causes in the checker

- After a recovery the queued frames arrive first, and the leader then waits up to 450 ms for returning players. The checker
  took the queued frames for the resumption. A pause now lasts until a new input is confirmed, so that wait counts toward
  `resume_max_ms`. A shorter wait was not tried: the players need it for their handshakes.
- A pause under three ticks was overlooked, which at 1 Hz is 3 s. So was a pause before frame 0.
- A session that joined after a request to end the match was still owed frames.

## What remains

[The simulator's page](../docs/simulator.md#stalls) has the rates.

- **No witness.** While a replica lags, a spectator or a superseding session gets only what a player has
  [acknowledged](stable-prefix.md). With every player absent a spectator waits up to 20 s, and a session up to 1 s. Serving them
  sooner could show frames that a recovery discards. This is the most frequent kind.
- **A failover beside a client's own round trips.** In the traced seeds the player first needed a handshake with a new replica, or
  a path validation after a rebind, each at up to 200 ms of round trip. Not every such seed was traced.
- **A spectator without a follower.** By the code, if one follower is dead and the other cannot reach clients, the leader does not step in.
- **Loss between servers** probably adds a retransmission to a failover that follows the longest wait for a late player.
