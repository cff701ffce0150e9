# An immediate replacement left a tie

**Found by** a model tester of the [agreed voters](agreed-voters.md), on real processes.

**Symptom.** One of three servers died, a fourth started at once, and a second died 30 s later. Every key got 503. This was a regression.

**Cause.** The fourth joined before the death was detected, so the dead server stayed a voter for 60 s.

**Fix.** A failed fourth voter is dropped at once, [unless it is the last of its zone](fleet-fourth-voter-drop-stops-keys.md).

**Test.** `keys_resume_after_a_death_30_s_after_an_immediate_replacement`, which failed first.
