# Browsers lost their seats within the reconnect window

**Found by** a model tester of the client-facing edge (Chromium, 19 s offline after four minutes of play: 6 of 6 seats) and a model tester
of the clients (Firefox, in a page's second to fourth outage of 18 s: 6 of 6 runs).

**Cause.** A return counted only once a WebSocket had opened, and the browser decides when that is. Each route still started a WebSocket
without a probe every 3 s. Chromium delays new WebSockets after such failures. In Firefox the WebSocket after an answered probe hung for up
to 3 s, probably on a socket that an abandoned attempt had left in SYN backoff; that was not proven. With TLS, a probe and then a WebSocket
also took six round trips.

**Fix.**

- Chromium's delay depends on the ratio of failed to opened WebSockets in the last two to four minutes. A page now opens and closes a spare one
  every 30 s. A dead server's route, which failed one every 3 s, tries every 10 s if probes work; a page probes once at its join to learn that.
- In an outage the routes' attempts are 650 ms apart, so that their SYNs interleave.
- After 500 ms of silence from all servers, each probe carries the session's current datagram, and the gateway forwards it. The window
  restarts with the first probe that arrives, whatever the browser does with the WebSocket. This also covers a connection that still looks open.
- One probe at a time may take 3 s. With only the 1 s timeout, a TLS link of over 333 ms would never have answered one.

**Failed attempt** (`1db8a3e`): no WebSocket in an outage until a probe is answered, as the report suggested. Both testers' scripts passed, but
with TLS at 200 ms RTT 3 of 3 seats expired. Chromium keeps the sockets of aborted requests, at most six for each host, and queues later probes on
them. `ss` showed most of their next SYNs 7 s away, 13 s into an outage. The Chromium script had passed because Linux repeats a SYN after 19 s.

**Handshakes.** A return needs new TCP and TLS handshakes before any server hears it. With TLS and an outage of 19 s, 1 of 3 seats expired at 200 ms RTT. A browser's hello now says so, and
the leader adds the 0.7 s that it has for redirects, which stays below 21 s. Then 0 of 6 expired (`window_of_a_browser_has_time_for_its_handshakes`).

**Slower links.** After 19.4 s, 2 of 3 seats still expired at 400 ms, and 1 of 3 at 700 ms.
Two further attempts were undone. A datagram in the WebSocket's URL saves a round trip, but 5 of 6 Chromium seats expired with it and 4 of 6 without, on a busy machine.
An allowance of 0.9 s still failed the test, and a longer one leaves no margin for the refusal at 21 s. [The fix](browser-handshakes-cost-the-seat.md) scales the allowance with the round trip.

**Wrong guess.** I first measured the silence for each connection. The successor gets standby copies that it does not answer, so its normal
silence is 2.9 s. That also explains a tester's lead: with the timeout of 3 s, one lost keepalive closed this connection. The timeout is now
5 s while another server answers.

**Tests.** `web/test/gateway-transport.test.ts` on virtual time, and `head_request_carries_a_datagram_to_an_advertised_port`.

**Cost.** One more handshake every 30 s, three more requests at a join, and probes from 0.5 s of silence instead of 3 s. Encrypted datagrams can appear in a proxy's access
log. A gateway of `c8de75d` answers the probe and ignores its datagram.
