# The browser transport discarded most snapshot chunks

**Found by** a model tester of the client-facing edge. Beside two browser players at 100 ms RTT, a joiner waited 18.5 s and got no snapshot.

**Cause.** A session sends up to 52 chunks in one task. The transport dropped what exceeded 8 kB or 16 unsent datagrams, on the assumption that
later datagrams repeat them.

**Fix.** Both limits admit 80 full datagrams. The gateway admits 80 streams instead of 32, for chunks that exceed the QUIC datagram size.

**Test.** "delivers a burst of snapshot chunks" in `web/test/gateway-transport.test.ts`, for both protocols.

**Cost.** On a slow uplink, inputs can wait behind a whole burst, as they do over UDP.
