# A step of a follower's clock withheld a result

**Found by** a model tester of the [release on two clocks](record-fast-clock-discards-result.md), which caused it.

**Symptom.** With one server down and no player, the follower's clock stepped by an hour. The result still gave 503 after 82 s.

**Cause.** A heartbeat has 32 bits of microseconds, so the elapsed time was negative for 12 minutes.

**Fix.** A clock that seems over 2 s before the timer's start continues the count from its new value.

**Test.** `a_step_of_the_followers_clock_withholds_no_result` failed before.

**Cost.** None.
