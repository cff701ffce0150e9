# Probing a region

A game needs round trips before it has a room, so the probe cannot be authenticated.

| Option | Result |
|---|---|
| An HTTP request to the API | Not built. The API is private, and TCP shows neither loss nor whether UDP works. |
| An invalid hello, which gets a version notice | Not built. It needs no new packet, but the notice has no nonce, so answers cannot be matched, and each would count as a rejected datagram. |
| A ping of 32 bytes with a pong of 9 | Chosen. |

Pongs have a budget of their own. With that of the notices, a popular probe address could have delayed its players' reconnects after a restart.
A refused ping looks like loss, which steers players away from an overloaded server but also from its region, so the probe's name should list many servers.

Twenty pings 15 ms apart leave the last one 600 ms within a limit of 900 ms. The report has the median, because one delayed ping should not change a ranking.
Loss in steps of 5% only tells a bad path from a good one.

A player without UDP gets no round trip from the native probe, and so no ranking. The browser's probe does measure over WebSocket.
