# A drain just after a death exited with a needed vote

**Found** by the tester of [the votes' fix](drains-exit-with-needed-votes.md). On three servers, one died, and another got SIGTERM within 3 s. It exited with status 0, and with its disk gone the registry never had a leader again without an operator.
A full stop of five servers just after a death hung in 3 of 7 runs, because a voter left in the same way.

**Cause.** The leader took a voter for healthy until its last report was 4 s old. So the absence of a verdict stood in for an answer.

**Fix.** For a release, a server counts as healthy only if it has reported since the latest drain of a voter began. Any other may have failed.

**Cost.** A voter that exits with its vote, as on three servers, waits up to a second longer for those reports. A death after such a report is still not seen; that equals a death after the exit.

**Test.** `a_voter_that_drains_before_the_death_of_another_is_noticed_waits_for_its_reboot`, which failed before the fix. The full stop's script then held in 3 of 3 runs, and has no test of its own.
