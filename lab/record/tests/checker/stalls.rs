//! A lack of service fails the run in any room and at any time, unless a fault or the client's own link explains it.

use std::ops::Range;

use framelog_record::*;

use crate::scripted_match::*;

const STALL_US: Range<u64> = 20 * SECOND_US..21 * SECOND_US;

#[track_caller]
fn assert_missed_gates(run: &Run, expected: &[&str]) {
    let report = run.check();
    assert_eq!(Vec::from_iter(report.missed_gates.iter().map(|gate| gate.name.as_str())), expected, "{report}");
}

/// A spectator receives the frames of `STALL_US` only at its end.
fn create_run_with_stalled_spectator() -> (Run, usize) {
    let mut run = Run::from_script(Script::default());
    let room = &mut run.rooms[0];
    let spectator = room.add_client(Role::Spectator);
    room.add_step(0, spectator, ClientEvent::Joined { seat: None });
    for step in room.steps.clone() {
        if step.client_index == 0 && matches!(step.event, ClientEvent::FrameReceived { .. }) {
            room.add_step(
                if STALL_US.contains(&step.time_us) { STALL_US.end } else { step.time_us },
                spectator,
                step.event,
            );
        }
    }
    room.add_step(50 * SECOND_US, spectator, ClientEvent::Quit);
    (run, spectator)
}

#[test]
fn a_stall_after_the_failover_window_counts_in_a_room_that_is_no_probe() {
    let fault = "[[faults]]\nat_s = 15\nkind = 'pause'\ntarget = 'busiest'\nduration_s = 2\nexpect = 'failover'";
    let mut run = Run::new(&[Script::default(), Script { stall_us: STALL_US, ..Script::default() }], fault);
    run.rooms[1].is_probe = false;
    run.add_fault(Expectation::Failover, 15 * SECOND_US..17 * SECOND_US);
    run.scenario.pass.gate.insert("failover_stall_max_ms".into(), 300.0);
    assert_missed_gates(&run, &["failover_stall_max_ms", "stall_max_ms"]);
    run.add_fault(Expectation::Pause, STALL_US);
    assert_missed_gates(&run, &[]);
}

#[test]
fn a_fault_permits_a_pause_only_once_the_room_has_lost_its_majority() {
    for (majority_end_us, expected) in [(STALL_US.start, &[][..]), (STALL_US.start + 500_000, &["stall_max_ms"])] {
        let mut run = Run::from_script(Script { stall_us: STALL_US, ..Script::default() });
        run.add_fault(Expectation::Pause, 15 * SECOND_US..STALL_US.end);
        let CreationReply::Admitted { room_id } = run.rooms[0].creation_replies[0] else { panic!("no room id") };
        run.timeline.majority_times_us.entry(room_id).or_default().push(0..majority_end_us);
        assert_missed_gates(&run, expected);
    }
}

#[test]
fn a_spectator_stall_counts_unless_its_link_lost_or_held_the_packets() {
    assert_missed_gates(&create_run_with_stalled_spectator().0, &["stall_max_ms"]);
    for (event, interval_us, expected) in [
        (ClientEvent::DownlinkDropped, 50_000, &[][..]),
        (ClientEvent::DownlinkDropped, 500_000, &["stall_max_ms"]),
        (create_sent_packet(None), 50_000, &[]),
        (ClientEvent::DownlinkHeld { added_us: 900_000 }, 1_000_000, &[]),
        (ClientEvent::DownlinkHeld { added_us: 600_000 }, 1_000_000, &["stall_max_ms"]),
    ] {
        let (mut run, spectator) = create_run_with_stalled_spectator();
        STALL_US.step_by(interval_us).for_each(|time_us| run.rooms[0].add_step(time_us, spectator, event));
        assert_missed_gates(&run, expected);
    }
}

#[test]
fn new_entries_after_a_gap_end_a_stall_only_if_the_downlink_lost_a_packet() {
    let (downlink_loss, uplink_loss) = (Some(ClientEvent::DownlinkDropped), Some(create_sent_packet(None)));
    for (loss, length_step, expected) in [
        (downlink_loss, 1, &[][..]),
        (None, 1, &["stall_max_ms"]),
        (uplink_loss, 1, &["stall_max_ms"]),
        (downlink_loss, 0, &["stall_max_ms"]),
    ] {
        let (mut run, spectator) = create_run_with_stalled_spectator();
        if let Some(event) = loss {
            run.rooms[0].add_step(STALL_US.start, spectator, event);
        }
        for (index, time_us) in (0..).zip(STALL_US.step_by(100_000)) {
            run.rooms[0].add_step(time_us + 1, spectator, ClientEvent::GapDetected { length: 1 + index * length_step });
        }
        assert_missed_gates(&run, expected);
    }
}

#[test]
fn an_outage_of_the_players_uplinks_excuses_no_stall_of_a_spectator() {
    for has_fault in [true, false] {
        let (mut run, _) = create_run_with_stalled_spectator();
        let outage_us = STALL_US.start - 50_000..STALL_US.start + 950_000;
        for step in run.rooms[0].steps.iter_mut().filter(|step| outage_us.contains(&step.time_us)) {
            if matches!(step.event, ClientEvent::PacketSent { .. }) {
                step.event = create_sent_packet(None);
            }
        }
        if has_fault {
            run.add_fault(Expectation::Failover, 15 * SECOND_US..30 * SECOND_US);
        }
        assert_missed_gates(&run, &["stall_max_ms"]);
    }
}

#[test]
fn the_stall_limit_grows_only_if_a_tick_and_a_failover_need_it() {
    let mut scenario = Run::from_script(Script::default()).scenario;
    for (round_trip_ms, period_us, expected_us) in [
        (1.0, 100_000, 300_000),
        (10.0, SECOND_US, 300_000),
        (60.0, 100_000, 500_000),
        (30.0, 16_667, 300_000),
        (60.0, 20_000, 420_000),
    ] {
        scenario.infrastructure.inter_zone_rtt_ms = round_trip_ms.into();
        assert_eq!(get_stall_limit_us(&scenario, period_us), expected_us);
    }
}

#[test]
fn a_stall_is_timed_before_the_downlink() {
    let (mut run, spectator) = create_run_with_stalled_spectator();
    let packet = ClientEvent::PacketReceived { wire_bytes: 80, delay_us: 800_000 };
    run.rooms[0].add_step(STALL_US.end - 1, spectator, packet);
    run.rooms[0].stop_client(spectator, STALL_US.end + 1, Some(ClientEvent::Quit));
    assert_eq!(run.check().metrics.get("spectator_stall_max_ms").map(f64::round), Some(213.0));
}

#[test]
fn the_wait_for_an_early_end_lasts_until_its_entry_arrives_and_not_until_the_playback_ends() {
    let last_frame_us = get_frame_time_us(599) + LATENCY_US;
    for (entry_delay_us, expected_ms) in [(100_000, 100.0), (500_000, 500.0)] {
        let (mut run, spectator) = create_run_with_stalled_spectator();
        let room = &mut run.rooms[0];
        (0..=spectator).for_each(|index| room.stop_client(index, last_frame_us + 1, None));
        (0..SEAT_COUNT).for_each(|seat| room.add_step(last_frame_us + 1, seat, ClientEvent::Quit));
        let end_entry = ClientEvent::EntryReceived { index: 600, payload: &[12, 2, 0] };
        room.add_step(last_frame_us + entry_delay_us, spectator, end_entry);
        room.add_step(last_frame_us + 700_000, spectator, ClientEvent::MatchEnded { frame_count: 600 });
        assert_eq!(run.check().metrics.get("spectator_stall_max_ms").map(f64::round), Some(expected_ms));
    }
}

#[test]
fn a_requested_end_does_not_complete_a_match_that_had_hung() {
    for (requested_us, expected) in
        [(11 * SECOND_US, &[][..]), (20 * SECOND_US, &["stall_max_ms", "unexplained_room_losses"])]
    {
        let mut run = Run::from_script(Script::default());
        run.rooms[0].end_requested_us = Some(requested_us);
        for seat in 0..SEAT_COUNT {
            run.rooms[0].stop_client(seat, 11 * SECOND_US, None);
            run.rooms[0].add_step(requested_us + SECOND_US, seat, ClientEvent::MatchEnded { frame_count: 599 });
        }
        assert_missed_gates(&run, expected);
        assert_eq!(run.check().metrics.get("completed_matches"), Some(f64::from(expected.is_empty())));
    }
}

#[test]
fn a_permitted_pause_must_end_after_its_heal() {
    let mut run = Run::from_script(Script { stall_us: 10 * SECOND_US..23 * SECOND_US, ..Script::default() });
    run.add_fault(Expectation::Pause, 10 * SECOND_US..12 * SECOND_US);
    assert_missed_gates(&run, &["resume_max_ms"]);
}

#[test]
fn a_pause_lasts_until_an_input_sent_after_it_is_confirmed() {
    let mut run = Run::from_script(Script { stall_us: 10 * SECOND_US..13 * SECOND_US, ..Script::default() });
    let first_queued_frame = 539;
    for step in &mut run.rooms[0].steps {
        if let ClientEvent::FrameReceived { frame, .. } = step.event
            && let Some(index @ 0..5) = frame.checked_sub(first_queued_frame)
        {
            step.time_us = 12 * SECOND_US + u64::from(index) * 40_000;
        }
    }
    run.add_fault(Expectation::Pause, 9 * SECOND_US..9_800_000);
    assert_missed_gates(&run, &["stall_max_ms"]);
    run.add_fault(Expectation::Pause, 10 * SECOND_US..12 * SECOND_US);
    assert_missed_gates(&run, &[]);
    assert_eq!(run.check().metrics.get("resume_max_ms"), Some(1000.0));
}

#[test]
fn a_pause_before_the_first_frame_counts_as_resumption_time_and_excuses_no_later_stall() {
    for (end_s, expected_gates) in [(3, &[][..]), (13, &["resume_max_ms"])] {
        let mut run = Run::from_script(Script { stall_us: 0..end_s * SECOND_US, ..Script::default() });
        run.add_fault(Expectation::Pause, SECOND_US..2 * SECOND_US);
        assert_missed_gates(&run, expected_gates);
        for step in &mut run.rooms[0].steps {
            if matches!(step.event, ClientEvent::FrameReceived { .. }) && STALL_US.contains(&step.time_us) {
                step.time_us = STALL_US.end;
            }
        }
        assert!(run.check().missed_gates.iter().any(|gate| gate.name == "stall_max_ms"));
    }
}

#[test]
fn creations_that_time_out_in_the_warm_up_fail_the_run() {
    let mut run = Run::from_script(Script::default());
    run.scenario.warmup_s = 5.0;
    let (creation_replies, creation_reply_us) = (vec![CreationReply::Refused], 8 * SECOND_US);
    run.rooms.push(Room {
        creation_replies,
        creation_reply_us,
        roles: Vec::new(),
        steps: Vec::new(),
        ..run.rooms[0].clone()
    });
    assert_missed_gates(&run, &["creation_max_ms", "live_room_share_min"]);
    assert_eq!(run.check().metrics.get("admitted_share_min"), Some(0.5));
}

#[test]
fn a_seat_whose_inputs_are_all_missed_for_seconds_fails_the_run() {
    assert_missed_gates(
        &Run::from_script(Script { late_frames: 600..900, ..Script::default() }),
        &["missed_run_max_ms"],
    );
}

#[test]
fn spectators_that_never_got_a_token_fail_the_run() {
    let mut run = Run::from_script(Script::default());
    run.rooms[0].spectator_count = 2;
    assert_missed_gates(&run, &["unanswered_joins"]);
}

#[test]
fn a_refusal_during_a_pause_lowers_only_the_admitted_share() {
    let mut run = Run::from_script(Script::default());
    let creation_replies = vec![CreationReply::Refused];
    run.rooms.push(Room { creation_replies, roles: Vec::new(), steps: Vec::new(), ..run.rooms[0].clone() });
    run.add_fault(Expectation::Pause, 0..SECOND_US);
    run.scenario.pass.gate.insert("admitted_share_min".into(), 0.999);
    assert_missed_gates(&run, &["admitted_share_min"]);
}

#[test]
fn a_load_generator_stop_that_can_hide_a_stall_is_reported_and_voids_the_run() {
    let run = Run::from_script(Script { stall_us: STALL_US, ..Script::default() });
    for (stop_ms, is_exempt) in [(100, false), (1000, true)] {
        let report = run.check_with(|mut recorder, _| {
            (0..200).for_each(|tick| recorder.record_tick_lateness(get_frame_time_us(tick), 0));
            recorder.record_tick_lateness(STALL_US.end, stop_ms * 1000);
            recorder
        });
        assert_eq!((report.passed, report.void), (is_exempt, is_exempt), "{report}");
        assert_eq!(report.metrics.get("load_generator_stop_max_ms"), Some(stop_ms as f64));
    }
}
