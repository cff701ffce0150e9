//! Each test corrupts a correct record in one way, and expects exactly that kind of violation.

use framelog_record::ViolationKind::*;
use framelog_record::*;

use crate::scripted_match::*;

#[track_caller]
fn assert_clean(run: &Run) {
    let report = run.check();
    assert!(report.passed && report.violation_count == 0, "{report}");
}

#[track_caller]
fn assert_violation(run: &Run, kind: ViolationKind, expected_text: &str) {
    let report = run.check();
    assert!(!report.passed, "{report}");
    assert_eq!(Vec::from_iter(report.violations.keys().copied()), [kind], "{report}");
    assert!(report.violations[&kind].messages[0].contains(expected_text), "{report}");
}

fn create_run() -> Run {
    Run::from_script(Script::default())
}

/// A fault permits the stall of `script`.
fn create_paused_run(script: Script) -> Run {
    let mut run = Run::from_script(script.clone());
    run.add_fault(Expectation::Pause, script.stall_us);
    run
}

fn create_run_with_absence(absence_ms: u64) -> Run {
    Run::from_script(Script { absence_us: 5 * SECOND_US..5 * SECOND_US + absence_ms * 1000, ..Script::default() })
}

/// Seat 3 is absent for `absence_ms` and never plays again; `answer` is what it gets after its return.
fn create_run_with_lost_seat(absence_ms: u64, answer: Option<ClientEvent<'static>>) -> Run {
    let mut run = create_run_with_absence(80_000);
    let (room, returned_us) = (&mut run.rooms[0], 5 * SECOND_US + absence_ms * 1000);
    room.stop_client(3, returned_us, Some(ClientEvent::AbsenceEnded));
    for time_us in (returned_us..returned_us + 40 * SECOND_US).step_by(500_000) {
        room.add_step(time_us, 3, create_sent_packet(Some(10_000)));
    }
    room.steps.extend(answer.map(|event| Step { time_us: returned_us + LATENCY_US, client_index: 3, event }));
    run
}

const EXPIRY: Option<ClientEvent> = Some(ClientEvent::Refused { reason: RefusalReason::SeatExpired });

#[test]
fn a_correct_record_passes() {
    assert_clean(&create_run());
    let (stall_us, absence_us) = (20 * SECOND_US..22 * SECOND_US, 5 * SECOND_US..9 * SECOND_US);
    assert_clean(&create_paused_run(Script { stall_us, absence_us, late_frames: 50..60, ..Script::default() }));
}

#[test]
fn a_record_without_frames_fails() {
    let report = Run::new(&[], "").check();
    assert!(!report.passed);
    assert_eq!(report.missed_gates[0].name, "checked_frame_receipts_min");
}

#[test]
fn a_duplicate_with_other_bytes_conflicts_however_late_it_comes() {
    let mut run = create_run();
    let inputs = FrameInputs { bytes: &[9; 8], ..FrameInputs::default() };
    run.rooms[0].add_step(
        30 * SECOND_US,
        1,
        ClientEvent::FrameReceived { frame: 7, inputs, source: get_server_address(0) },
    );
    assert_violation(&run, ConflictingFrames, "room 0 (00000000000000ab), seat 1, at 30.000 s: frame 7 differs");
}

#[test]
fn an_entry_that_a_client_discards_must_still_agree() {
    let mut run = create_run();
    run.rooms[0].add_step(SECOND_US, 0, ClientEvent::EntryReceived { index: 9, payload: &[1] });
    run.rooms[0].add_step(SECOND_US, 1, ClientEvent::EntryReceived { index: 8, payload: &[2] });
    run.rooms[0].add_step(SECOND_US, 1, ClientEvent::EntryReceived { index: 9, payload: &[1] });
    assert_clean(&run);
    run.rooms[0].add_step(SECOND_US, 2, ClientEvent::EntryReceived { index: 8, payload: &[] });
    assert_violation(&run, ConflictingFrames, "seat 2, at 1.000 s: log entry 8 differs");
}

#[test]
fn a_missed_marker_conflicts_with_an_input_of_zeros() {
    let mut run = create_run();
    let spectator = run.rooms[0].add_client(Role::Spectator);
    let ClientEvent::FrameReceived { inputs, source, .. } = run.rooms[0].find_receipt(0).event else { unreachable!() };
    assert_eq!(inputs.bytes[..2], [0, 0]);
    let inputs = FrameInputs { late_mask: 1, ..inputs };
    run.rooms[0].add_step(2 * SECOND_US, spectator, ClientEvent::FrameReceived { frame: 0, inputs, source });
    run.rooms[0].add_step(3 * SECOND_US, spectator, ClientEvent::Quit);
    assert_violation(&run, ConflictingFrames, "spectator, at 2.000 s: frame 0 differs");
}

#[test]
fn a_frame_after_the_end_conflicts() {
    let mut run = create_run();
    let ClientEvent::FrameReceived { inputs, source, .. } = run.rooms[0].find_receipt(0).event else { unreachable!() };
    run.rooms[0].add_step(50 * SECOND_US, 0, ClientEvent::FrameReceived { frame: FRAME_COUNT, inputs, source });
    assert_violation(&run, ConflictingFrames, "frame 2400 of a match that ends after 2400 frames");
}

fn change_sample(run: &mut Run, seat: usize, frame: u32, replacement: ClientEvent<'static>) {
    let is_match = |step: &&mut Step| {
        step.client_index == seat
            && matches!(step.event, ClientEvent::InputSampled { frame: other, .. } if other == frame)
    };
    run.rooms[0].steps.iter_mut().find(is_match).unwrap().event = replacement;
}

#[test]
fn an_input_that_was_not_sent_is_altered() {
    let mut run = create_run();
    change_sample(&mut run, 2, 600, ClientEvent::InputSampled { frame: 600, bytes: &[1, 1] });
    assert_violation(&run, AlteredInputs, "seat 2, at 11.020 s: frame 600 holds [64, 02]");
}

#[test]
fn an_input_repeated_from_the_previous_frame_is_altered() {
    let mut run = create_run();
    change_sample(&mut run, 2, 601, ClientEvent::PacketReceived { wire_bytes: 0, delay_us: 0 });
    assert_violation(&run, AlteredInputs, "frame 601 holds [64, 02]");
}

#[test]
fn either_of_two_values_sent_for_a_frame_is_valid() {
    let mut run = create_run();
    change_sample(&mut run, 2, 600, ClientEvent::InputSampled { frame: 600, bytes: &[1, 1] });
    run.rooms[0].add_step(SECOND_US, 2, ClientEvent::InputInjected { frame: 600, bytes: &[100, 2] });
    assert_clean(&run);
}

#[test]
fn a_skipped_or_repeated_delivery_is_a_gap() {
    let is_delivery =
        |step: &Step| step.client_index == 1 && matches!(step.event, ClientEvent::FrameDelivered { frame: 90, .. });
    let mut run = create_run();
    let delivery = *run.rooms[0].steps.iter().find(|step| is_delivery(step)).unwrap();
    run.rooms[0].steps.push(delivery);
    assert_violation(&run, GapsOrReorders, "seat 1, at 2.520 s: the game got frame 90 instead of frame 91");
    run.rooms[0].steps.retain(|step| !is_delivery(step));
    assert_violation(&run, GapsOrReorders, "the game got frame 91 instead of frame 90");
}

#[test]
fn a_restarted_app_continues_from_its_checkpoint() {
    let mut run = create_run();
    let ClientEvent::FrameReceived { inputs, .. } = run.rooms[0].find_receipt(90).event else { unreachable!() };
    let time_us = run.rooms[0].find_receipt(90).time_us + 1;
    run.rooms[0].add_step(time_us, 1, ClientEvent::Restarted { next_frame: 90 });
    assert_violation(&run, GapsOrReorders, "the game got frame 91 instead of frame 90");
    run.rooms[0].add_step(time_us, 1, ClientEvent::FrameDelivered { frame: 90, inputs });
    assert_clean(&run);
}

#[test]
fn a_snapshot_replaces_no_delivered_frame() {
    let mut run = create_run();
    let time_us = run.rooms[0].find_receipt(90).time_us + 1;
    run.rooms[0].add_step(time_us, 1, ClientEvent::SnapshotRestored { next_frame: 91 });
    assert_violation(&run, GapsOrReorders, "restored a snapshot at frame 91 after 91");
}

#[test]
fn a_state_that_all_players_share_must_still_match_the_offline_replay() {
    let mut run = create_run();
    for step in &mut run.rooms[0].steps {
        if let ClientEvent::StateHashed { frame: 1000, hash } = &mut step.event {
            *hash ^= 1;
        }
    }
    assert_violation(&run, StateHashMismatches, "the state after frame 1000 differs");
}

#[test]
fn predicting_past_the_window_is_a_violation() {
    let mut run = create_run();
    let simulate = |frame| ClientEvent::FrameSimulated { frame, rollback_depth: 0, confirmed_frame_count: 61 };
    let time_us = run.rooms[0].find_receipt(60).time_us + 1;
    run.rooms[0].add_step(time_us, 0, simulate(70));
    assert_clean(&run);
    run.rooms[0].add_step(time_us, 0, simulate(71));
    assert_violation(&run, PredictionWindowViolations, "simulated frame 71");
}

#[test]
fn a_final_history_without_a_frame_that_someone_received_loses_it() {
    let mut run = create_run();
    let last_us = run.rooms[0].find_receipt(FRAME_COUNT - 1).time_us;
    run.rooms[0].stop_client(3, last_us, Some(ClientEvent::MatchEnded { frame_count: FRAME_COUNT - 1 }));
    assert_violation(&run, LostConfirmedFrames, "seat 3, at 41.003 s: the match ended after 2399 frames");
}

#[test]
fn an_isolated_server_must_not_confirm_new_inputs() {
    let mut run = create_run();
    run.timeline.servers[0].isolations.push((10 * SECOND_US, 10 * SECOND_US + 100_000));
    assert_violation(&run, MinorityConfirmations, "server 0 confirmed an input at about frame 54");
}

#[test]
fn one_frame_confirmed_without_a_majority_is_found() {
    let stall_us = get_frame_time_us(600) + LATENCY_US + 1..13 * SECOND_US;
    let mut run = create_paused_run(Script { stall_us, ..Script::default() });
    run.timeline.servers[0].isolations.push((get_frame_time_us(600), u64::MAX));
    assert_clean(&run);
    run.timeline.servers[0].isolations[0].0 -= 1;
    assert_violation(&run, MinorityConfirmations, "frame 600");
}

#[test]
fn overlapping_isolations_count_as_one_and_adjacent_ones_as_two() {
    let (sent_us, stall_us) = (get_frame_time_us(600), get_frame_time_us(600) + LATENCY_US + 1..13 * SECOND_US);
    let mut run = create_paused_run(Script { stall_us, ..Script::default() });
    run.timeline.servers[0].isolations = vec![(sent_us - 1, sent_us + 1), (sent_us + 1, u64::MAX)];
    assert_clean(&run);
    run.timeline.servers[0].isolations[1].0 -= 1;
    assert_violation(&run, MinorityConfirmations, "frame 600");
}

#[test]
fn the_last_server_that_runs_must_not_confirm_new_inputs() {
    let mut run = create_run();
    run.timeline.servers[1].isolations.push((10 * SECOND_US, 20 * SECOND_US));
    assert_clean(&run);
    run.timeline.servers[2].isolations.push((15 * SECOND_US, 25 * SECOND_US));
    assert_violation(&run, MinorityConfirmations, "between 15.000 s and 20.000 s");
}

#[test]
fn frames_from_an_unknown_address_cannot_be_checked_and_fail_the_run() {
    let mut run = create_run();
    run.timeline.servers[0].client_addresses.clear();
    assert_violation(&run, HarnessFailures, "127.0.0.1:7000");
}

#[test]
fn a_return_within_the_reconnect_window_must_be_accepted() {
    assert_clean(&create_run_with_absence(19_900));
    assert_violation(&create_run_with_lost_seat(19_900, EXPIRY), SeatViolations, "longest silence was 19.910 s");
}

#[test]
fn an_absence_that_overlaps_a_downlink_outage_counts_as_a_whole() {
    let mut run = create_run_with_lost_seat(15_000, None);
    run.rooms[0].add_step(26 * SECOND_US, 3, EXPIRY.unwrap());
    assert_violation(&run, SeatViolations, "longest silence was 15.010 s");
    run.rooms[0].add_step(18 * SECOND_US, 3, ClientEvent::AbsenceStarted { kind: AbsenceKind::DownlinkDown });
    run.rooms[0].add_step(25_500_000, 3, ClientEvent::AbsenceEnded);
    assert_clean(&run);
}

/// Seat 3 is silent from 5 s to 15 s, has one packet through, and is silent again until its refusal at 30 s.
fn create_run_with_brief_return() -> Run {
    let mut run = create_run_with_lost_seat(25_000, EXPIRY);
    run.rooms[0].add_step(15 * SECOND_US, 3, ClientEvent::AbsenceEnded);
    run.rooms[0].add_step(15 * SECOND_US, 3, create_sent_packet(Some(10_000)));
    run.rooms[0].add_step(15 * SECOND_US, 3, ClientEvent::AbsenceStarted { kind: AbsenceKind::LinkDown });
    run
}

#[test]
fn one_packet_restarts_the_reconnect_window() {
    assert_violation(&create_run_with_brief_return(), SeatViolations, "longest silence was 15.000 s");
}

#[test]
fn a_return_beside_a_stopped_server_counts_if_it_reaches_the_leader_or_gets_an_answer() {
    let mut run = create_run_with_brief_return();
    run.timeline.servers[2].isolations.push((14 * SECOND_US, 16 * SECOND_US));
    run.add_fault(Expectation::Pause, 14 * SECOND_US..16 * SECOND_US);
    assert_violation(&run, SeatViolations, "longest silence was 15.000 s");
    for step in run.rooms[0].steps.iter_mut().filter(|step| step.client_index == 3) {
        if let ClientEvent::PacketSent { destination, .. } = &mut step.event {
            *destination = get_server_address(2);
        }
    }
    assert_clean(&run);
    run.rooms[0].add_step(15 * SECOND_US + LATENCY_US, 3, ClientEvent::PacketReceived { wire_bytes: 80, delay_us: 0 });
    assert_violation(&run, SeatViolations, "longest silence was 15.000 s");
}

#[test]
fn a_long_return_counts_even_if_no_server_answers() {
    let mut run = create_run_with_brief_return();
    run.timeline.servers[2].isolations.push((2 * SECOND_US, 3 * SECOND_US));
    for time_us in (15 * SECOND_US..25 * SECOND_US).step_by(100_000) {
        run.rooms[0].add_step(time_us, 3, create_sent_packet(Some(10_000)));
    }
    run.rooms[0].steps.retain(|step| !matches!(step.event, ClientEvent::Refused { .. }));
    run.rooms[0].add_step(40 * SECOND_US, 3, EXPIRY.unwrap());
    assert_violation(&run, SeatViolations, "longest silence was 10.010 s");
}

#[test]
fn a_silence_lasts_until_a_stalled_load_generator_delivers_the_packet() {
    for (lateness_us, is_violation) in [(200_000, true), (2 * SECOND_US, false)] {
        let mut run = create_run_with_lost_seat(18_100, None);
        let delivered_us = 23_110_000 + lateness_us;
        run.rooms[0].add_step(delivered_us, 3, ClientEvent::PacketDelayed { lateness_us });
        run.rooms[0].add_step(delivered_us + LATENCY_US, 3, EXPIRY.unwrap());
        match is_violation {
            true => assert_violation(&run, SeatViolations, "longest silence was 18.310 s"),
            false => assert_clean(&run),
        }
    }
}

#[test]
fn either_answer_is_valid_near_the_boundary() {
    for absence_ms in [20_100, 20_900] {
        assert_clean(&create_run_with_absence(absence_ms));
        assert_clean(&create_run_with_lost_seat(absence_ms, EXPIRY));
        assert_violation(&create_run_with_lost_seat(absence_ms, None), SeatViolations, "got no refusal");
    }
}

#[test]
fn a_return_after_the_reconnect_window_must_be_refused() {
    assert_clean(&create_run_with_lost_seat(21_100, EXPIRY));
    assert_violation(&create_run_with_absence(21_100), SeatViolations, "got its seat back");
    assert_violation(&create_run_with_lost_seat(21_100, None), SeatViolations, "got no refusal");
}

#[test]
fn a_failover_does_not_restart_the_reconnect_timer_but_a_pause_stops_it() {
    let mut run = create_run_with_absence(22_000);
    run.add_fault(Expectation::Failover, 15 * SECOND_US..18 * SECOND_US);
    assert_violation(&run, SeatViolations, "got its seat back");
    // The room confirmed frames throughout, although it was allowed to pause.
    run.timeline.faults[0].expect = Expectation::Pause;
    assert_violation(&run, SeatViolations, "got its seat back");

    let (absence_us, stall_us) = (5 * SECOND_US..27 * SECOND_US, 15 * SECOND_US..18 * SECOND_US);
    let mut run = Run::from_script(Script { absence_us, stall_us: stall_us.clone(), ..Script::default() });
    run.add_fault(Expectation::Pause, stall_us);
    assert_clean(&run);
}

#[test]
fn a_delayed_join_is_refused_only_if_the_room_has_ended() {
    let mut run = Run::from_script(Script { absence_us: 0..80 * SECOND_US, ..Script::default() });
    run.rooms[0].stop_client(3, 0, None);
    run.rooms[0].add_step(3 * SECOND_US, 3, ClientEvent::Refused { reason: RefusalReason::Other });
    assert_violation(&run, SeatViolations, "was refused at 3.000 s with Other");
    (0..3).for_each(|seat| run.rooms[0].stop_client(seat, 2 * SECOND_US, Some(ClientEvent::Quit)));
    assert_clean(&run);
}

#[test]
fn a_first_join_is_refused_only_if_the_match_can_have_ended_before_its_tokens_came() {
    let create_run = |creation_reply_us| {
        let mut run = Run::from_script(Script::default());
        let mut room =
            Room { creation_reply_us, match_length_us: 3 * SECOND_US, steps: Vec::new(), ..run.rooms[0].clone() };
        let refusal = ClientEvent::Refused { reason: RefusalReason::Other };
        (0..SEAT_COUNT).for_each(|seat| room.add_step(creation_reply_us + LATENCY_US, seat, refusal));
        run.rooms.push(room);
        run.scenario.pass.gate.insert("creation_max_ms".into(), 9000.0);
        run
    };
    assert_violation(&create_run(0), SeatViolations, "with Other");
    assert_violation(&create_run(7_900_000), SeatViolations, "with Other");
    assert_clean(&create_run(8_100_000));
}

#[test]
fn an_excuse_for_a_refusal_expires_once_the_player_plays_again() {
    let mut runs = [create_run(), create_run(), create_run_with_absence(20_200)];
    runs[0].add_fault(Expectation::Abort, 4 * SECOND_US..5 * SECOND_US);
    let duplicate = runs[1].rooms[0].add_client(Role::Duplicate { seat: 3 });
    runs[1].rooms[0].add_step(5 * SECOND_US, duplicate, ClientEvent::Quit);
    for run in &mut runs {
        (0..3).for_each(|seat| run.rooms[0].stop_client(seat, 35 * SECOND_US, Some(ClientEvent::Quit)));
        run.rooms[0].stop_client(3, 35 * SECOND_US, EXPIRY);
        assert_violation(run, SeatViolations, "was refused at 35.000 s");
    }
}

#[test]
fn dropped_client_packets_excuse_a_refusal_only_if_no_attempt_was_through() {
    let mut run = create_run_with_lost_seat(2_000, None);
    run.rooms[0].stop_client(3, 28 * SECOND_US, EXPIRY);
    run.add_fault(Expectation::Degraded, 6 * SECOND_US..28 * SECOND_US);
    run.timeline.faults[0].drops_client_packets = true;
    assert_clean(&run);
    run.timeline.faults[0].targets = vec![2];
    assert_violation(&run, SeatViolations, "was refused at 28.000 s");
}

#[test]
fn a_client_that_stops_sending_is_not_excused_by_its_own_silence() {
    for (event, kind) in [(EXPIRY, SeatViolations), (Some(ClientEvent::Aborted), UnexplainedRoomLosses)] {
        let mut run = create_run_with_absence(80_000);
        run.rooms[0].stop_client(3, 9 * SECOND_US, Some(ClientEvent::AbsenceEnded));
        run.rooms[0].stop_client(3, 40 * SECOND_US, event);
        assert_violation(&run, kind, "seat 3");
    }
    let mut run = create_run();
    run.rooms[0].add_client(Role::Spectator);
    assert_violation(&run, UnansweredJoins, "spectator");
}

#[test]
fn a_refusal_is_final() {
    let mut run = create_run_with_absence(20_000);
    run.rooms[0].add_step(25 * SECOND_US + LATENCY_US, 3, EXPIRY.unwrap());
    assert_violation(&run, SeatViolations, "after the session lost its seat");
}

#[test]
fn a_player_who_returns_must_get_to_play() {
    let mut run = create_run_with_lost_seat(4_000, None);
    run.rooms[0].add_step(45 * SECOND_US, 3, ClientEvent::Restarted { next_frame: FRAME_COUNT });
    run.rooms[0].add_step(45 * SECOND_US, 3, ClientEvent::MatchEnded { frame_count: FRAME_COUNT });
    assert_violation(&run, SeatViolations, "returned at 9.000 s, but none of the next");
    // The room confirms frames throughout these faults, so they excuse nothing.
    for expectation in [Expectation::Degraded, Expectation::Pause] {
        run.add_fault(expectation, 10 * SECOND_US..40 * SECOND_US);
        assert_violation(&run, SeatViolations, "returned at 9.000 s, but none of the next");
    }
}

#[test]
fn a_return_after_a_requested_end_is_owed_frames_only_if_another_player_plays_on() {
    let mut run = create_run_with_lost_seat(4_000, None);
    run.rooms[0].add_step(45 * SECOND_US, 3, ClientEvent::Restarted { next_frame: FRAME_COUNT });
    run.rooms[0].add_step(45 * SECOND_US, 3, ClientEvent::MatchEnded { frame_count: FRAME_COUNT });
    run.rooms[0].end_requested_us = Some(8 * SECOND_US);
    assert_violation(&run, SeatViolations, "returned at 9.000 s, but none of the next");

    // All frames are played by 41 s, but those from 30 s on are first received after seat 3 has returned at 42 s.
    let mut run = Run::from_script(Script { absence_us: 29 * SECOND_US..42 * SECOND_US, ..Script::default() });
    for step in run.rooms[0].steps.iter_mut().filter(|step| step.time_us >= 30 * SECOND_US) {
        let is_local = matches!(
            step.event,
            ClientEvent::InputSampled { .. } | ClientEvent::PacketSent { .. } | ClientEvent::AbsenceEnded
        );
        step.time_us += if is_local { 0 } else { 13 * SECOND_US };
    }
    let has_violation = |run: &Run| run.check().to_string().contains("returned at 42.000 s, but none of the next");
    assert!(has_violation(&run));
    run.rooms[0].end_requested_us = Some(41 * SECOND_US);
    assert!(!has_violation(&run));
}

#[test]
fn a_token_opens_only_its_own_seat() {
    let mut run = create_run();
    run.rooms[0].steps[1].event = ClientEvent::Joined { seat: Some(2) };
    assert_violation(&run, SeatViolations, "seat 1, at 0.500 s: was admitted with seat Some(2)");
}

#[test]
fn a_client_without_a_valid_token_gets_no_frames() {
    let mut run = create_run();
    let client_index = run.rooms[0].add_client(Role::Intruder);
    assert_clean(&run);
    let receipt = Step { client_index, ..run.rooms[0].find_receipt(5) };
    run.rooms[0].steps.push(receipt);
    assert_violation(&run, SeatViolations, "received frame 5");
}

#[test]
fn a_displaced_session_does_not_take_the_seat_back() {
    let mut run = create_run();
    let duplicate = run.rooms[0].add_client(Role::Duplicate { seat: 2 });
    change_sample(&mut run, 2, 600, ClientEvent::InputSampled { frame: 600, bytes: &[1, 1] });
    run.rooms[0].add_step(SECOND_US, duplicate, ClientEvent::Joined { seat: Some(2) });
    run.rooms[0].add_step(10 * SECOND_US, duplicate, ClientEvent::InputSampled { frame: 600, bytes: &[100, 2] });
    run.rooms[0].add_step(12 * SECOND_US, duplicate, ClientEvent::Quit);
    assert_violation(&run, SeatViolations, "seat 2, at 11.053 s: frame 602 holds an input that was sent after");
}

fn create_run_that_stops(event: Option<ClientEvent<'static>>) -> Run {
    let mut run = create_run();
    (0..SEAT_COUNT).for_each(|seat| run.rooms[0].stop_client(seat, 11 * SECOND_US, event));
    for (second, seat) in
        (22..140).flat_map(|second| (0..SEAT_COUNT).map(move |seat| (second, seat))).filter(|_| event.is_none())
    {
        run.rooms[0].add_step(second * SECOND_US / 2, seat, create_sent_packet(Some(0)));
    }
    run
}

#[test]
fn a_stuck_room_is_lost_under_any_fault() {
    let mut run = create_run_that_stops(None);
    run.add_fault(Expectation::Abort, 10 * SECOND_US..12 * SECOND_US);
    assert_violation(&run, UnexplainedRoomLosses, "the room is stuck");
    assert_eq!(run.check().metrics.get("matches_completed_share_min"), Some(0.0));
    assert_clean(&create_run_that_stops(Some(ClientEvent::Quit)));
}

#[test]
fn only_an_abort_fault_explains_an_early_end() {
    for (event, text) in
        [(ClientEvent::Aborted, "gave up"), (ClientEvent::MatchEnded { frame_count: 599 }, "ended the match early")]
    {
        let mut run = create_run_that_stops(Some(event));
        run.add_fault(Expectation::Pause, 10 * SECOND_US..12 * SECOND_US);
        assert_violation(&run, UnexplainedRoomLosses, text);
        run.timeline.faults[0].expect = Expectation::Abort;
        assert_clean(&run);
    }
}

#[test]
fn a_client_may_give_up_after_downlink_outages_that_follow_each_other_at_once() {
    for (gap_us, is_violation) in [(1, false), (2, true)] {
        let mut run = create_run();
        let outage = ClientEvent::AbsenceStarted { kind: AbsenceKind::DownlinkDown };
        let last_us = run.rooms[0].find_receipt(FRAME_COUNT - 1).time_us;
        run.rooms[0].stop_client(3, last_us, Some(ClientEvent::Aborted));
        run.rooms[0].add_step(15 * SECOND_US, 3, outage);
        run.rooms[0].add_step(28 * SECOND_US, 3, ClientEvent::AbsenceEnded);
        run.rooms[0].add_step(28 * SECOND_US + gap_us, 3, outage);
        match is_violation {
            true => assert_violation(&run, UnexplainedRoomLosses, "gave up"),
            false => assert_clean(&run),
        }
    }
}

#[test]
fn a_long_downlink_outage_excuses_giving_up_only_until_a_reconnect_can_have_finished() {
    for (reconnect_us, is_violation) in [(900_000, false), (1_100_000, true)] {
        let mut run = create_run();
        let last_us = run.rooms[0].find_receipt(FRAME_COUNT - 1).time_us;
        run.rooms[0].stop_client(3, last_us, Some(ClientEvent::Aborted));
        run.rooms[0].add_step(15 * SECOND_US, 3, ClientEvent::AbsenceStarted { kind: AbsenceKind::DownlinkDown });
        run.rooms[0].add_step(last_us - reconnect_us, 3, ClientEvent::AbsenceEnded);
        match is_violation {
            true => assert_violation(&run, UnexplainedRoomLosses, "gave up"),
            false => assert_clean(&run),
        }
    }
}

#[test]
fn every_join_and_creation_request_needs_an_answer() {
    let mut run = create_run();
    let spectator = run.rooms[0].add_client(Role::Spectator);
    for time_us in (0..20 * SECOND_US).step_by(500_000) {
        run.rooms[0].add_step(time_us, spectator, create_sent_packet(Some(0)));
    }
    assert_violation(&run, UnansweredJoins, "the join at 0.000 s got no answer");
    let mut run = create_run();
    run.rooms.push(Room { creation_replies: Vec::new(), roles: Vec::new(), steps: Vec::new(), ..run.rooms[0].clone() });
    assert_violation(&run, UnansweredJoins, "room 1: the creation request got no answer");
}

#[test]
fn a_repeated_creation_request_makes_one_room() {
    let mut run = create_run();
    run.rooms[0].creation_replies.push(CreationReply::Admitted { room_id: 0xab });
    assert_clean(&run);
    run.rooms[0].creation_replies.push(CreationReply::Admitted { room_id: 0xac });
    assert_violation(&run, UnansweredJoins, "made a second room");
}

#[test]
fn an_unplanned_exit_fails_the_run() {
    let mut run = create_run();
    run.timeline.servers[2].unplanned_exits.push("signal 6".into());
    assert_violation(&run, UnplannedServerExits, "server 2: signal 6");
}
