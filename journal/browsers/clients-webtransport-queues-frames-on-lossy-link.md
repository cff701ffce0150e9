# WebTransport queued frames on a lossy link

**Found by** a model tester of the clients. At 10% loss and 200 ms RTT, a browser's frames stalled for 0.45 to 0.85 s, and native players never froze.

**Cause.** quinn's loss-based congestion window shrank below the room's stream, and datagrams waited in its send buffer.

**Fix.** The window is fixed at 256 KiB. The server already paces each client by delay, as it does over plain UDP.

**Test.** `loss_does_not_make_the_gateway_queue_datagrams`.

**Cost.** The gateway's QUIC no longer yields to other traffic by itself. The browser's own controller still governs the uplink.
