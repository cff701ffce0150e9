# Two voters are left, one dies, and the third server returns

**Found** by a tester on real processes: `ops-two-of-three-servers-refuse-creation`. **Open.**

**Symptom.** Of three servers, one is away for over 60 s. A second dies, and the first returns with its disk. The registry has no leader until the second returns or is forgotten.

**Cause.** The leader [removes a lost third voter](metadata-runs-and-epochs.md#shrinking-to-two-voters), so that a reboot of one of the other two needs no operator. Two voters tolerate no death.

The options were judged on paper. None was built.

| Option | Reboot beside a dead third | Death, and the third returns |
|---|---|---|
| Remove it, as now | Recovers | Waits |
| Keep it | Waits | Goes on only if it kept its marker, which a host's maintenance usually deletes |
| The survivor of two recovers alone, since it has every commit | Recovers | Goes on, but so does the other one behind a partition: two groups |
| The removed voter stays listed as a witness, whose promise stands in for one of the two | Recovers | Goes on only if the witness kept its marker |

The witness must remember its promise. Otherwise it serves one survivor, restarts on an old disk, and serves the other. Only its marker proves that, so no rule under the fault model covers a third server that has rebooted:
its old disk and a silent second server look the same as a group that those two have formed.

The witness would cover the tester's case, a process that was stopped on a running host. It changes the stored configuration and the recovery's quorum, and so needs the model of epochs first.

## No rule gives both

A and B are the voters, and C is the third.

1. C is gone. A reboots, and A and B must recover without C.
2. B is cut off, C returns, and A and C commit rooms. Then C is cut off, A reboots with an empty or an old disk, and B returns.

A and B have the same disks and messages in both, and only one disk is damaged. If they go on in the first, they deny the rooms of the second. The witness does not help, because it is the one that is silent.
The model of epochs has both halves: `reboot_beside_a_dead_voter_blocks` with three voters, and `finds_two_answers_of_three`, which forks once two of them suffice.

So each moment allows only one of the two, and the 60 s choose which: first a restart, which keeps its marker, and then a reboot or a replacement, which does not.
Shrinking at once [was built for drains](../operations/drain-after-a-crash-during-a-drain.md), and failed three fault tests of the first kind.

**Test.** `known_issue_a_third_server_that_returns_after_a_minute_restores_the_majority`.
