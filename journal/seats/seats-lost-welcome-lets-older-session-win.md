# An older session won if the newer one's first welcomes were lost

**Found by** a model tester of the seat fixes. After 2 s of downlink loss at its start, the newer session was superseded in 3 of 6 rooms.

**Cause.** A repeated hello gets the same welcome, so the answer was dated from the first, lost one. It proved nothing, but was stored as the comparison.

**Fix.** Such an answer counts only after four challenges. [The original bug's entry](record-older-session-supersedes-newer.md) has the attempts and the cost.

**Test.** `holder_whose_first_welcomes_were_lost_keeps_its_seat_against_an_older_session`.
