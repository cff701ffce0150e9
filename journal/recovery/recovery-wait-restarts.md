# The wait for absent players starts again when two servers restart

**Found by** two model testers of the [wait](recovery-short-logs-end-together.md). **Open.**

**Symptom.** With an absent player, two servers that restart every 6.6 s keep a room paused.

**Cause.** Each replica counts the wait in memory, and the second longest count decides.

**Why the count is not simply stored.** Ten seconds into the wait the player returns, and the recovery finishes. B misses its entry, and A and C confirm frames to that player, who goes offline again.
A and C are restored to the tenth second. All three counts then say that the player has had half of its window, although it has had none for these frames.
A safe count must be cleared on all three disks before any recovery finishes, and a recovery from two servers cannot do that.

**Test.** `known_issue_two_servers_that_keep_crashing_do_not_restart_the_wait`.
