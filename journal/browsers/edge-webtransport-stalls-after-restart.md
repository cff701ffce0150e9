# A rolling restart stalled WebTransport players

**Found by** a model tester of the client-facing edge: stalls of 0.45 s with SIGTERM and of 2 to 2.9 s with SIGKILL, where WebSocket players had
at most 0.25 s.

**Cause.** Nothing told a browser that its session had ended. A stopping gateway sent no `CONNECTION_CLOSE`. The next process ignored the old
connection ids, and had another key for stateless resets.

**Fix.** A stopping gateway closes its connections. The reset key is derived from the first cluster secret and the server id, connection ids
are random, and quinn's limit of 50 resets a second is off, because all browsers need one at once.

**Rejected:** keeping the WebSocket open as a signal. It doubles the connections, and a gateway closes an idle one after 30 s.

**Tests.** `stop_closes_web_transport_sessions` and `restarted_gateway_resets_the_sessions_of_its_previous_process`.

**Cost.** A stop takes up to 100 ms longer. The gateway answers any short-header packet with a smaller one. If a killed server returns with
another id or without its secret, browsers still wait for their timeout.
