# An older session displaced a relayed holder, or one on a lossy link

**Found by** a model tester of the seat fixes. The playing session got `Superseded` in 24 of 24 relayed rooms, and in 9 of 100 at 20% loss.

**Cause.** The comparison needed the holder's answer to a challenge. The leader could not challenge a relayed holder, and gave up after two challenges.

**Fix.** The replica that serves the holder challenges it, and a claimant that only seems older wins once the holder has been silent for 2 s, or after 10 s. [The original bug's entry](record-older-session-supersedes-newer.md) has the attempts and the cost.

**Test.** `relayed_holder_keeps_its_seat_against_an_older_session_but_not_against_a_newer_one`.
