# Repeats overflowed a narrow link

**Found by** [a review](review-of-cost-changes.md#the-narrow-link): `redundancy_does_not_congest_a_narrow_link` passed only by its seed.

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

**Still open.** With 10% loss, an uplink of 1.6 times the stream's rate freezes 26% of frames: `known_issue_a_narrow_and_lossy_uplink_freezes_few_frames`.
Lack of bandwidth is not the whole cause. At 2.4 times the rate 10% freeze, at 4.8 times 8%, and on a wide link none (simulated, one seed). A run of 55 s is no better, so it is not the start.
