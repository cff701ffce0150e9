# Presses arrive exactly once

**Problem.** An input applied to every tick until the next `add_local_input`. A tap of one rendered frame was therefore
in as many frames as that step had ticks. Simulated, with production nodes on virtual time, two seats for 8 s
(`press_arrives_once_at_any_render_rate`):

| Render rate | Presses | Confirmed without a mask |
|---|---|---|
| 10 | 137 | 830 |
| 30 | 125 | 250 |
| 58 | 140 | 143 |
| 144 | 143 | 56 |
| 1,000 | 127 | 6 |

With a press mask the two counts are equal at every rate, and through hitches of up to 0.8 s, freezes of up to 1.4 s,
uplink outages of 0.6 s and a failover. On real processes they are equal at 10, 30, 58 and 144 Hz, in Rust, C and Chromium.

## Decisions

Only the chosen options were built.

| Question | Choice | Rejected |
|---|---|---|
| What is one press? | Each call with the bit set. | A rising edge. It would accept a held button, but at 10 Hz it merges taps in consecutive rendered frames. |
| Two presses before one tick | A queue: they take consecutive frames. | An OR into one bit, which loses the second. |
| The frame is confirmed as missed | The press waits for a new frame. It is in only one unconfirmed frame at a time, so it cannot double. | Dropping it with the frame. With that planted, the tests of hitches, freezes and outages all lose presses: latching alone is not enough even on a perfect link, because a hitch misses frames. |
| A long outage | A press expires after 1 s. | Delivering all: a returning player would replay seconds of button presses into another situation. |
| Who knows the mask? | The client alone. | A room setting, which changes the log's format for something that no server uses. |

Delivery is judged by the confirmed bytes, not by the absence of a missed marker, because the frame may hold the input of
an earlier session on the same token. The timeout was first a plain second, which a room at 1 Hz spends waiting for one
tick; it is now at least 10 ticks.

Prediction clears the press bits of remote seats. A repeated press shows an action that never happened, and takes a
second rollback to undo. Ten presses now cause ten rollbacks.
