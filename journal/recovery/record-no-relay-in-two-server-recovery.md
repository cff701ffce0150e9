# A player who reached only one of two servers blocked their recovery

**Found by** a model tester with a record of requests, on real processes. `c8de75d` has it too.

**Symptom.** One server died and another restarted with its disk. One player had no route to the server with the better log, and 12 of 12 rooms stayed paused.

**Cause.** Only the coordinator asked for reports. The other replicas asked and relayed only in a recovery by all three.

**Fix.** The coordinator's notices now cover both recoveries, with the [age of the promises](recovery-lease-ends-within-window.md), which a delay only understates. Here they do not extend the promise,
because a rival with an equal log may know of a later commit, and need fewer reports.

**Test.** `players_who_each_reach_one_of_two_servers_complete_their_recovery` failed before.

**Cost.** Five peer messages a second, and the relayed reports, while such a room waits.
