# Firefox returned up to 11 s late after the servers had been down

**Found by** a model tester of the clients, who killed all servers for 44 to 50 s.

**Cause,** inferred. Firefox backs off after each failed WebSocket, and each route failed one every 3 s.

**Fix.** While probes are refused at once, a route tries a WebSocket only every 10 s. In one rerun, four browsers had frames after 0.8 s, like the native client.

**That fix only slowed the backoff.** The tester had also seen 21 s after long network outages. Firefox's log (`MOZ_LOG=nsWebSocket:5`) showed that our guess about silent drops was wrong:
an attempt that the page closes is no failure, and six returns from 40 to 110 s of drops took 1.5 to 3.9 s. Without a route, each attempt is refused, and the delay grows by half every 10 s.

**Second fix.** Firefox keeps that delay for each path. An attempt made while probes are refused now writes the port in its path with a leading zero, which every gateway release accepts.
The attempt after an answered probe has the plain path, and so no delay. After 116 s without a route, one real Firefox took 15.6 s before and 0.5 s after.

**Tests.** "few WebSockets fail while probes are refused" in `web/test/gateway-transport.test.ts` counted 45 before the first fix, and "Firefox's backoff does not delay the return from a long outage" failed before the second.

**Cost.** A proxy that matches the exact path rejects the attempts with the zero. Those matter only if probes have worked and then stay refused while WebSockets work.
