# A wiped server was ready without its vote

**Found by** a model tester of the [agreed voters](agreed-voters.md), on real processes.

**Symptom.** Just after one of five servers had died, two others were wiped without drains, each once the previous was ready. Every key got 503. This was a regression.

**Cause.** Readiness waited for the vote only once the node had caught up, which a recent failure delays by 10 s.

**Fix.** A voter that has lost its disk waits from its start, at most 20 s.

**Test.** `a_deploy_without_drains_just_after_a_crash_keeps_the_majority`, which failed first.
