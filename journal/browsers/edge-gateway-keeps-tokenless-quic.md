# The gateway kept QUIC connections without a token

**Found by** a model tester of the client-facing edge. Connections that sent half a stream header, or granted the server no stream,
stayed open for ever and outside the connection limit: 46 MiB more each second.

**Cause.** The gateway closed a connection by dropping its future. `wtransport` 0.7.2 spawns tasks that hold the connection too, and
the client could stall them.

**Fix.** The report suggested a guard that closes the `quinn::Connection`. That is not possible: `wtransport` takes only an `Incoming`
or a `Connecting`, and gives no handle before the session request. The gateway now runs on `quinn` with `wtransport`'s codecs, in one
task for each connection, and closes the connection before it returns the permit. The WebSocket side spawns nothing, so its drop does
close; its first write had no timeout, and has one now.

**Test.** `quic_connection_that_stalls_in_http3_is_closed` failed before the fix.

**Cost.** `http3.rs` is ours to maintain. It ignores the client's settings, as `wtransport` did.
