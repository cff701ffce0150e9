# A committed entry is final

This replaces [the stable prefix](stable-prefix.md) and [the confirmed end](confirmed-end.md). [The disk marker](disk-marker.md) is what makes it possible.

**Problem.** Two servers could recover a room from a log that might be an old copy, if the players confirmed it. Such a recovery kept only what the players had, so
a committed entry was not final. Everything else in the room followed from that: a stable prefix for spectators and the API, a release after 20 s for entries that no
player acknowledged, leases against those releases, peers' clocks against fast clocks, two confirmation entries, an epoch budget, and a wait of 21 s for absent players.
Each was the fix of a bug in the one before. Six expected-to-fail tests of lost data remained, and about ten of hangs.

| Option | Verdict |
|---|---|
| Remove only the releases | A design study's patch ran seven of those tests, and all still failed (simulated). Results would wait without limit |
| Keep a wait of 20 s for absent players, only after reboots | It protects only against two damaged disks, and brings back the pause of 21 s after every power loss |
| **Players can only stop a short log, with a receipt** | Chosen. No report, lease or clock can start a room, so no lie can discard an entry |

## What changed

- Every reader gets the committed entries. A refusal, a result and an answer of the API follow the commit at once.
- The end and a closure take one commit, not two. Old logs with the confirmations (`Finished` without seats, and an `Internal` entry of one byte) decode as before.
- Clients send no epoch, lease or requested report. The epoch had kept a client's messages out of the steady form after any recovery.
  A client of 96f8036 needs nothing that is gone: it answers requests that no longer come, and it already sent its receipt unasked.
- Stored checksum reports no longer carry an epoch, because their frames cannot be replaced. The varint stays in the record.
- The checker no longer excuses a wait for players, nor a spectator's wait for an acknowledgement. The simulator's invariant is one committed history for each room, not one for each epoch.

The main commit removed 2,849 lines of product code and added 857, moved lines included.

## Measurements

Instructions for each room-frame, from `lab/frame-path --callgrind` with its default traffic (nodes without I/O; release with fat LTO; one run each):

| | Client input | Peer input | Sequence | Replicate | Deliver | Rest | Total |
|---|---|---|---|---|---|---|---|
| Before | 10,479 | 6,038 | 2,162 | 2,005 | 6,148 | 1,272 | 28,104 |
| Without the stable length in `replication` | 10,398 | 5,935 | 2,157 | 1,928 | 6,165 | 1,267 | 27,850 (-0.9%) |
| And without it in `room` and the client | 10,430 | 5,435 | 2,185 | 1,840 | 5,816 | 1,266 | 26,972 (-4.0%) |

That is the low end of the 4 to 12% that had been attributed to the stable prefix. Classifying the sender gained nothing measurable: client input costs the same.

- **Clients of 96f8036** (real processes, one run): 18 of them played six matches through a kill, a second kill with a restart after 1 s, and a restart of all three servers without markers.
  All six completed, without a violation. The longest stall was 1.1 s, across the second without a majority.
- **Seeds** 80000000 to 80000999 pass (simulated). From the heal to a confirmed frame took 0.39 s at the median and 2.1 s at p99.
- **A stall that was none.** An earlier sweep of 600 seeds had two in which a spectator seemed to get the last frames 0.55 to 0.7 s late, after the only player had been kicked.
  We suspected a leftover wait for receipts, or a commit length that did not reach the followers. Both guesses were wrong for the three cases that we traced (simulated, at `ba83ab39`).
  In seed 80000534 the spectator had all 47 frames and the end's entry at 7.953 s, and played them at the tick rate until 8.295 s. Seeds 91000563 and 91002943 were alike.
  The checker knew a last frame only by the frame limit or a requested end, so in an abandoned match it counted the playback as a wait. The deleted excuse for unacknowledged frames had probably hidden that.
  The last wait now ends when the latest entry arrives, so an end that a server sends late still counts. The two original runs were not repeated on their commit.

## Structure

`handle_player_message` consulted eight components in an order that a reader could not check. `Sender::classify` now decides once, and a seated player's message has three steps.
The 64 notes, whose indices five files chose, are one `LocalRoomState` with the stored layout. It is decoded on each use, at most a few times a second, so that it has no second copy to keep in step.
Room messages have a kind byte, and an unknown kind is skipped.

## What it costs

[The guarantees](../../docs/reference/fault-model.md) list the pauses. Two of them were regular tests of the old rule, and are in the table below:
a death soon after a zone's loss, and the wipe of a zone that has two of a room's replicas.

One case of the upgrade is left open. A client that an old server has asked to testify ignores all lower epochs. If the whole cluster is stopped for the upgrade in the middle of such a
recovery, the new epoch can be lower. That client then times out, and needs a relaunch. Keeping `exceed_epoch` and its budget for that was not worth 100 lines.

## Wrong guesses

- I expected dozens of the session tests to need new timing. Apart from the suite of the stable prefix, four failed at the first run, each on a deleted rule.
- I took the 20 s wait for a zone to be an existing rule that now merely applies to all rooms. It had depended on a deleted one: no optional transfer while players were awaited.
  Seed 70041578 lost a link, changed its leader after 12 s, started the wait again and missed the repair's 30 s. A lost link is now dated by its reports, which followers get too.
- Seven seeds that showed undiagnosed bugs (slow readiness, creations, drains and joins) pass now. That proves nothing, because their courses changed. The known issues keep each entry until its cause is found.

## Replaced tests

The suite `crates/node/tests/rooms/recovery` replaces `stable_prefix` and `confirmed_end.rs`. Most of its tests run with process restarts and with reboots.
A star marks a test that was expected to fail. Tests that kept their name and assertions are left out.

| Old test | New test | Why |
|---|---|---|
| `no_spectator_or_api_call_sees_an_end_that_a_recovery_discards`, `players_who_were_offline_during_a_release_…`, `clients_without_leases_do_not_discard_a_released_result`, `a_player_objects_to_an_end_that_a_recovery_has_discarded` | `a_result_that_no_player_has_received_survives` | The end is served at once, and no recovery discards it |
| `a_replica_with_a_discarded_end_…`, `a_checkpoint_of_a_later_epoch_…`, `a_resumed_follower_refuses_no_session_for_a_discarded_expiry` | The same, and `an_expiry_survives` | No replica can have a discarded entry |
| `the_room_api_reports_no_frame_or_expiry_that_a_recovery_discards` | `frames_that_only_a_spectator_and_the_api_have_survive`, `an_expiry_survives` | The room pauses until the third server returns |
| `a_backfilled_player_keeps_…`, `a_newer_session_keeps_…`, `a_connected_newer_session_objects_…`, `a_session_that_has_not_received_its_claim_…`, `the_lease_of_a_first_session_…` | `the_frames_of_a_newer_session_or_a_backfilled_player_survive` | Likewise, without leases |
| `a_confirmed_kick_of_the_last_player_…`, `a_session_that_gets_its_claim_by_a_release_…`, `a_player_who_returns_to_a_lobby_after_a_release_…` | `a_kick_of_the_last_player_survives` | Every kick is confirmed at once |
| \*`…a_player_who_denies_its_acknowledgements_…`, \*`…a_player_whose_clock_has_stopped_…` | `a_player_who_denies_its_acknowledgements_discards_no_frame`, `a_player_whose_clock_has_stopped_discards_no_result` | Fixed |
| The three of `fast_clocks.rs`, `a_long_request_for_witnesses_…` | `fast_or_stepped_server_clocks_discard_no_result` | No clock has a part |
| `a_session_whose_claim_is_uncommitted_does_not_report_…` | `a_session_whose_claim_is_uncommitted_gets_no_frame_of_the_short_log` | Same assertions |
| The two of `discarded_frames.rs`, one with \* | `the_last_frame_keeps_a_spectators_delay` | Same faults; no frame is discarded |
| \*Three `…a_second_device_…` tests, `a_returning_new_session_objects_…` | The first three of `damaged_disks.rs` | Fixed while the hosts keep their markers |
| `a_player_who_returns_within_its_window_objects_…` (two), `a_returning_player_objects_…`, `one_connected_player_outweighs_…`, `returning_clients_without_receipts_…`, `a_roommate_that_catches_up_…`, `the_time_with_two_servers_…` | With markers: `an_old_and_an_empty_disk_pause_a_room_without_players`, `old_disks_stay_detected_…`. After reboots: `a_player_who_returns_within_300_ms_…`, `a_connected_player_stops_a_short_log_during_a_crash_loop` | **Weaker after reboots:** 750 ms, not 20 s. Stricter with markers: no player is needed |
| The other tests of `objections.rs` with connected players, `a_backfilled_player_objects_…`, `connected_players_object_to_a_check_…` | `receipts.rs` | Same assertions after reboots, with unasked receipts |
| `a_result_waits_for_one_player_…`, `a_new_session_waits_…`, two `a_lone_relaunched_app_…`, `players_who_keep_their_seats_but_receive_nothing_…`, `the_api_reports_the_stable_seats_until_…` | `finality.rs`, `the_api_reports_a_closure_that_no_player_has_received` | Each wait of 20 s is now none |
| \*`…a_spectator_gets_a_frame_whose_only_acknowledgement_…` | The same name | Fixed |
| `a_result_survives_a_lost_server_and_a_power_loss_…`, two power-loss tests of `closures.rs` | `a_result_survives_a_crash_of_all_servers_…`, two `…a_crash_…` | Two servers suffice after a crash. After reboots the third id runs, without a disk |
| All tests of current witnesses and leases, `slow_witnesses_…`, `players_who_return_late_…`, `late_players_…` | `a_voter_and_a_restarted_process_resume_…`, `two_restarted_processes_resume_…`, `a_room_recovers_again_…`, `a_room_without_any_connected_player_…`, `players_with_slow_links_…`, `a_long_lobby_…` | Within 1 s and without a player. **After a reboot,** `a_rebooted_server_waits_for_the_third_id_…` |
| All tests of the 21 s wait and of the timeouts that it extended | `three_servers_resume_without_a_player_…`, `a_vacant_seat_…`, `players_who_are_joining_…`, `equal_logs_recover_…`, `an_absent_player_does_not_delay_the_readiness_…` | At most 1.5 s |
| \*`…two_servers_that_keep_crashing_…`, \*`…a_server_that_crashes_soon_…`, \*`…the_only_player_testifies_…` | `two_servers_that_keep_crashing_…`, `a_server_that_crashes_500_ms_…`, `a_relaunch_does_not_block_two_servers` | Fixed; the last after process restarts |
| `two_equal_logs_without_a_link_…` | The same name | After a reboot, the link must return first |
| `false_epochs_start_few_ballots` | `false_epochs_start_no_ballot` | Stricter |
| `api_confirms_no_kick_or_command_that_…`, `recovery_from_two_logs_needs_the_new_player_…` | `api_confirms_a_kick_and_a_command_once_…`, `…does_not_wait_for_the_new_player_…` | No wait |
| `a_log_without_leader_or_client_blocks_a_drain_only_if_it_has_a_committed_entry` | `…only_while_a_member_is_silent` | A lost room blocks no drain |
| room: four tests of deleted modules, `a_replica_that_has_followed_a_leader_…`, the epoch in `stored_reports_count_once_…` | None | Their code is gone |
| fuzzing: `a_lying_witness_…`, `only_an_acknowledgement_of_this_log_…` | `a_lying_player_can_neither_start_nor_prevent_a_recovery`, `false_acknowledgements_withhold_no_frame_…` | 3 s, not 24 s; no wait |
| record: `a_spectator_may_wait_for_an_acknowledgement_…` | `an_outage_of_the_players_uplinks_excuses_no_stall_…` | Stricter |
| simulator: `players_testify_…`, `players_veto_…` | `two_servers_recover_when_…`, `a_rebooted_server_beside_a_running_one_…`, `two_logs_that_lack_committed_frames_…` | The new rules |
| `a_death_soon_after_the_loss_of_a_zone_stalls_no_room`, and its \* variant | `a_process_restart_soon_after_the_loss_of_a_zone_…`, `a_death_25_s_after_…` | **Given up:** a death within 20 s pauses rooms |
| `matches_survive_the_wipe_of_a_zone_with_two_of_their_replicas` | `the_wipe_of_a_zone_with_two_replicas_of_a_room_changes_no_frame` | **Given up:** those matches end explicitly |
| `a_room_whose_players_are_all_connected_recovers_without_the_rest_of_its_cluster` | `only_servers_that_have_kept_their_markers_…` | **Given up** after reboots, which fixes \*`…former_members_wait_…` |
| Four `a_returning_player_…completes_a_move_…`, two with \* | Two `a_move_without_players_is_complete_…`, `a_returning_player_on_a_lossy_link_…` | Fixed; 19.5 s of frames, not 16.5 |
| \*`…short_zone_outage_survives_a_wipe`, \*`…a_creation_that_a_restart_interrupts_…`, \*`…only_player_relaunches_…` | The same names | Fixed |
| The two of `rival_coordinators.rs`, one with \* | `ended_rooms_have_complete_results_3_s_after_the_restart` | Fixed |
| The four of `degraded_recoveries.rs`, two with \* | Three | Fixed: 2 s after kills, 5 or 10 s after reboots, for one seed |
| `a_recovery_between_distant_zones_waits_for_absent_players_once` | `…waits_for_no_absent_player` | 4 s, not 20 to 25 |

Some setups changed with the rules. The second fault of `an_ended_room_without_players_recovers_…` and of a seed's last phase is a kill, not a power loss; the former now checks that no room is paused, since its move no longer waits.
`a_returning_zone_takes_the_replica_…` waits 25 s for its doubled zone. `the_only_log_of_a_room_recovers_…` reboots its two nodes, whose markers would otherwise expose the truncated disks.
`relaunch_does_not_restart_the_pause_timeout_of_a_wiped_room` keeps one wiped server silent, because the room would otherwise be reported as lost.
