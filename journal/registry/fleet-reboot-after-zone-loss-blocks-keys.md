# A reboot after a zone's loss blocked keys

**Found by** a model tester of the fleet, on real processes.

**Symptom.** A zone with two of five servers died. A third drained 25 s later and returned after 45 s. All new keys got 503.

**Cause.** A fix for side changes made every missing voter a possible majority after 40 s without one, and nothing undid that.

**Fix.** That rule was undone. With [agreed voters](agreed-voters.md) the drain first removes the dead servers, so the majority is never lost.

**Test.** `a_brief_minority_does_not_revive_the_wait_for_a_lost_zone`, which failed first. The tester's script holds.
