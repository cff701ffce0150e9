# A browser never joined at a round trip of 750 ms or more

**Found by** a model tester of the clients, with Chromium and a TLS gateway.

**Cause.** TCP, TLS, the upgrade and the hello take four round trips, and each attempt was abandoned after 3 s.

**Fix.** The silence timer starts again when the WebSocket opens. An attempt that follows an answered probe gets one and a half times that probe's duration. The long probe may take the gateway's 5 s,
which limits the round trip to about 1.6 s.

**Test.** "a page joins and returns at a round trip of up to 1.5 s" in `web/test/gateway-transport.test.ts` failed at 800 ms before the fix.

**Cost.** A probe can occupy a socket for 5 s, not 3 s.
