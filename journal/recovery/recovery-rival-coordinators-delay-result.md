# Rival coordinators delay an ended room's result

**Found by** reruns of a model tester's case for [a regression](../placement/placement-restart-blocks-stable-move.md), on real processes. `506e2db` has it too.

**How it showed.** The players are gone, one server is dead, and the move of its replica waits for an acknowledgement. The match ends, and a second server restarts with its disk.
The result is due after the 21 s wait for absent players. Some took 41 s, and some still gave 503 after 95 s.

**Cause.** During the move three live replicas have equal logs. The notices of a recovery by witnesses [do not extend a promise](record-no-relay-in-two-server-recovery.md), so about every 4 s one of the other two, at random, becomes the coordinator.
Each counts the 21 s alone, from its own first turn, and `PromiseTimes::record_request` starts that count again in two cases:

- The replica has had no request for 10 s. That covers one or two turns of rivals, but not three.
- A request lacks one earlier supporter. A replica of both halves has a quorum with one promise, so its turn can begin before the other arrives. The count is from the later of two promises.

The room recovers only when one replica gets enough turns without either, so the delay has no bound.

| 156 simulated rooms that need this recovery, in 40 seeds | No result after 30 s | After 60 s | After 100 s | Longest |
|---|---|---|---|---|
| Unchanged | 91 | 41 | 17 | 260 s |
| Experiment: no limit of 10 s | 59 | 0 | 0 | 58 s |
| Experiment: neither restart of the count | 0 | 0 | 0 | 29 s |
| Experiment: the notices extend the promise | 0 | 0 | 0 | 21 s |

**No result was lost.** In the unchanged runs every result came, with all its frames, although the dead server stayed away. If it returned after 100 s, the last 17 came within a second.

**Open.** It was diagnosed too late to test a fix, and the experiments are none. The restarts of the count protect a player who came and went without being asked, and a rival with an equal log may need fewer reports.
A fix could extend the promise only while the coordinator waits for the absent players of an ended match. The cause was not confirmed on real processes.

**Tests.** `known_issue_ended_rooms_have_results_after_one_wait_for_absent_players` gets 5 of 8 results, and all 8 with either of the last two experiments.
`ended_rooms_have_complete_results_once_the_dead_server_returns` passes.
