# Two fast leaders in one absence expired a seat early

**Found by** a model tester of clients' records. A leader whose clock was 15% fast lost its room and got it back, and 8 of 8 players were refused after 19.3 s.

**Cause.** [The correction](record-fast-clock-expires-seat.md) counts only what the leader has measured in its own term. It was merged with the inherited one by their maximum.

**Fix.** A leader adds each further excess to the window that it has.

**Test.** `drift_of_successive_leaders_adds_up` fails without the fix. It also requires the refusal at 21 s.

**Limit.** A successor does not learn of an excess below 0.4 s, and a term needs 3 s to measure any.
