# A preference returned rooms to a bypassed leader

**Found by** a model tester of [the bypass of a lossy leader](flapping-leader-links.md#a-leader-that-is-barely-reachable), on real processes. With 40% loss on one link of a
preferred server and 5 to 12% on the other, 12 rooms had 29 to 70 transfers in 8 s, and stalls of up to 551 ms. Before the bypass they had none.

**Cause.** A bypassed leader need be neither suspected nor unhealthy, so the preference moved the room back at once. My test of the takeover count had no preferences.

**Fix.** A follower that leaves a leader with a lossy link gives it no optional transfer for 30 s, like [one that players did not reach](record-preferred-leader-oscillates.md).

**Cost.** The room returns up to 30 s later. While the loss lasts, it can return and fail over again every 30 s.

**Test.** `a_preference_does_not_keep_returning_rooms_to_a_bypassed_leader`. Its scenario had 20 to 102 takeovers before, and has 1 to 6.
