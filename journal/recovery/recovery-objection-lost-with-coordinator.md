# A verified objection was forgotten when another server coordinated

**Found by** a model tester of the recovery fixes. Two servers got old disks. A player objected to the first coordinator and went offline, and the third server then returned with a longer short log. Two players had different inputs for 180 frames.

**Cause.** The objection was only in the first coordinator's memory.

**Fix.** The former coordinator passes it on. [The original bug's entry](recovery-short-logs-end-together.md) has the attempts and the cost.

**Test.** `an_objection_to_two_servers_holds_when_the_third_returns`.
