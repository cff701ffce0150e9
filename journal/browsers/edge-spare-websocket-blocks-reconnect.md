# A spare WebSocket that started in an outage delayed the reconnection

**Found by** a model tester of the client-facing edge: after an outage of 13 s, the leader's gateway was connected only 7 s after the link's return.

**Cause.** The spare WebSocket, which keeps Chromium's failure ratio low, had no timeout. Browsers allow one connecting WebSocket for each
endpoint, so the route's attempts waited for the spare's next SYN, about 19 s after its first.

**Fix.** A spare is closed after 3 s, the silence after which a route gives up its connection in an outage. The tester's script then measured 0.8 s.

**Test.** `a spare WebSocket that does not open is closed after 3 s` in `web/test/gateway-route.test.ts`.

**Cost.** A spare whose handshake takes over 3 s never opens, so it does not lower the failure ratio.
