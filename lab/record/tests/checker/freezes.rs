//! Planted freezes: each makes its match unclean, and gets the cause that the record shows.

use framelog_record::*;
use framelog_scenario::{NoiseEvent, NoiseKind, Spike, SpikeMode};

use crate::scripted_match::*;

const STALL_START_US: u64 = 20 * SECOND_US;
/// Exceeds the prediction window by five ticks.
const STALL_US: u64 = 250_000;

/// Returns two matches that server 0 leads, of which the first stalls at `start_us`.
fn create_stalled_run(start_us: u64, script: Script) -> Run {
    let mut run = Run::new(&[Script { stall_us: start_us..start_us + STALL_US, ..script }, Script::default()], "");
    for room in &mut run.rooms {
        room.add_step(0, 0, ClientEvent::LeaderChanged { address: get_server_address(0) });
        for destination in [1, 2].map(get_server_address) {
            room.add_step(
                SECOND_US,
                0,
                ClientEvent::PacketSent { wire_bytes: 50, delay_us: Some(10_000), destination },
            );
        }
    }
    run
}

fn create_noisy_run(events: &[(NoiseKind, usize)]) -> Run {
    let mut run = create_stalled_run(STALL_START_US, Script::default());
    let (start_us, end_us) = (STALL_START_US, STALL_START_US + STALL_US);
    run.timeline.noise = events.iter().map(|&(kind, server)| NoiseEvent { kind, server, start_us, end_us }).collect();
    run
}

fn list_freeze_counts(result: &LinkClassResult) -> Vec<(FreezeCause, u64)> {
    let counts = result.causes.iter().map(|(cause, counts)| (*cause, counts.freeze_count));
    counts.filter(|(_, count)| *count > 0).collect()
}

#[track_caller]
fn assert_all_seats_freeze(run: &Run, expected_cause: FreezeCause) {
    let report = run.check();
    assert_eq!(list_freeze_counts(&report.freezes.all_links), [(expected_cause, 4)], "{report}");
    assert_eq!(report.freezes.clean_links.causes[&expected_cause].match_count, 1);
    for metrics in [&report.metrics, &report.profiles["probe"]] {
        assert_eq!(metrics.get("clean_match_share"), Some(0.5));
    }
    assert_eq!(report.metrics.get("clean_link_match_share"), Some(0.5));
}

#[test]
fn a_stall_within_the_prediction_window_leaves_the_match_clean() {
    let mut run = Run::from_script(Script { stall_us: STALL_START_US..STALL_START_US + 120_000, ..Script::default() });
    run.scenario.pass.gate.insert("clean_match_share_min".into(), 1.0);
    let report = run.check();
    assert!(report.passed && report.freezes.all_links.causes.is_empty(), "{report}");
    assert_eq!(report.metrics.get("observed_match_mean_s").map(f64::round), Some(40.0));
}

#[test]
fn a_freeze_fails_the_gate_even_in_the_window_of_a_fault() {
    let mut run = create_stalled_run(STALL_START_US, Script::default());
    run.add_fault(Expectation::Pause, STALL_START_US..STALL_START_US + STALL_US);
    assert_all_seats_freeze(&run, FreezeCause::ServerFault);
    run.scenario.pass.gate.insert("clean_match_share_min".into(), 0.99);
    assert_eq!(run.check().missed_gates[0].name, "clean_match_share_min");
}

#[test]
fn noise_is_the_cause_only_on_the_leader_or_on_two_servers() {
    use NoiseKind::{Pause, SlowSync};
    for (events, expected_cause) in [
        (&[][..], FreezeCause::Unknown),
        (&[(Pause, 0)], FreezeCause::ServerPause),
        (&[(SlowSync, 0)], FreezeCause::SlowSync),
        (&[(Pause, 1)], FreezeCause::Unknown),
        (&[(Pause, 1), (Pause, 2)], FreezeCause::ServerPause),
        (&[(Pause, 1), (SlowSync, 2)], FreezeCause::SlowSync),
    ] {
        assert_all_seats_freeze(&create_noisy_run(events), expected_cause);
    }
}

#[test]
fn a_change_of_leader_outranks_the_pause_that_caused_it() {
    let mut run = create_noisy_run(&[(NoiseKind::Pause, 0)]);
    run.rooms[0].add_step(STALL_START_US + STALL_US, 0, ClientEvent::LeaderChanged { address: get_server_address(1) });
    assert_all_seats_freeze(&run, FreezeCause::LeaderChange);
}

#[test]
fn a_freeze_after_the_first_frames_belongs_to_the_match_start() {
    assert_all_seats_freeze(&create_stalled_run(SECOND_US * 3 / 2, Script::default()), FreezeCause::MatchStart);
}

#[test]
fn a_freeze_after_another_player_has_gone_offline_belongs_to_that_player() {
    let script = Script { absence_us: STALL_START_US..STALL_START_US + 5 * SECOND_US, ..Script::default() };
    let report = create_stalled_run(STALL_START_US, script).check();
    assert_eq!(list_freeze_counts(&report.freezes.all_links), [(FreezeCause::OtherPlayer, 3)], "{report}");
}

#[test]
fn a_freeze_after_a_return_belongs_to_the_catch_up() {
    let script = Script { absence_us: 15 * SECOND_US..STALL_START_US - SECOND_US / 2, ..Script::default() };
    let report = create_stalled_run(STALL_START_US, script).check();
    let expected_counts = [(FreezeCause::Unknown, 3), (FreezeCause::CatchUp, 1)];
    assert_eq!(list_freeze_counts(&report.freezes.all_links), expected_counts, "{report}");
}

#[test]
fn a_freeze_with_space_in_the_prediction_window_belongs_to_time_sync() {
    let mut run = create_stalled_run(0, Script::default());
    let is_delayed = |step: &&mut Step| {
        matches!(step.event, ClientEvent::FrameSimulated { .. })
            && (STALL_START_US..STALL_START_US + 40_000).contains(&step.time_us)
    };
    run.rooms[0].steps.iter_mut().filter(is_delayed).for_each(|step| step.time_us = STALL_START_US + 40_000);
    assert_all_seats_freeze(&run, FreezeCause::TimeSync);
}

#[test]
fn a_late_load_generator_is_named_and_spoils_no_match() {
    let report = create_stalled_run(STALL_START_US, Script::default()).check_with(|mut recorder, _| {
        recorder.record_tick_lateness(STALL_START_US + STALL_US, STALL_US);
        recorder
    });
    assert_eq!(list_freeze_counts(&report.freezes.all_links), [(FreezeCause::LoadGenerator, 4)], "{report}");
    assert_eq!(report.metrics.get("clean_match_share"), Some(1.0));
}

#[test]
fn a_load_generator_excuses_no_more_of_a_freeze_than_its_greatest_lateness() {
    let report = create_stalled_run(STALL_START_US, Script::default()).check_with(|mut recorder, _| {
        let times_us = (STALL_START_US - SECOND_US..STALL_START_US + SECOND_US).step_by(1000);
        times_us.for_each(|now_us| recorder.record_tick_lateness(now_us, 30_000));
        recorder
    });
    assert_eq!(list_freeze_counts(&report.freezes.all_links), [(FreezeCause::Unknown, 4)], "{report}");
    assert_eq!(report.freezes.all_links.causes[&FreezeCause::LoadGenerator].frozen_tick_count, 4 * 2);
    assert_eq!(report.metrics.get("clean_match_share"), Some(0.5));
}

#[test]
fn a_link_is_the_cause_unless_it_freezes_the_reference_too() {
    for (spike_ms, expected_cause, expected_share) in
        [(90.0, FreezeCause::OwnLink, 0.5), (190.0, FreezeCause::Reference, 1.0)]
    {
        let mut run = create_stalled_run(STALL_START_US, Script::default());
        let spike = Spike { interval_s: 0.2.into(), duration_ms: spike_ms.into(), mode: SpikeMode::Hold };
        run.scenario.profiles.get_mut("probe").unwrap().spikes.push(spike);
        let report = run.check();
        assert_eq!(list_freeze_counts(&report.freezes.all_links), [(expected_cause, 4)], "{report}");
        assert_eq!(report.metrics.get("clean_match_share"), Some(expected_share));
        assert_eq!(report.metrics.get("clean_link_match_share"), None);
    }
}

#[test]
fn missed_inputs_get_a_cause_and_are_no_freeze() {
    let mut run = Run::from_script(Script { late_frames: 1140..1146, ..Script::default() });
    run.add_fault(Expectation::Degraded, STALL_START_US..STALL_START_US + STALL_US);
    let report = run.check();
    assert_eq!(report.freezes.all_links.causes[&FreezeCause::ServerFault].missed_tick_count, 6, "{report}");
    assert_eq!(report.metrics.get("clean_match_share"), Some(1.0));
}
