# Closing a browser session dropped its last acknowledgement

**Found by** a model tester of the client-facing edge. After a normal end on WebTransport, 7 to 12 of 30 tokens opened a new session.

**Cause.** The documented loop closes the session in the task that sends the acknowledgement, and `WebTransport.close` discards queued datagrams.

**Fix.** The transport stops delivering at once, and closes the WebTransport session after 250 ms, which is the longest that it holds a datagram.

**Test.** "delivers a datagram that is sent just before close" in `web/test/gateway-transport.test.ts`.

**Cost.** A connection lives 250 ms longer.
