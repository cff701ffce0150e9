# The drain of the only server that players can use ignores its timeout

**Found by** a model tester of the directory's voters, on real processes. `c8de75d` has it too.

**Symptom.** The drain neither completed nor failed within 70 s, although `drain-timeout-s` was 25. The matches went on, and nothing was lost. There were two triggers:

- The players' packets to the other two servers were dropped.
- Step 3 of a secret rotation began while matches had tokens of the old secret, which the manual forbids, and the last server with that secret drained.

**Cause.** Every transfer of leadership counts as progress. In a simulation of the first trigger, the draining server made 75 transfers of its only room in 70 s, and took it over 75 times. The second trigger was not traced.

**Not fixed.** The supervisor's SIGKILL ends the process, without the status 2 that tells an operator to keep its disk.

**Test.** `known_issue_the_drain_of_the_only_server_that_players_reach_ends_or_times_out`. With one other server that the player reaches, the drain ends.
