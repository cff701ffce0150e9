# Two failed holders were awaited for 10 s, where 60 s are promised

**Found by** a model developer who compared the guarantees' row on second rooms with the code, after a review had called the row wider than its proof.

**Symptom.** Simulated: all servers restart, two of a room's three holders stay down, and the third has an empty disk. The key made a second room
within the 60 s that the guarantees give a key on three servers.

**Cause.** Only three *failed* servers were a mass failure. One that has lost its disk is running.

**Fix.** Two failed servers that are not in one zone are a mass failure too if another server has restarted since 15 s before. Nobody can tell an empty or
old disk from an intact one, so every restart counts.

The first version used `restarted_us`, which a starting node sets for every member. Two failures soon after a cluster had formed then refused keys for 70 s.
The second counted only boot ids that were seen to change, and the wiped node, which sees none, made the second room itself. A node now also counts its own start if its
cluster is older.

**Tests.** `two_failed_holders_are_awaited_if_the_third_has_lost_its_disk`, and `two_failures_without_a_restart_refuse_no_key_after_20_seconds` for the cost.

**Cost.** If two servers in different zones stay down after a power loss, keys get 503 for 70 s, not 10 s. If two fail beside one restart, the keys with two of the three as owners do.

## The simulator's exemptions

- `LostKeys` read only running servers. It now also counts a stopped server that had the log or the result when it last ran, and ignores that server's earlier disk losses.
- `has_competing_room` excused a 503 for every key with two rooms. It no longer does while a healthy server knows the winner.

## What stayed open

[Later changes](keys-outlast-long-outages.md) narrowed all three.

| Case | Why |
|---|---|
| A second room once all holders and owners have been out of reach for 70 s, or 10 s if they were two | [The executions look alike](../recovery/indistinguishable-executions.md#the-room-api), so the limits are a policy. Closing it means refusing keys for as long as a match can last. After a deploy that is every key, whenever two servers have died |
| 404 behind a partition of over 5 h 25 min | The same. Closing it means no 404 ever again after two servers are lost |
| 503 for a key with two rooms, after all who knew the winner have restarted | The answer is safe. A fix needs a log entry that marks the winner, which is a new entry kind and one more commit in each creation. It was not built |
