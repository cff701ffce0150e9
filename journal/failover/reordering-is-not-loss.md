# A reordered burst looked like heavy loss, and a drain never ended

**Found by** the simulator, in seed 70098891 of 96f8036: "the drains do not complete within 30 s". The zones were 250 ms apart, with 0 to 3 ms
of jitter and no loss, and the room had a prefix.

**How it showed.** The room changed its leader about every 3 s, with no suspicion. Each new leader dropped the learner and started the move again.

**Wrong guess.** Leadership twice returned to the draining server, so I first looked at relayed players. The trace had no such transfer.

**Cause.** The loss estimator counted each gap in the sequence numbers at once, and took it back when the datagram came. A learner's catch-up is a burst, and jitter
reorders a burst, so for a millisecond or two the estimate said that over a third was lost. One such reading makes a link unreliable for 500 ms, and
followers replace a leader whose link alone is unreliable. Each of the first three elections followed such a reading within about 100 ms. The move
so caused the election that aborted it. The estimator's test of reordering looked only at the final value.

**Fix.** A gap counts only after 5 to 10 ms. The estimator keeps two periods of 5 ms apart, and a late datagram cancels a gap in them.

| Other option | Why not |
|---|---|
| A threshold in datagrams, as TCP's three duplicates | A burst of 100 datagrams is reordered far beyond it, and on an idle link it waits 10 ms for each datagram |
| Require heavy loss in two consecutive heartbeats | A burst has many heartbeats, and the milder verdict "lossy", which starts padding and marks a node's links as bad, stays wrong |

**Cost.** Real loss shows one heartbeat later. With the fix applied to 96f8036, the seed passes, and so do the simulator's other 149 scripted and seeded tests, among them those of
flapping links and gray failures with their stall limits. Any change of timing can make one seed pass, so the evidence is
`a_reordered_burst_is_never_loss`.

## The other seed of that symptom

70037307 was a fault of the harness. The cluster was full, with nine servers going down to three. The simulated backend ended its open rooms to free capacity, but sent each request once, and those for
rooms in a recovery got 503. The three staying servers remained at 98.6% of their replicas, and rightly took no more. The backend now repeats those
requests, and with that alone the seed passes on 96f8036.
