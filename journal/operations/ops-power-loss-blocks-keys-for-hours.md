# A power loss soon after two replacements blocked every key

**Found by** a model tester of the operator's tools. Two servers crashed 20 s apart and were replaced, and then all lost power. After 106 s, 24 of 24 new keys still gave 503.

**Cause.** Our regression. The `members` file did not say that the wait for the crashed servers had ended, so they counted as a mass failure.

**Fix.** The file stores that. [The original bug's entry](../registry/keys-outlast-long-outages.md) has the attempts and the cost.

**Test.** `a_power_loss_after_two_separate_crashes_refuses_no_key`.
