# Late players who lacked a few frames could not complete a recovery

**Found by** a model tester with a record of requests, on real processes.

**Symptom.** Both players were offline for 19 s. Half a second into that, one server died and another restarted with its disk. 12 of 12 rooms stayed paused.

**Cause.** The coordinator sent the missing entries with its request. A witness discards those as of an earlier epoch, so they came again and again. A message with entries has no room for
the [age of the promises](recovery-lease-ends-within-window.md), so the client judged its lease at the time of its report.

**Fix.** A message with a request for a report has no entries.

**Test.** `late_players_who_lack_a_few_frames_complete_a_recovery_from_two_servers` failed before. A first version always stopped the leader, and passed.

**Cost.** None.
