# Repeats overflowed a narrow link

**Found by** [a review](../reviews/review-of-cost-changes.md#the-narrow-link): `redundancy_does_not_congest_a_narrow_link` passed only by its seed.

**Cause.** Repeats went on for two round trips after a queue had shown, from an allowance that still grew and from saved credit.

| Change, on 24 seeds (simulated) | 200 kbit/s down: frozen %, failures | 150 up: missed %, failures |
|---|---|---|
| None | 5.1, 11 | 3.3, 9 |
| A: no growth above 10 ms of queueing delay | 3.8, 2 | 2.6, 6 |
| B: a queue that follows repeats voids the saved credit | 4.6, 8 | 3.0, 6 |
| C: the capacity is also estimated if the repeats have already paused | 5.0, 10 | 3.2, 10 |
| A and D: large repeats pause at the first delayed round trip | 2.4, 1 | 3.9, 14 |
| A, B and D | 3.7, 2 | 5.6, 24 |
| A, C and D | 2.2, 2 | 1.5, 0 |
| A to D | 1.6, 1 | 2.0, 0 |
| A to D, and no early relay. In a unit test it refilled a short queue again and again | 1.4, 0 | 2.1, 0 |
| **The same, with an estimate at the second delayed round trip** | 1.7, 0 | 1.0, 0 |

D needs C: repeats that pause early are otherwise never blamed. In the last failing seed, a client took its own queue for an unreachable leader and asked a follower to relay, whose
second stream filled the link. A client whose narrow downlink has a queue now waits for a relay as long as one with a backlog.

**Test.** That test now runs 12 seeds with its old limits. 72 seeds pass. `analog-sticks` froze 0.062 to 0.068% with four combinations of these changes and without any.

**Cost.** Such a client needs 350 ms, not 70, to start a relay.

## A narrow uplink with 10% loss

**Cause.** A trace of each round's bytes showed waste. Every overdue frame repeated all unconfirmed inputs, also if the downlink had lost it. Each copy for the
successor sent ten inputs to two servers, and left no credit for first repeats. Two lost downstream datagrams made the client pad its next one to a whole frame.

**Fix.** Once its repeats have caused a queue, the client derives from the server's loss mask which inputs no datagram has delivered, and repairs only those. It sends no copies or
duplicates, and pads only after 90 ms of silence.

| Frozen %, four seeds (simulated); the stream takes 63 kbit/s | 100 kbit/s | 150 | 200 | 300 |
|---|---|---|---|---|
| Before | 27 to 33 | 7.6 to 8.7 | 6.7 to 13 | 5.5 to 10 |
| **After** | 19 to 26 | 7.3 to 9.4 | 3.9 to 5.2 | 1.2 to 3.5 |
| Also no allowance during a queue. Rejected: a longer route could stop the downlink's repairs | 16 to 18 | 6.4 to 9.4 | 3.3 to 5.2 | 1.4 to 3.0 |
| An allowance fixed at one repeat, and no padding to a frame: a bound for 100 kbit/s | 8.9 to 11 | 4.6 to 5.6 | | |

Sending each repair twice, and no full repeats before the first frame, gained nothing.

**Cost.** Such a client's inputs reach a new leader a round trip later. `analog-sticks` froze 0.056% of frames, against 0.053% (one run each).

**Test.** `a_lossy_uplink_of_under_five_times_the_input_rate_freezes_few_frames`.

**Still open** up to about three times the stream's rate: `known_issue_a_narrow_and_lossy_uplink_freezes_few_frames`. The last row shows that knowing the capacity would not
suffice. One repeat leaves 1% of the inputs to a repair, whose round trip freezes the whole room. A parity of several inputs might help, and needs another wire format.
