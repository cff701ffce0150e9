# A validated path stays until another is validated

## Problem

Three reports had one cause: each side knew only one path, and left it, or kept it, without evidence about the other.

| Fault | At 96f8036, on real processes |
|---|---|
| Copies of a player's datagrams arrive 5 ms earlier from an address that drops replies | 0 frames in 15 s |
| A router restores its NAT rule 300 ms after its route | No frame in 23 s; the seat expires |
| A firewall cuts each QUIC flow after 60 packets | 63 to 67% of the inputs missed |
| UDP is blocked while a browser plays | A stall of 3.2 s |

## The server

| Option | Result |
|---|---|
| Stay on the validated address until the new one has answered its challenge | Not built. Each NAT rebind would stall for two round trips, over 300 ms for distant players. |
| Send each datagram to both addresses | Not built. The challenge must reach only the new address, or a player could validate a victim's address. Two messages need two sequence numbers, so the client would measure 50% loss. |
| Move at once as before, but remember the validated address and return to it | Chosen. A rebind sends the same datagrams as before. |

The evidence that the old address works is its slower duplicate, which the replay window used to discard unread. A duplicate is now
authenticated if the connection has, or would get, a second address. A client with one address pays one comparison, as before.

Once duplicates count, two paths cost little more: each validated address that still sends gets a copy of the sealed datagram.
The alternative, to switch when the acknowledgements stop, would stall for a round trip and a timeout on each loss of a downlink.

**What I got wrong.**

- I first probed the source of any duplicate. The test that replays captured traffic failed, rightly: a replay was answered, and not counted as rejected.
  A duplicate's address must now have sent for 10 ms, and counts as a replay until it is validated.
- The client took challenges only from its newest datagram. On the slower of two paths a probe is seldom the newest, so that path could stay
  unvalidated until the faster one had died. Games built with 96f8036 still behave so. In one run with round trips of 40 and 70 ms, such a game
  had validated both within 5 s, and its longest stall was 32 ms.

**Limits.** Copies are outside the thread's datagram budget, so a client with four validated addresses gets four times its share of a catch-up.
If the validated address stops sending and the new one drops replies, the stream stalls once for 300 ms.

## The native client

A silent server also gets copies from a new socket. I rejected two simpler designs by reasoning:

- **Replace the socket after a silence.** Answers in flight are lost, so a round trip above the timeout never completes, and each ordinary outage ends with a rebind.
- **One new socket for all servers.** A NAT's state is for each destination. If only the leader's flow is dead, the session is not silent, and stays on a relay.

The driver cannot measure the silence itself: the successor does not answer standby copies, and a leader streams for 1.5 s to a client that it does not receive.
So the session reports it, for each server.

## The browser

The WebSocket stays open beside WebTransport, because a new one takes three round trips. That doubles a gateway's connections, so their limit is doubled too.
The gateway closes a connection that gets no answer for 30 s, and I kept that rule: the browser copies datagrams to an idle WebSocket until the server's probe arrives.

My first rule closed WebTransport if the WebSocket had one answer after the race and WebTransport had none. The third replica is sent only
a keepalive every 3 s, and a first duplicate gets no probe, so that rule would fail about half of those routes. The lag must now last 300 ms.

## Results

Real processes on a busy machine, one run each:

| Fault | Now |
|---|---|
| Earlier copies from an address that drops replies | 924 frames in 15 s, as many as the roommate |
| The late NAT rule | 1,476 frames in the next 23 s, the catch-up included |
| QUIC flows cut after 60 packets | 0 of 1,800 inputs missed; the longest stall was 41 ms |

With UDP blocked mid-match at 40 ms of round trip, Chromium's longest stall was 150 ms for both directions, 200 ms for the uplink and 133 ms for the downlink, with no missed input (one run each, idle cores).

Simulated: of 289 seeds in which half of the players have a second path, 286 passed. The other three fail in a creation or in the result feed, and do so without a second path too.
