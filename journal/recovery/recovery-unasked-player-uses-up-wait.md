# The wait for players ran out while a connected player was not asked

**Found by** a model tester of the recovery fixes. With two old disks, a player who reached only a supporter was never asked, and the match forked for 180 frames when the third server returned.

**Cause.** The wait counted from two promises, but a recovery by two servers asks only the coordinator's clients.

**Fix.** It counts from the third promise. [The original bug's entry](recovery-short-logs-end-together.md) has the attempts and the cost.

**Test.** `the_time_with_two_servers_does_not_shorten_the_wait_for_an_objection`.
