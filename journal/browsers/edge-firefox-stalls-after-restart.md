# A rolling restart stalled WebTransport players in Firefox

**Found by** a model tester of the client-facing edge: stalls of 0.8 to 1.5 s with SIGTERM and of 2 to 2.7 s with SIGKILL, after
[the gateway's fix](edge-webtransport-stalls-after-restart.md) had cured Chromium.

**Cause.** A connection ended only when both of its WebTransport readers had ended. Firefox rejects `session.closed` at once, but only one of
the two pending reads, so the connection stayed until its silence timeout.

**Fix.** The connection also ends when `session.closed` settles. The tester's script then measured 53 ms with SIGTERM and 101 ms with SIGKILL.

**Test.** `the connection ends when session.closed rejects and reads stay pending`, and the same with `resolves`, in
`web/test/gateway-route.test.ts`. They use a mocked WebTransport, not Firefox.

**Cost.** None known.
