# Browsers closed working WebTransports to followers

**Found by** a model tester: without a fault, 4 and 6 of 16 routes to followers had closed their WebTransport within 20 s, and those players used WebSocket after a failover.

**Cause.** In a race each datagram takes both protocols, and the server answers the first copy. WebTransport lost once only the WebSocket was answered for 300 ms.
That is 18 answers from a leader, but two from a follower, which gets a keepalive every 3 s.

**Fix.** It also takes 12 further answers.

**Cost.** A blocked WebTransport to a follower stays open for about 40 s instead of 6 s. Both protocols carry each datagram meanwhile.

**Test.** "a route with only keepalives keeps WebTransport until many answers in a row have come on the WebSocket" failed before.
