//! The report finds the freezes after a planted cause and names that cause, and short server pauses cause none.

use framelog_record::FreezeCause;
use framelog_scenario::{Distribution, NoiseSource, Scenario};
use framelog_simulator::{RunOptions, run_scenario};

use crate::{ROOM_COUNT, create_scenario, disable_deferral, get_metric, simulate_scenario};

/// A window of 2 frames covers the round trip of 20 ms and little more.
fn create_tight_scenario(faults: &str) -> Scenario {
    let mut scenario = create_scenario(3, 6, faults);
    scenario.client.prediction_window_frames = 2;
    scenario
}

#[track_caller]
fn assert_freeze_cause(scenario: &Scenario, expected_cause: FreezeCause) {
    let report = run_scenario(scenario, &RunOptions::default(), |_, _| {}).unwrap().report;
    let causes = report.freezes.clean_links.causes.iter().filter(|(_, counts)| counts.freeze_count > 0);
    assert_eq!(Vec::from_iter(causes.map(|(cause, _)| *cause)), [expected_cause], "{report}");
    assert!(report.metrics.get("clean_link_match_share").unwrap() < 1.0, "{report}");
}

#[test]
fn every_match_is_clean_without_a_planted_cause() {
    let outcome = simulate_scenario(&create_tight_scenario(""));
    assert_eq!([get_metric(&outcome, "clean_match_share"), get_metric(&outcome, "observed_matches")], [1.0, 8.0]);
}

#[test]
fn a_failover_freezes_by_a_leader_change() {
    let mut scenario = create_tight_scenario("{ at_s = 3, kind = 'power_loss', target = 'busiest' }");
    // Between nearby zones, a failover takes too little time to freeze a game for a whole tick.
    (scenario.infrastructure.inter_zone_rtt_ms, scenario.client.prediction_window_frames) = (15.0.into(), 3);
    assert_freeze_cause(&scenario, FreezeCause::LeaderChange);
}

#[test]
fn a_pause_of_all_servers_freezes_by_a_server_pause() {
    let mut scenario = create_tight_scenario("");
    scenario.noise.pause = Some(NoiseSource { interval_s: 5.0.into(), duration_ms: 100.0.into() });
    assert_freeze_cause(&scenario, FreezeCause::ServerPause);
}

#[test]
fn a_slow_sync_on_all_servers_freezes_by_a_slow_sync() {
    let mut scenario = create_tight_scenario("");
    scenario.noise.slow_sync = Some(NoiseSource { interval_s: 5.0.into(), duration_ms: 100.0.into() });
    assert_freeze_cause(&scenario, FreezeCause::SlowSync);
}

#[test]
fn a_silent_quit_freezes_by_another_player() {
    let mut scenario = create_tight_scenario("");
    (scenario.rooms.quit_probability, scenario.rooms.silent_quit_fraction) = (0.5, 1.0);
    assert_freeze_cause(&scenario, FreezeCause::OtherPlayer);
}

#[test]
fn earlier_pauses_do_not_lengthen_the_stall_of_a_crash() {
    let pauses = "{ at_s = 1, kind = 'pause', target = 'all', duration_s = 0.1, expect = 'pause', repeat_count = 4, repeat_interval_s = 0.5 }";
    let crash = "{ at_s = 3.6, kind = 'power_loss', target = 'busiest', expect = 'failover' }";
    let report = simulate_scenario(&disable_deferral(create_scenario(3, 5, &format!("{pauses}, {crash}")))).report;
    assert!(report.faults[4].metrics.get("failover_stall_max_ms").unwrap() <= 70.0, "{report}");
}

#[test]
fn a_player_who_drops_during_a_failover_freezes_no_other_player() {
    let faults_and_events = "{ at_s = 2, kind = 'power_loss', target = 'busiest', expect = 'failover' }]
        client_events = [{ at_s = 2, kind = 'outage', select = 'seats:0', absence_s = 1 }";
    let outcome = simulate_scenario(&disable_deferral(create_scenario(3, 5, faults_and_events)));
    assert_eq!(get_metric(&outcome, "clean_link_match_share"), 1.0, "{}", outcome.report);
}

#[test]
fn a_player_who_drops_during_a_pause_of_all_servers_freezes_no_other_player() {
    let faults_and_events = "{ at_s = 2, kind = 'pause', target = 'all', duration_s = 0.11 }]
        client_events = [{ at_s = 2, kind = 'outage', select = 'seats:0', absence_s = 1 }";
    let outcome = simulate_scenario(&disable_deferral(create_scenario(3, 5, faults_and_events)));
    assert_eq!(get_metric(&outcome, "clean_link_match_share"), 1.0, "{}", outcome.report);
}

#[test]
fn a_server_that_takes_over_just_after_its_own_pause_keeps_the_schedule() {
    let pauses = [(0, 2.0), (1, 2.3), (2, 2.6)]
        .map(|(zone, at_s)| format!("{{ at_s = {at_s}, kind = 'pause', target = 'zone:{zone}', duration_s = 0.13 }}"));
    let outcome = simulate_scenario(&disable_deferral(create_scenario(3, 6, &pauses.join(", "))));
    assert_eq!(get_metric(&outcome, "clean_match_share"), 1.0, "{}", outcome.report);
}

#[test]
fn a_leader_that_is_replaced_during_its_pause_does_not_relay_its_backlog() {
    let pause = "{ at_s = 2, kind = 'pause', target = 'busiest', duration_s = 0.12 }";
    let coverage = simulate_scenario(&disable_deferral(create_scenario(3, 3, pause))).coverage;
    assert!(coverage.get_count("room.takeovers") > 0);
    assert_eq!(coverage.get_count("room.relayed_messages"), 0);
}

#[test]
fn a_pause_of_two_servers_changes_no_leader() {
    let pauses =
        [1, 2].map(|zone| format!("{{ at_s = 2, kind = 'pause', target = 'zone:{zone}', duration_s = 0.11 }}"));
    let outcome = simulate_scenario(&disable_deferral(create_scenario(3, 3, &pauses.join(", "))));
    assert_eq!(outcome.coverage.get_count("room.takeovers"), 0);
}

#[test]
#[should_panic(expected = "leaders change")]
fn known_issue_short_pauses_freeze_no_game_and_change_each_leader_at_most_once() {
    let mut scenario = create_scenario(3, 30, "");
    scenario.client.prediction_window_frames = 8;
    let interval_s = Distribution::Uniform { min: 0.9, max: 5.1 };
    scenario.noise.pause =
        Some(NoiseSource { interval_s, duration_ms: Distribution::Uniform { min: 30.0, max: 200.0 } });
    let outcome = run_scenario(&scenario, &RunOptions::default(), |_, _| {}).unwrap();
    let takeover_count = outcome.coverage.get_count("room.takeovers");
    assert!(takeover_count <= ROOM_COUNT as u64, "leaders change {takeover_count} times");
    assert_eq!(get_metric(&outcome, "clean_match_share"), 1.0, "{}", outcome.report);
}
