# A late request kept a connection without a token for 10 s

**Found by** a model tester of the clients, as a lead for HTTP/3. An earlier tester had held a WebSocket connection for 14.4 s.

**Cause.** TLS, the request and the server's first answer each had 5 s of their own.

**Fix.** One deadline, 5 s after the connection is accepted, covers them all.

**Test.** `late_request_does_not_extend_the_time_without_a_token`.

**Cost.** A browser has less time for its handshakes, which take about four round trips.
