//! Each metric on a record whose true value follows from its script.

use std::ops::RangeInclusive;

use framelog_record::*;
use framelog_scenario::{Spike, SpikeMode};

use crate::scripted_match::*;

const FAULT_US: u64 = 20 * SECOND_US;

#[track_caller]
fn assert_metric(metrics: &Metrics, name: &str, expected: RangeInclusive<f64>) {
    assert!(
        metrics.get(name).is_some_and(|value| expected.contains(&value)),
        "{name} is not in {expected:?}: {metrics:#?}"
    );
}

fn get_fault_table(expect: &str) -> String {
    format!("[[faults]]\nat_s = 20\nkind = 'pause'\ntarget = 'busiest'\nduration_s = 2\nexpect = '{expect}'\n")
}

/// One room stalls for `stall_ms` at a fault, under a gate of 300 ms and a target of 100 ms.
fn create_stalled_run(expect: Expectation, stall_ms: u64) -> Run {
    let script = Script { stall_us: FAULT_US..FAULT_US + stall_ms * 1000, ..Script::default() };
    let mut run = Run::new(&[script], &get_fault_table(&format!("{expect:?}").to_lowercase()));
    run.add_fault(expect, FAULT_US..FAULT_US + 2 * SECOND_US);
    run.scenario.pass.gate.insert("failover_stall_max_ms".into(), 300.0);
    run.scenario.pass.target.insert("failover_stall_p99_ms".into(), 100.0);
    run
}

#[test]
fn a_clean_match_has_its_nominal_figures() {
    let mut run = Run::new(&[Script::default(), Script::default()], "");
    run.timeline.servers[0].cpu_time_us = Some(SECOND_US);
    run.timeline.servers[1].rss_samples = vec![(0, 3 << 20), (1, 2 << 20)];
    let metrics = run.check().metrics;
    assert_metric(&metrics, "confirmed_frames", 4800.0..=4800.0);
    assert_metric(&metrics, "probe_latency_p99_ms", 20.0..=20.0);
    assert_metric(&metrics, "probe_freeze_share_max", 0.0..=0.0);
    assert_metric(&metrics, "probe_missed_share_max", 0.0..=0.0);
    assert_metric(&metrics, "rollback_depth_p99_frames", 2.0..=2.0);
    assert_metric(&metrics, "rollback_depth_mean_frames", 2.0..=2.0);
    assert_metric(&metrics, "input_delay_mean_frames", 0.0..=0.0);
    assert_metric(&metrics, "stall_max_ms", 16.6..=16.7);
    assert_metric(&metrics, "live_room_share_min", 1.0..=1.0);
    assert_metric(&metrics, "uplink_bytes_per_player_s", 4990.0..=5010.0);
    assert_metric(&metrics, "join_p99_ms", 500.0..=500.0);
    assert_metric(&metrics, "rooms_per_core", 79.9..=80.0);
    assert_metric(&metrics, "server_rss_max_mib", 3.0..=3.0);
    assert_metric(&metrics, "frame_rate_ratio", 0.9999..=1.0001);
    assert_metric(&metrics, "admitted_share_min", 1.0..=1.0);
    assert_metric(&metrics, "matches_completed_share_min", 1.0..=1.0);
}

#[test]
fn a_failover_is_measured_inside_its_window_only() {
    let report = create_stalled_run(Expectation::Failover, 250).check();
    assert!(report.passed, "{report}");
    assert_eq!(report.missed_targets[0].name, "failover_stall_p99_ms");
    assert_metric(&report.faults[0].metrics, "failover_stall_max_ms", 250.0..=267.0);
    assert_metric(&report.metrics, "failover_recovery_max_ms", 250.0..=251.0);
    // The window of 10 frames hides 167 ms of the stall from each of four players.
    assert_metric(&report.metrics, "failover_freeze_count", 20.0..=28.0);
    assert_metric(&report.metrics, "probe_freeze_share_max", 0.0..=0.0);
    assert_metric(&report.metrics, "probe_latency_p99_ms", 20.0..=20.0);
    assert_metric(&report.metrics, "unprovoked_failovers", 0.0..=0.0);
}

#[test]
fn a_long_stall_misses_the_gate_unless_the_fault_is_only_degraded() {
    let report = create_stalled_run(Expectation::Failover, 310).check();
    assert!(!report.passed);
    assert_eq!(report.missed_gates[0].name, "failover_stall_max_ms");
    let report = create_stalled_run(Expectation::Degraded, 310).check();
    assert!(report.passed && report.missed_targets.len() == 1, "{report}");
}

#[test]
fn a_gate_that_cannot_be_measured_fails_and_one_without_an_occasion_is_listed() {
    let mut run = create_stalled_run(Expectation::Failover, 50);
    run.timeline.faults[0].targets = vec![2];
    run.scenario.pass.gate.extend(["memory_growth_max", "refusal_p99_ms"].map(|name| (name.into(), 2.0)));
    let report = run.check();
    let missed_gates: Vec<_> = report.missed_gates.iter().map(|gate| (gate.name.as_str(), gate.value)).collect();
    assert_eq!(missed_gates, [("failover_stall_max_ms", None), ("memory_growth_max", None)]);
    assert_eq!(report.inapplicable_limits, ["refusal_p99_ms"]);
}

#[test]
fn a_pause_is_measured_from_its_heal() {
    let metrics = create_stalled_run(Expectation::Pause, 2400).check().metrics;
    assert_metric(&metrics, "resume_max_ms", 400.0..=400.0);
    assert_metric(&metrics, "freeze_vs_reference_max", 0.0..=0.0);
}

#[test]
fn a_change_of_leader_outside_faults_is_unprovoked_however_short() {
    let mut run = Run::new(&[Script::default(), Script::default()], "");
    for room in &mut run.rooms {
        // Seat 1 learns of the same change much later.
        for (time_us, seat, server_index) in [(0, 0, 0), (0, 1, 0), (FAULT_US, 0, 1), (30 * SECOND_US, 1, 1)] {
            room.add_step(time_us, seat, ClientEvent::LeaderChanged { address: get_server_address(server_index) });
        }
    }
    assert_metric(&run.check().metrics, "unprovoked_failovers", 1.0..=1.0);
    run.add_fault(Expectation::Failover, FAULT_US - 1..FAULT_US);
    assert_metric(&run.check().metrics, "unprovoked_failovers", 0.0..=0.0);
}

#[test]
fn frames_from_another_replica_are_no_failover() {
    let run = Run::from_script(Script { stall_us: FAULT_US..FAULT_US + 80_000, ..Script::default() });
    assert_metric(&run.check().metrics, "unprovoked_failovers", 0.0..=0.0);
}

/// Delays each frame by `get_delay_us(frame, time_us)`. Inputs change in every sixth frame.
fn delay_frames(run: &mut Run, get_delay_us: impl Fn(usize, u64) -> u64) {
    for step in &mut run.rooms[0].steps {
        if let ClientEvent::FrameReceived { frame, .. }
        | ClientEvent::FrameDelivered { frame, .. }
        | ClientEvent::StateHashed { frame, .. } = step.event
        {
            step.time_us += get_delay_us(frame as usize, step.time_us);
        }
    }
}

#[test]
fn deferred_frames_do_not_hide_the_slow_recovery_of_changed_ones() {
    let mut run = create_stalled_run(Expectation::Failover, 0);
    delay_frames(&mut run, |frame, time_us| match frame % 6 {
        0 if (FAULT_US..FAULT_US + 800_000).contains(&time_us) => 25_000,
        0 => 0,
        _ => 16_000,
    });
    assert_metric(&run.check().metrics, "failover_recovery_max_ms", 700.0..=830.0);
}

#[test]
fn change_latency_covers_only_frames_in_which_another_player_input_changed() {
    let mut run = Run::from_script(Script::default());
    delay_frames(&mut run, |frame, _| [3000, 9000, 9000, 0, 0, 0][frame % 6]);
    let metrics = run.check().metrics;
    assert_metric(&metrics, "probe_latency_p99_ms", 29.0..=29.0);
    assert_metric(&metrics, "probe_change_latency_p99_ms", 23.0..=23.0);
}

#[test]
fn every_reported_metric_can_be_a_limit() {
    let mut run = create_stalled_run(Expectation::Failover, 250);
    let report = run.check();
    let profile_figures = report.profiles["probe"].iter().map(|(name, value)| (format!("probe.{name}"), value));
    let figures = report.metrics.iter().map(|(name, value)| (name.to_owned(), value)).chain(profile_figures);
    let create_missed_limit = |(name, value): (String, f64)| {
        let limit = if name.ends_with("_min") { value + 1.0 } else { value - 1.0 };
        (name, limit)
    };
    run.scenario.pass.target = figures.map(create_missed_limit).collect();
    let missed_targets = run.check().missed_targets;
    assert_eq!(missed_targets.iter().filter(|target| target.value.is_some()).count(), run.scenario.pass.target.len());
}

#[test]
fn misses_are_compared_with_the_reference_on_the_same_links() {
    let mut run = Run::from_script(Script { late_frames: 600..696, ..Script::default() });
    let report = run.check();
    assert_metric(&report.profiles["probe"], "missed_share", 0.0099..=0.0101);
    assert_metric(&report.profiles["probe"], "missed_changed_share", 0.0099..=0.0101);
    assert_metric(&report.metrics, "missed_vs_reference_max", 1e9..=1e9);

    // Of each spike's 300 ms, the inputs of the first 220 ms miss the deadline of 90 ms, and the frames of about
    // 160 ms take longer than the window of 167 ms.
    let spike = Spike { interval_s: 10.0.into(), duration_ms: 300.0.into(), mode: SpikeMode::Hold };
    run.scenario.profiles.get_mut("probe").unwrap().spikes.push(spike);
    let report = run.check();
    assert_metric(&report.profiles["probe"], "reference_missed_share", 0.020..=0.024);
    assert_metric(&report.profiles["probe"], "reference_freeze_share", 0.014..=0.018);
    assert_metric(&report.metrics, "missed_vs_reference_max", 0.39..=0.48);
}

#[test]
fn a_slowed_game_clock_counts_as_freezes() {
    let mut run = Run::from_script(Script::default());
    run.rooms[0].steps.iter_mut().for_each(|step| step.time_us += step.time_us / 100);
    let metrics = run.check().metrics;
    assert_metric(&metrics, "probe_freeze_share_max", 0.0095..=0.0105);
    assert_metric(&metrics, "frame_rate_ratio", 0.989..=0.991);
}

#[test]
fn a_frame_skipped_without_a_freeze_is_missed() {
    let mut run = Run::from_script(Script { late_frames: 600..696, ..Script::default() });
    let is_skipped =
        |step: &Step| step.client_index == 2 && matches!(step.event, ClientEvent::InputSampled { frame: 600..696, .. });
    run.rooms[0].steps.retain(|step| !is_skipped(step));
    assert_metric(&run.check().metrics, "probe_missed_share_max", 0.0099..=0.0101);
    run.rooms[0].steps.retain(|step| {
        step.client_index != 2 || !matches!(step.event, ClientEvent::FrameSimulated { frame: 600..696, .. })
    });
    let metrics = run.check().metrics;
    assert_metric(&metrics, "probe_freeze_share_max", 0.0099..=0.0101);
    assert_metric(&metrics, "probe_missed_share_max", 0.0..=0.0);
}

#[test]
fn an_outage_is_measured_for_the_players_their_other_players_and_bystanders() {
    let absence_us = 12 * SECOND_US..16 * SECOND_US;
    let scripts = [
        Script { absence_us: absence_us.clone(), ..Script::default() },
        Script { slow_us: absence_us.end..absence_us.end + SECOND_US, ..Script::default() },
    ];
    let mut run = Run::new(&scripts, "[[client_events]]\nat_s = 12\nkind = 'outage'\nabsence_s = 4");
    run.rooms[0].add_step(absence_us.start, 3, ClientEvent::Selected { event_index: 0 });
    let report = run.check();
    let metrics = &report.client_events[0].metrics;
    assert_metric(metrics, "catch_up_max_ms", 120.0..=137.0);
    assert_metric(metrics, "roommate_p99_increase_ms", 0.0..=0.0);
    assert_metric(metrics, "bystander_p99_increase_ms", 30.0..=30.0);
    assert_metric(metrics, "bystander_stall_max_ms", 46.0..=47.0);
    assert_metric(&report.metrics, "freeze_share", 0.0..=0.0003);
    assert_metric(&report.metrics, "missed_share", 0.0..=0.0);
}

#[test]
fn the_gap_after_a_rebind_is_measured() {
    let mut run = Run::from_script(Script { stall_us: FAULT_US..FAULT_US + 80_000, ..Script::default() });
    run.rooms[0].add_step(FAULT_US, 1, ClientEvent::Rebound);
    assert_metric(&run.check().metrics, "rebind_gap_p99_ms", 80.0..=97.0);
}

#[test]
fn late_ticks_of_the_load_generator_make_a_run_void_but_not_failed() {
    let report = Run::from_script(Script::default()).check_with(|mut recorder, _| {
        (0..100).for_each(|index| recorder.record_tick_lateness(SECOND_US, if index < 2 { 2100 } else { 0 }));
        recorder
    });
    assert!(report.void && report.passed);
}
