# A browser's handshakes on a slow link cost its seat

**Found by** a model tester of the client-facing edge. With TLS at 400 ms RTT, 5 of 6 Chromium players lost their seats in an outage of 19.4 s.

**Cause.** A browser's attempts are up to 650 ms apart, and TCP, TLS and a WebSocket then take up to three round trips before any server hears the player. The leader allowed a fixed 0.7 s, and an ended match nothing.

**Earlier attempts** [kept that allowance below 1 s](edge-browser-loses-seat-within-window.md), for the refusal at 21 s. But an attempt that starts at 21 s needs its handshakes too: at least two round trips.

| Option | Verdict |
|---|---|
| Delay every expiry while a gateway has a pending handshake | Rejected. The handshake names no room, may be at another server, and anyone can keep one pending |
| Measure the round trip of the first handshake | Rejected. A page that is loading answers late |
| **0.3 s and three of the round trips that the leader has measured** | Chosen |

**Fix.** The allowance is that, at least 0.7 s and at most 2.25 s, which is an RTT of 650 ms. It also applies after the last frame. The leader reports it to the other replicas once a second while the player is absent.

| Chromium with TLS, real processes | Seats lost before | Now |
|---|---|---|
| 400 ms, 19.4 s | 5 of 6 | 0 of 6 |
| 100, 200 and 700 ms, 19.4 s | | 0 of 9 |
| 400 ms, 21.05 s | | 2 of 3 |

**Tests.** The two `a_browser_on_a_slow_link_` tests in `window_limits.rs` fail without the fix. They also require the refusal of an attempt at 21 s.

**Cost.** Above 230 ms RTT an absent browser's seat expires after 21 s, by up to 1.25 s. A return that needs fewer handshakes, such as without TLS, can then be seated that late, and one in the last row was.

**Open.** That cost breaks the promise of a refusal after 21 s: `known_issue_a_browser_that_needs_no_handshake_is_refused_after_21_s`. The guarantees had been reworded for it, which is undone. These were weighed, and not built:

| Option | Why not |
|---|---|
| An allowance below 1 s | That is the earlier state, in which timely players lost their seats |
| The client sends nothing from 21 s of silence until the allowance has passed | It cannot tell its outage from a pause, in which the window stops, so it could lose a seat that it still has |
| No allowance for a datagram from the previous address | It covers only a connection that stayed open. Every replica would have to drop those datagrams, and one with a stale window would drop timely ones |
| The gateway passes on when it accepted the connection | It would close the case, except behind a proxy. The gateway only forwards sealed datagrams, so it needs a new format |

**Since fixed** by [a header from the gateway](../seats/dating-contacts.md).
