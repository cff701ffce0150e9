# A restart makes a dead server count as a voter again

**Found by** a model tester of the fleet, in two of two runs on real processes. `c8de75d` has it too.

**Symptom.** Server 1 of three dies. Server 2 drains 20 s later, and starts after 45 s. Server 4 replaces server 1, and server 3 dies 15 s after all are ready.
Every new key then gave 503 `timeout`, still after 140 s. Creation without a key worked.

**Cause (by the code, not traced).** `restore_members` gives a stored voter a new `VOTER_LIFETIME_US`. Servers 2 and 4 then lose the tie of four voters, and a minority keeps its voters for 10 minutes.

**Fix.** [Agreed voters](agreed-voters.md). The change that adds the replacement drops the dead server.

**Test.** `keys_resume_after_a_death_that_follows_a_restart_and_a_replacement`, which failed first. The tester's script holds.
