# Fewer bytes to and from players

**Problem.** At assumed cloud prices, 150,000 rooms cost $26 an hour in cores and $230 to $580 in traffic to players. The goals were 2,700 bytes/s down and
4,000 up for a player of `mixed-networks`, with IP and UDP headers.

**Method.** Simulated, 100 rooms for 30 s: seeds 71 to 74 for `mixed-networks`, 71 and 72 otherwise.

| Change | Bytes saved in a datagram, by its format |
|---|---|
| 14 bits of the sequence number, sharing a byte with the kind | 3, both ways |
| Steady upstream form: one 32-bit header, and link state only after a change | 4 up |
| An input that repeats the confirmed one is not sent | The input's size, if the oldest unconfirmed input is unchanged |
| A player's keepalive is padded only after it went unanswered | About 95, in two datagrams every 3 s |
| Steady downstream form | 2 down, or 6 without entries |
| Timing at most every 25 ms, for players with slack | 8 in some downstream datagrams; about 60 bytes/s |

| Before, after | Bytes/s down | Up | Freeze % | Missed % | Mean rollback |
|---|---|---|---|---|---|
| `mixed-networks` | 3,345, 3,096 | 4,748, 3,985 | 0.021, 0.020 | 0.076, 0.081 | 4.57, 4.57 |
| `analog-sticks` | 6,712, 6,295 | 6,856, 6,489 | 0.049, 0.053 | 0.097, 0.161 | 4.51, 4.52 |

The upstream goal is met without a margin: the seeds 71 and 72 alone give 4,012.

The analog misses are one player's, who lost 10 s of inputs. It sent duplicates into a full uplink queue, so each timing report was of a datagram more than 64 back,
whose send time it had forgotten. Without samples it never saw the queue. A client now keeps every seventh send time for longer, and the same seeds miss 0.112%.

**The unchanged input** must not let a server invent one. A first design took the leader's latest input on trust, which is right for an honest client,
but would have repeated the other value of a client that sends two for a frame. The history now counts for how long each input has been the same, and the run is
ignored unless that covers it. Hedges and copies carry whole inputs, because a follower may not know the last commit.

## The downstream goal is missed

What a 60 Hz player got in a second, with timing in every datagram:

| | Datagrams | IP, UDP, header and tag | Status, timing and hash | New entries | Repeated entries |
|---|---|---|---|---|---|
| Live | 36.8 | 1,546 | 537 | 440 | 440 |
| Answers during a wait | 2.8 | 118 | 28 | | |
| Followers' answers | 1.9 | 80 | 29 | 57 | 23 |

| Tried | Bytes/s down | Why not |
|---|---|---|
| Timing at most every 40 ms | −60 more | The clock followed a route change too slowly for two tests. |
| Repeats on a late acknowledgement only if the link has lost two in a row | −42 | Freezes rose from 0.015 to 0.020% on two seeds. |
| That, timing every 40 ms, and at most three repeats with slack | −152 together | The same. The limit itself saved nothing. |
| A silence timeout that grows to 85 ms on jittery links | −58, and −126 up | 399 seeds passed, but it delays a failover's hedge by up to 33 ms. |
| [Deferring two frames](deferred-frames.md) | −18% | It would meet the goal, and exceeds the limit on the latency of all frames. |

Not built: an 8-byte tag would save 160 bytes/s, and timing relative to an earlier report about 110.
