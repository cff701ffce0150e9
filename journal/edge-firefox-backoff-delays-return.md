# Firefox returned up to 11 s late after the servers had been down

**Found by** a model tester of the clients, who killed all servers for 44 to 50 s.

**Cause,** inferred. Firefox backs off after each failed WebSocket, and each route failed one every 3 s.

**Fix.** While probes are refused at once, a route tries a WebSocket only every 10 s. In one rerun, four browsers had frames after 0.8 s, like the native client.

**Not rerun.** The tester also saw delays of up to 21 s after network outages of 40 to 110 s, in rooms with a longer window. If packets are dropped silently, the attempts are unchanged: Chromium needs them.

**Test.** "few WebSockets fail while probes are refused" in `web/test/gateway-transport.test.ts` counted 45 before the fix.
