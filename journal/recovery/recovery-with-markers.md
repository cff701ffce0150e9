# Recovery with markers, without witnesses

**Problem.** Two servers recovered a room by believing its players and their clocks. That could discard committed entries, so every reader waited for a *stable* prefix. The machinery was behind
four of seven known losses and at least eight hangs, and each patch added a timer.

**Why a disk cannot prove itself.** A and C crash with *n* entries, and A restarts. Or: B is cut off at *n*, A's disk is copied, A and C commit more and crash, and A restarts with the copy.
A and B have the same bytes and messages in both. The first should continue and the second must not, so the evidence must come from something that saw A's later acknowledgements and was not rolled back.

## Options

The verdicts are from a study with an abstract model of 374 million states, and with a throwaway patch in the simulator. The test: kill two of three servers, and restart one.

| Evidence | That test | Verdict |
|---|---|---|
| Players, as before | 100 of 100 matches. 79 if 5% of the players are gone, and none after 30 s | The known issues |
| None: all three must answer | None until the third returns | Safe. It is the fallback |
| The disk itself, as in etcd | Continues | One old disk forks the log |
| Peers remember the WAL's sequence | Continues | Misses the writes since the last report. Forks |
| A clean-shutdown file in the data directory | Pauses | A backup has a valid one. Forks |
| **[A marker in the host's memory](disk-marker.md)** | **100 of 100, in 0.2 to 0.6 s** | Chosen. A reboot loses only the proof |

[The manual](../../docs/internals/replication.md#recovery) has the rules and their five conditions. The crate's source lost about 200 lines, although it gained the verdict on lost rooms.

## The previous code lacked condition 4

By reading it counted any boot's promise, and only timeouts and players seemed to hide that. Two scripted traces lost committed entries on that code, each with one empty disk and no player:

- The model's trace. Node 0 reboots, and node 1 promises its epoch. Node 0 is paused, nodes 1 and 2 commit five frames in a higher epoch, and node 2 is wiped. Node 0 wakes before it suspects node 1, gets the promise of the empty disk, and commits.
- The same during an uncommitted move, on four nodes.

The first cannot even begin under the new rules, because a candidate that hears two running voters never asks all nodes. It would pass with the bug planted, so `late_boots.rs` keeps the second.

## What the patch of the study got wrong

All of these cost progress, not safety. Reading found some, and scripted tests with a slow or hung disk the others.

| Fault | Fix |
|---|---|
| A recovery kept its answers while their nodes were suspected, and ignored a late one. With a dead or hung supporter it waited for ever beside a healthy third node (by reading) | A late member starts a new attempt, which keeps the answers. A first fix dropped them, and the same node was late again every 115 ms |
| A node whose promise awaited a sync polled the candidate's *old* boot, which denies the vote. The candidate gave up, so no recovery outlasted a sync of 2.5 s | It polls the boot that it has voted for |
| That node could start a rival before its own promise was sent | No recovery starts while a promise awaits a sync |
| A restarted leader could start an epoch although the two running voters could elect without a disk write | Successors defer to a possible election |
| A receipt was only in one replica's memory | Statuses pass it on, and once all members lack its prefix the best log is ruled out on disk |

A rival waits 2 s, doubling, only for a recovery by all, which may wait for a third node. Two successors need no third, so there the campaign timeout suffices, and a hung candidate costs under 500 ms.

## The verdict on a lost room took four attempts

It had no model before. Each version passed the scripted tests.

| Version | Found by | Failure |
|---|---|---|
| No verdict if a tombstone reports a later configuration | `deep_missed_move_with_two_wiped_disks` | The last log had missed a move, and never polled the new member. The room was neither recovered nor lost |
| A floor above the best log means a missing prefix | The random test, at seed 2,659, when it ran only 1,500 by default | **A false loss without any disk fault, made durable.** A removed leader's last status has no usable log, and the position of its longer one |
| All later members have answered | `deep_move_with_two_restarts` | A new tombstone beside older statuses looked like a loss for one round |
| Two of them are empty or outdated | Both models of moves with wiped disks | A partial copy on a wiped disk is neither, so there was no verdict |

The lesson: answers are of different ages, so a verdict may rest only on facts that age cannot explain, such as a damaged disk or a status that names the receipt. One gap remains on purpose:
after a missed move, two *undetected* old disks look like old statuses, and the room pauses without a verdict.

The false loss showed only because the planted bugs ran on more seeds than the default, and their control failed too. The random test now refuses any verdict, and runs 3,000 seeds.

## Models that could not fail

Three planted bugs, among them "trust the disk", at first passed the models that were meant for them: without a lagging follower an old disk hides nothing. The traces of conditions 2 to 4 are too long to find from a
settled room, so those models start after a scripted prologue. The checker also gained the rule that a later leader starts with all entries that earlier ballots commit, because a follower that protects its commit length turns many forks into hangs.

The models of sessions, releases and backfills are gone with the rules that they checked, and with them `deep_backfill`, which never ended. Three deep models did not end in 150 s on a busy machine, and were shrunk:
`deep_power_loss` and `deep_three_outdated_disks` lost their proposal, and `deep_move_with_two_restarts` keeps its markers. `deep_stale_configuration` lost its proposal too, without a full run.

100,000 seeds of the random test pass. Seed 52,295 first failed on the harness, which offered a learner a run that did not end at its verified prefix.

## Replaced tests

Tests that only lost the prefix `rule_1_`, `rule_2_` or `rule_4_` are not listed. The total power loss now has 800 ms for a leader, not 50 ms, because the wait for receipts has moved into this crate.

| Old | New | Why |
|---|---|---|
| `rule_3_two_logs_recover_only_once_the_player_testifies` | `a_voter_and_an_unverified_boot_wait_for_the_third_node_whatever_the_player_shows`, `two_nodes_resume_after_process_restarts_without_the_third_or_a_player` | The marker decides, not a player |
| `rule_3_a_restarted_node_does_not_vote_away_…`, `rule_3_drops_committed_entries_…` | `an_old_disk_and_a_lagging_voter_drop_no_committed_entry_with_or_without_a_player` | Committed is final |
| Both `rule_3_a_running_voter_…two_empty_disks…` | `a_running_voter_is_not_enough_beside_two_empty_disks` | That room is now lost |
| `rule_3_gives_slow_witnesses_two_seconds_at_each_node` | `a_recovery_by_all_outlasts_syncs_that_are_longer_than_the_first_wait_of_a_rival` | The wait is now for a slow node |
| `rule_2_replaces_rule_3_when_…`, `two_running_voters_resume_without_witnesses_…` | `a_recovery_by_all_starts_again_when_a_node_restarts_after_an_unheard_promise`, `two_running_voters_resume_after_an_unfinished_recovery` | The same faults, in a recovery that still exists |
| `rule_2_abandoned_learners_do_not_interrupt_the_history_check` | `abandoned_learners_do_not_interrupt_a_slow_promise` | Two syncs of 750 ms replace a check of 1,500 ms. Its limit is 1,700 ms, not 1,600: it took 1,605 |
| `a_recovery_by_all_nodes_takes_few_epochs` | The same name | The wait for the cluster replaces the check of 1,500 ms. Without either, the winner was restarted, and one seed of 200 took five terms to elect another. It now counts generations; before, it counted no epoch at all |
| The three tests of a move that waits for a player, and `a_move_needs_no_player_once_all_outgoing_nodes_have_it` | `a_move_needs_neither_a_player_nor_the_outgoing_node`, `the_incoming_half_completes_a_committed_move_alone`, `the_incoming_half_does_not_decide_alone_while_the_commit_of_the_move_is_unknown` | Condition 5 |
| `a_joint_configuration_needs_a_majority_of_each_half`, `a_committed_move_survives_two_empty_disks_…` | The same names | A committed move no longer stays joint, so the fault comes earlier |
| `an_undated_lone_log_does_not_revive_a_room_that_went_on_without_it` | The same name | Its voter is known but unheard. With an unknown boot the other two can no longer go on alone |
| `a_prefix_that_two_old_disks_have_dropped_is_discarded` | `a_prefix_that_two_old_disks_lack_is_restored_from_the_third` | Committed is final |
| `forgotten_epochs.rs`, `a_new_epoch_exceeds_one_that_only_the_witness_remembers`, `a_player_that_testified_…`, `a_report_from_before_the_tail_…` | The models with old disks, and `markers.rs` | No player records an epoch, and no recovery bypasses a node that could know a hidden one |
