# A wiped disk has a log only once its readmission has committed

**Problem.** An abstract model of recovery (see stable-prefix.md) found a fork in `402d2b3`. A leader is paused and its datagrams are
dropped. The other two servers elect a successor and end the room, and then both lose their disks. The old leader wakes, hears a new boot of
one of them, copies its stale log there and appends the joint configuration that readmits it. That entry can never commit, but
it set `has_joined` on the wiped node. Leader and copy then counted as two logs, and rule 2 recovered the room from before its end.

The model check of the real code had missed it because each of its configurations allowed one damaged disk. Two empty disks were covered only by
scripted tests, in none of which the surviving replica still believed that it led.

**Fix.** `has_joined` is set when a *committed* configuration names a boot of the disk. Nothing is lost in the meantime: a disk that lists the
voter's boot id counts as that voter's log anyway.

**A wrong guess.** That was expected to be all, but the test on real processes still failed, within 0.6 s, which is before any recovery could finish.
For the 100 ms until it steps down, the deposed leader told the room API that the room had not ended. The API trusted a leader that no other holder
contradicted, and two wiped holders contradict nobody. It now needs a majority of the leader's voters to name that leader in the same round of
requests, which costs no message: all holders were asked already. During a membership change that is three of four, so a room that has lost both the
outgoing and the incoming server answers "unavailable" until a player's acknowledgement completes the change.

**Evidence.** Both tests failed before: `rule_4_a_wiped_disk_that_a_deposed_leader_readmits_is_not_a_log`, and on real processes
`a_deposed_leader_does_not_revive_an_ended_room_on_two_wiped_disks`.
