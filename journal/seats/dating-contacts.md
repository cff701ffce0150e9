# Dating contacts

**Problem.** The [reconnect window](reconnect-window.md) runs from a player's last packet to its first attempt. Three known issues took another time for one of them: when a datagram was read, when an input was played,
and when a browser's handshakes ended. An allowance only moves such an error to the other limit. The rule is now that a contact counts from when it was made. All figures are on virtual time.

## Packets that wait in a paused server

| Option | Verdict |
|---|---|
| The kernel's receive timestamps | Rejected. AF_XDP has none, a paused machine has none, and every datagram would pay |
| Date the queue by the time of reading | It seats players who are late by the whole pause |
| **Date a hello by the session's age** | Chosen. A silent replica already gets a hello with each probe, and knows the session's start. A false age is bounded by the time of reading, and affects only its own seat |

My first version changed nothing: 7 of 8 seats were still lost. The woken replica was also committing old frames, so it took its room time for current, and stored the contact only on that clock.
A queued datagram now always gets a local time.

| Last packet, into a pause of 2 s | Refused after 19.3 s, of 8: at 96f8036 | Now | Refused after 21.05 s: now |
|---|---|---|---|
| 0.1 s | 0 | 0 | 8 |
| 0.7 and 1.0 s | 7 | 0 | 8 |
| 1.4 and 1.8 s | 8 | 0 | 8 |

## Queued inputs

The log showed a player as connected in every frame with its input. That needs no pause: an input delay of 30 frames at 10 Hz queues 3 s. Dropping those inputs [had failed](record-queued-inputs-extend-window.md), because they are timely.

The leader now follows each such frame of a silent player with an annotation that has the length of its silence. One entry at the end of the queue was rejected: a failover, the match's end or a short window can come first.
The count could not simply join `absent_frame_count`, because clients of all releases must compute the same snapshot digests. Only a server's checkpoint merges the two.

## A browser's handshakes

A seat is kept for [three of the browser's round trips](../browsers/browser-handshakes-cost-the-seat.md), and any datagram in that time got it back.

| Option | Verdict |
|---|---|
| No extension for the previous source address | It misses a new connection on a faster network |
| The time at which the gateway accepted the connection | A proxy in front hides the handshakes, and timely players would lose their seats |
| Expire the seat at the first late datagram | A stalled old connection can deliver one while a new connection, begun in time, is still opening |
| **The gateway states the new connection's round trip, and the room discards a return that began too late** | Chosen. The time from its last answer to the first datagram is one round trip, also behind a proxy. Shipped browser clients need no change |

I had overlooked the `HEAD` probes, until a gateway test failed. They carry a hello and have no round trip to measure, so they would have lost the extension. That hello is sealed before the handshakes, so its age dates it, as above.

**Limits.** A hello that another server forwards, or a probe to a replica that does not know the session, keeps the whole extension. This was not run in a real browser on a slow link.

## A late seat that was none

A 120 Hz room was reported to have seated an app after 24 s of frames. It had been suspended for 25 s, and all six servers had been restarted 18.6 s into that, one with an old disk.

60 generated scenarios of that shape on 96f8036 gave 110 such reports. I expected a stale contact report from the old disk. But the reports did not depend on that disk's age, and were commonest with two players.
Counting each seat's absent frames in the records settled it: the longest absence before any return was 20.55 s. The rooms had been paused in the recovery's wait of 21 s for absent players. The checker sees a pause only through a connected player,
and counted the rest as play. That wait no longer exists, and 12 of those scenarios, which had 32 reports, now have none.
Five of the 12 miss the gate `resume_max_ms`, by up to the length of a suspension. That metric also needs a connected player, but they were not examined.

The original run's record was not kept, so this is a reproduction of its symptom, not a diagnosis of that run.

## Tests

The three expected failures are regular tests. `packets_that_reach_only_a_paused_server_restart_the_window` also covers its former control, and requires the refusal after 21.05 s. The tests of browsers now send the gateway's header when they model handshakes.
