# An independent review of the log's rules

**Problem.** Since `402d2b3` the log has gained committed readmission, the stable prefix, checkpoints, history files and a WAL that
survives a full disk. A reader who wrote none of it read each changed rule, tried to construct executions that break a promise, and
wrote each as a test before its fix. All figures are on virtual time; none of these faults was reproduced on real processes.

## Findings

| Severity | Execution | Fix | Test |
|---|---|---|---|
| Fork | A and C commit frames and an end that no player gets. A is restored, and recovers with B while C is cut off. A relaunched app reaches C, which serves any session of an ended room. A checkpoint has no epoch, so C takes its length for an acknowledgement, and gives the discarded frames to a spectator | Only a seat's holder makes entries stable | `a_checkpoint_of_a_later_epoch_does_not_make_discarded_entries_stable` |
| Lost frames | A paused leader of an epoch that an old disk has hidden wakes after a later recovery | See forgotten-epochs.md | `a_paused_leader_does_not_replace_a_later_epoch_with_a_lower_number` |
| Blocked room | All servers restart, and one report, true or not, ends in the prefix. The history check's timeout began only once that part was verified or fetched, which can take minutes or fail | Such a report is silence until it can be judged | `a_report_that_ends_in_unread_entries_does_not_block_a_recovery_by_all_nodes` |
| Lost copy | A flush's sync fails during a repair. That discards the repair's unsynced runs, its own sync then succeeds, and a file with holes counts as complete | A failed flush restarts the verification | `a_repair_writes_again_what_the_failed_sync_of_a_flush_has_discarded` |
| Lost seat | After a power loss a roommate's queued frames, 15 s of them at 2 Hz, are confirmed at once, and count as absence (seed 2108539) | The leader of a recovery gives each window a local time, and reports and stores what outlasts the log's | `frames_that_a_roommate_queued_in_a_power_loss_do_not_shorten_the_window` |
| Lost seat | A deploy moves all three replicas while a player's downlink is down, so its uplink reaches only former members (seed 2347938) | They forward its hellos | `a_player_who_reaches_only_former_members_keeps_its_seat` |
| Stuck player | A read of the history file was requested for another gap than the one to be repaired next (seed 2228478) | One function chooses the gap | That seed |
| Lost seat | The servers' clocks jump by 20 s, and the players of a 1 Hz room follow the schedule, so both clocks pass the window (seed 2437075) | For expiry, room time runs no faster than local time since the leader's takeover or latest stall | `frames_that_follow_a_clock_jump_do_not_shorten_the_window` |
| Late start | A stall was added to the timeouts after the turn's messages, so also to those that began after it: a join timeout grew by 26 s (seed 2372891) | It is added before the first message | `a_stall_does_not_prolong_a_join_timeout_that_starts_after_it` |
| Slow match | A new peer's round trip of 0 counted as a good link. Between distant zones its other peers then took their own links for bad, and passed leadership around (seed 2449410: 78 transfers, now 8). Comparing only remote peers, my first guess, did not help | Only measured links count | `an_unmeasured_link_to_a_restarted_server_moves_no_leader_between_distant_zones` |
| Slow repair | A follower dropped every append after a gap | It keeps them; see below | `a_follower_of_the_largest_room_catches_up_despite_loss_and_reordering` |

The model check could not find the fork: its sessions never resume from a checkpoint, and it has no rule for access to an ended room. The seeds
would have needed an old disk, a partition, a requested end and a relaunch in one room. It came from asking, for each caller of `mark_stable`,
why that caller's log must be this log.

The first fix for the queued frames was half of one. The leader knew the longer window, and the seed then lost the seat after a second power loss.

## Catch-up

The 16 KiB window was the suspect, and was not the cause: with loss alone the old code is nearly as fast. Reordering was. Each rejection made the
leader probe, wait for a sync and send the window again, which was reordered again. A kept append is handled as if the network had delayed it, so
no rule changes, and the leader is as it was. The time for a follower of the largest room to make up 2 s, with 8 ms syncs, one run each:

| Round trip, jitter, loss | Dropping, ms | Keeping, ms |
|---|---|---|
| 2 ms, none, 2% | 288 | 248 |
| 2 ms, 4 ms, 2% | 2,400 | 408 |
| 20 ms, 10 ms, 2% | 2,952 | 1,088 |
| 2 ms, 4 ms, 10% | 13,120 | 856 |
| 250 ms, none, 2% | 5,272 | 2,704 |

## Executions that did not work

- A deposed leader with two wiped disks: its joint entry needs a majority of the old boots, so neither disk counts.
- A move whose new voter lacks a stable entry, then an old disk: each quorum includes an outgoing node with the entry or its floor.
- A checkpoint beside a partial snapshot, or after released segments: replay either extends the log or replaces it whole.
- A crash between a full disk's refusal and the repeated batch: the new segment overrides the old one's unsynced records, and without it they are
  an ordinary unacknowledged suffix.

## Known and not fixed, from reading

- **A prefix can have one copy.** Two voters that are only cut off can be replaced before either successor has the prefix, and they delete
  their files when they return. One lost disk then loses the replay. Demanding two copies would pause the match at the next death instead.
  Former members could keep and serve their files, which was not built.
- A replica that a recovery left behind, with an end that never became stable, refuses a relaunched app as `RoomEnded` once its own window has passed.
- A room that only one of three running servers knows waits for a client's contact, as designed. If all its players are absent for over 5 s of that
  wait, the checker reports a hung match (seed 2369156).
- A server whose WAL is damaged and whose disk is full does not start until there is space for the quarantine's copy.

## Changed fault tests

| Change | Verdict |
|---|---|
| `ENOSPC` became `EIO` in the WAL's and the server's tests of a failed sync, and the seeds draw either | As strict: a full disk now waits, and has its own tests in the WAL, the simulator and on real processes |
| `seat_outlasts_a_backlog_on_the_leaders_client_socket` | Stricter for a timely return. It no longer shows a refusal during a backlog; only the client queue's unit test bounds that wait |
| `ended_rooms_keep_their_results_and_replays` | As strict, over two releases. One field changes on purpose, and the changelog says so |
| The cluster's tests of the download rate and of archiving over several turns | Replaced by stricter ones in `archive` |
| Replication's checker and model | Stricter. Progress is waived only after two wipes or a retirement, which are new actions |
| `only_an_acknowledgement_of_this_log_releases_frames_to_spectators` | As strict |
| The simulator's invariants | As strict: a flushed length is looked up through its checkpoint's hash |
| Seeds at capacity have no scale-in or sick server, and a scale-in spares the bootstrap address | Narrower, to what is promised |
| A permitted pause lasts until an input sent after it is confirmed | As strict: `resume_max_ms` bounds the merged pause |
