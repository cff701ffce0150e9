# A room of an earlier release forked beside a backup

**Found by** a model reviewer of the [admission times](admission-times.md), as a scripted test that was expected to fail.

**Cause.** An earlier release records no time for a voter that the creator had not heard, and that voter may have deleted the tombstone. It counted like an empty disk, which is the third answer of a recovery by all. Two executions give the same answers:

- A and B have the room, C never received it, and all three reboot for the upgrade.
- A and C finish the match, and C deletes its tombstone. B returns with its stale log, and A on a backup that no marker exposes.

The rule chose progress for the first, and so ran a second history in the second, with one damaged disk.

| Option | Verdict |
|---|---|
| Let a connected player decide | Removed earlier: a relaunched game connects to a stale log too |
| Keep the exception for a voter with an unknown boot, which has acknowledged nothing | Safe for `54a09d53`, where B must take part in its admission. A recovery by witnesses of 0.2.0 admits it without B. On paper only |
| Ask the registry whether the room is live | An import adopts the stale log as live |
| **Delete the exception** | Chosen. `Deletion::Undated` is gone, and the node counts in no quorum |

**Cost.** The first execution is reported as lost, until C starts on an empty disk. It needs a server that missed the room until the upgrade, has deleted a tombstone since the boot that the room names, and returns with its disk.
The other two must also lack verified markers: after a reboot, or from 0.2.0. Where a spare server exists, the earlier release has replaced C within 20 s.

**Tests.** `a_backup_and_a_stale_log_do_not_revive_an_undated_room_of_an_earlier_release`, and the model `expiry_in_an_earlier_release`, which violated safety within a second on the old code and now passes in 1,302,640 states.
The test that asserted progress in the first execution now asserts the pause, and the recovery after the empty disk.

## A backup and a stale log beside a drained member

A server that has left counts as an answer without a log, and has taken its tombstone along.
So the same fork needs no earlier release: B dies, A and C finish the match, C drains, and A reboots on a backup. B's return then completes a recovery by all. A deploy of C with an empty disk has the same effect.
`known_issue_a_backup_and_a_stale_log_do_not_revive_a_room_whose_third_node_has_drained` shows it. It was not tried on real processes. The answers equal those of a room whose third server has drained before the other two rebooted, which [must go on](members-that-never-answer.md).

| Option | Verdict |
|---|---|
| A server that has left vetoes the recovery | Reports every room that names it as lost after a reboot. Testers had found that as a bug |
| It vetoes unless a log has seen a leader after its exit | A power loss just after a drain then loses rooms, and the deploy with an empty disk still forks |
| A recovery that counts a node without a log first asks the registry whether the room is live | Closes both for ended rooms. Every recovery beside an empty disk would then wait for the registry, for which no match may wait |

None was built. Only a player's receipt stops that recovery.
