# A recovery from two servers never ended with a slow witness

**Found by** a model tester of the recovery fixes. With one player at a round trip of 1.1 s, 11 of 11 rooms had no frame after 25 s.

**Cause.** Our regression. A second exchange with the players made an attempt outlast the 2 s after which a node with an equal log takes over.

**Fix.** From the second attempt on, that node waits 4 s. [The original bug's entry](forgotten-epochs.md) has the attempts and the cost.

**Test.** `slow_witnesses_complete_a_recovery_from_two_equal_logs`.
