//! Inputs that change on every frame, on links with random loss.

use framelog_scenario::{GilbertElliott, InputModel, Scenario};
use framelog_simulator::{RunOptions, RunOutcome, run_scenario};

use crate::{assert_metric_at_most, get_metric};

const ANALOG_INPUTS: &str = include_str!("../../../../scenarios/analog-inputs.toml");
const LOSSY_CATCH_UP: &str = include_str!("../../../../scenarios/lossy-catch-up.toml");
const OTHER_NETWORKS: &str = include_str!("../../../../scenarios/other-networks.toml");

fn assert_gates_hold(scenario: &Scenario) -> RunOutcome {
    let outcome =
        run_scenario(scenario, &RunOptions { thread_count: Some(1), ..RunOptions::default() }, |_, _| {}).unwrap();
    assert!(outcome.report.passed, "{}\n{}", scenario.to_toml(), outcome.report);
    outcome
}

/// Returns `analog-inputs`, whose gates include `freeze_vs_reference_max`, with other parameters.
fn vary_analog_inputs(input_bytes: f64, loss: f64, rtt_ms: f64, window_frames: u32) -> Scenario {
    let mut scenario = Scenario::parse(ANALOG_INPUTS).unwrap();
    scenario.room_classes[0].input_bytes = input_bytes.into();
    scenario.client.prediction_window_frames = window_frames;
    let profile = scenario.profiles.get_mut("lossy").unwrap();
    profile.base_rtt_ms = rtt_ms.into();
    profile.gilbert_elliott =
        profile.gilbert_elliott.map(|model| GilbertElliott { loss_good: loss, loss_bad: loss, ..model });
    scenario
}

#[test]
fn random_loss_freezes_no_more_than_the_reference() {
    assert_gates_hold(&Scenario::parse(ANALOG_INPUTS).unwrap());
    for (input_bytes, loss, rtt_ms, window_frames) in [
        (8.0, 0.02, 100.0, 8),
        (8.0, 0.1, 150.0, 30),
        (64.0, 0.02, 150.0, 30),
        (64.0, 0.1, 150.0, 30),
        (64.0, 0.1, 150.0, 12),
        (64.0, 0.1, 20.0, 8),
    ] {
        assert_gates_hold(&vary_analog_inputs(input_bytes, loss, rtt_ms, window_frames));
    }
}

#[test]
fn redundancy_does_not_congest_a_narrow_link() {
    // The stream takes 156 kbit/s down and 63 kbit/s up.
    for (seed, downlink_kbps, uplink_kbps) in
        (1..=12).flat_map(|seed| [(seed, 200.0, 10_000.0), (seed, 10_000.0, 150.0)])
    {
        let mut scenario = vary_analog_inputs(64.0, 0.02, 60.0, 12);
        (scenario.seed, scenario.duration_s) = (seed, 15.0);
        let profile = scenario.profiles.get_mut("lossy").unwrap();
        (profile.downlink_kbps, profile.uplink_kbps) = (Some(downlink_kbps.into()), Some(uplink_kbps.into()));
        let outcome = run_scenario(&scenario, &RunOptions::default(), |_, _| {}).unwrap();
        assert_metric_at_most(&outcome, "freeze_share", 0.05);
        assert_metric_at_most(&outcome, "missed_share", if uplink_kbps > downlink_kbps { 0.001 } else { 0.04 });
    }
}

#[test]
fn a_lossy_uplink_of_under_five_times_the_input_rate_freezes_few_frames() {
    for seed in 1..=4 {
        let mut scenario = vary_analog_inputs(64.0, 0.1, 60.0, 12);
        (scenario.seed, scenario.duration_s) = (seed, 15.0);
        scenario.profiles.get_mut("lossy").unwrap().uplink_kbps = Some(300.0.into());
        let outcome = run_scenario(&scenario, &RunOptions::default(), |_, _| {}).unwrap();
        assert_metric_at_most(&outcome, "freeze_share", 0.05);
    }
}

#[test]
#[should_panic(expected = "freeze_share exceeds 0.05")]
fn known_issue_a_narrow_and_lossy_uplink_freezes_few_frames() {
    let mut scenario = vary_analog_inputs(64.0, 0.1, 60.0, 12);
    scenario.duration_s = 15.0;
    scenario.profiles.get_mut("lossy").unwrap().uplink_kbps = Some(100.0.into());
    assert_metric_at_most(&run_scenario(&scenario, &RunOptions::default(), |_, _| {}).unwrap(), "freeze_share", 0.05);
}

#[test]
fn random_loss_does_not_slow_a_catch_up() {
    let mut scenario = Scenario::parse(LOSSY_CATCH_UP).unwrap();
    scenario.duration_s = 25.0;
    assert_metric_at_most(&assert_gates_hold(&scenario), "catch_up_p99_ms", 1500.0);
}

#[test]
fn a_player_catches_up_with_the_largest_frames_within_10_s_on_a_distant_and_lossy_link() {
    let mut scenario = Scenario::parse(LOSSY_CATCH_UP).unwrap();
    (scenario.duration_s, scenario.size.single_machine.rooms) = (36.0, 2);
    let class = &mut scenario.room_classes[0];
    (class.players, class.tick_hz) = (8.0.into(), 120.0.into());
    (class.input_bytes, class.input_changes_per_s) = (128.0.into(), 480.0.into());
    scenario.profiles.get_mut("lossy").unwrap().base_rtt_ms = 250.0.into();
    let outcome = run_scenario(&scenario, &RunOptions::default(), |_, _| {}).unwrap();
    assert_eq!(outcome.report.violation_count, 0, "{}", outcome.report);
    assert_metric_at_most(&outcome, "catch_up_max_ms", 10_000.0);
}

/// Asserts the target of `other-networks` for its `mobile_5g` profile, at a prediction window of 8 frames.
fn assert_mobile_freezes_meet_the_target(fsync_ms: f64, seed_offset: u64) {
    let mut scenario = Scenario::parse(OTHER_NETWORKS).unwrap();
    scenario.seed += seed_offset;
    scenario.room_classes.truncate(1);
    scenario.room_classes[0].share = 1.0;
    scenario.network_mix = [("mobile_5g".into(), 1.0)].into();
    (scenario.duration_s, scenario.size.single_machine.rooms) = (20.0, 16);
    (scenario.client.prediction_window_frames, scenario.infrastructure.fsync_ms) = (8, Some(fsync_ms.into()));
    let outcome = run_scenario(&scenario, &RunOptions::default(), |_, _| {}).unwrap();
    assert_eq!(outcome.report.violation_count, 0, "{}", outcome.report);
    assert_metric_at_most(&outcome, "freeze_vs_reference_max", 1.25);
}

#[test]
fn a_mobile_link_with_a_short_window_freezes_like_the_reference_if_syncs_are_fast() {
    assert_mobile_freezes_meet_the_target(0.5, 0);
}

#[test]
#[should_panic(expected = "freeze_vs_reference_max exceeds 1.25")]
fn known_issue_a_mobile_link_with_a_short_window_freezes_like_the_reference_if_syncs_take_8_ms() {
    (0..16).for_each(|seed_offset| assert_mobile_freezes_meet_the_target(8.0, seed_offset));
}

#[test]
fn a_clean_link_gets_no_repeats_and_a_stick_costs_only_its_changed_bytes() {
    for (input_model, expected_frame_bytes) in [(InputModel::Random, 260.0), (InputModel::AnalogStick, 50.0)] {
        let mut scenario = vary_analog_inputs(64.0, 0.0, 100.0, 30);
        let class = &mut scenario.room_classes[0];
        (scenario.duration_s, class.input_model) = (5.0, input_model);
        let datagram_bytes = get_metric(&assert_gates_hold(&scenario), "downlink_bytes_per_player_s") / 60.0;
        assert!(datagram_bytes < expected_frame_bytes + 70.0, "{input_model:?}: {datagram_bytes} bytes a frame");
    }
}
