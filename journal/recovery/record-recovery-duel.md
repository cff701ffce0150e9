# Two recoveries took the third server's promise from each other for ever

**Found by** a model tester with a record of requests, on real processes. `c8de75d` does not have it.

**Symptom.** The link between two servers is down, and the leader loses power and returns. 15 to 20 of 20 matches timed out, with intact disks and all players.

**Cause.** The two have equal logs, better than the third's, and each starts a recovery by witnesses with it. A promise is protected only against a worse log. The loser started again after about 100 ms,
and since such a recovery waits 750 ms for unnamed sessions, neither finished.

**Fix.** A node whose supporter has promised a higher epoch waits for the witness timeout before its next attempt by witnesses, as if it had promised that epoch itself.

**Rejected.** Protecting a promise against an equal log too (on paper) would delay the usual recovery by three servers whenever two of them start it at once.

**Test.** `two_equal_logs_without_a_link_do_not_preempt_each_others_recoveries` failed before. The models expire a node's timers together and have no waiting time for witnesses, so they cannot show it.

**Cost.** If the winner dies at once, the loser's attempt comes 2 to 4 s later.
