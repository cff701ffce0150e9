# A removed replica keeps its history until three voters have it

**Problem.** The successor of an unreachable voter votes before it has the [prefix](history-files.md), which can take four minutes
to follow. Two voters could be replaced in that time, return with intact disks, learn of their removal and delete their files. One
lost disk then cost the replay. The deletion followed from the removal alone, which says nothing about the prefix.

| Option | Verdict |
|---|---|
| Promote early only if both staying voters have the prefix | Not built. The second replacement would wait minutes, so a third death after 30 s would pause the match (P24). The first voter would still delete a good copy |
| Delay the removal at the former member | Not built. A replica that has not become a tombstone can take part in a recovery of its old configuration |
| Keep the files for the tombstone's 30 minutes | Not built. Every drain and rebalancing would hold up to 1.8 GB a room for nothing |
| **Keep and offer the files until three voters acknowledge the prefix** | Chosen. No rule of the replication changes |

The former member asks, because its tombstone already learns each new configuration, and the members then need no list of former
ones. Runs are verified by their chain hash, so files of any generation can be served, even those of a discarded history.

Keeping the files is not enough. The successor's checkpoint is the leader's, and can lie beyond the point up to which the removed
voter has flushed. A replica therefore writes its tail to its files when it is removed.

**A learner that could not store the prefix** kept up with the tail, which counted as progress, so it blocked a drain for good. It
now reports each stored run to the leader, and only a new minimum of missing entries counts: a failed write restarts the fetch, which
a mere activity signal would take for progress.

**Evidence.** Real processes, in `crates/cli/tests/processes/history.rs`. A regular file at the path of the successors' history
directory holds the copy back. With the deletion at removal planted again, the voters never get the prefix; without the progress rule,
the healthy spare never becomes a voter. Both tests then time out after 60 s.

**What failed.** My first test was a simulated scenario with a small capacity, to lower the upload budget. It passed with the bug planted:
the budget has a floor, so 3 MB were copied before the second replacement. It was dropped. No test isolates the write of the tail.

**Limits.** That write follows the tombstone by one sync, and a power loss in between drops the tail. A former member that no voter
reaches within 30 minutes of its removal deletes its files.
