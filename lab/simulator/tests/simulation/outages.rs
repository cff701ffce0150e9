//! Many players fall silent together.

use framelog_scenario::Scenario;
use framelog_simulator::{RunOptions, run_scenario};

use crate::{assert_metric_at_most, create_scenario};

#[test]
fn mass_disconnect_of_links_with_earlier_spikes_delays_other_players_by_at_most_one_tick() {
    let text = r#"
        schema_version = 1
        name = "outage"
        seed = 7
        warmup_s = 2
        duration_s = 7
        size.single_machine = { servers = 3, rooms = 120 }
        infrastructure = { zones = 3, inter_zone_rtt_ms = 1, fsync_ms = 1 }
        rooms = { probe_fraction = 1, load_curve = [[0, 1], [0.001, 0]] }
        room_classes = [{ name = "brawl", share = 1, players = 4, tick_hz = 60, input_bytes = 8, input_changes_per_s = 10, match_length_s = 10, start_at_warmup = true }]
        network_mix.probe = 1
        profiles.probe.base_rtt_ms = 20
        profiles.probe.spikes = [{ interval_s = 8, duration_ms = 32, mode = "hold" }]
        client_events = [{ at_s = 2.5, kind = "outage", select = "players", fraction = 0.3, absence_s = 2.2 }]
        "#;
    let outcome = run_scenario(&Scenario::parse(text).unwrap(), &RunOptions::default(), |_, _| {}).unwrap();
    assert_eq!(outcome.report.violation_count, 0, "{}", outcome.report);
    assert_metric_at_most(&outcome, "roommate_p99_increase_ms", 17.0);
    assert_metric_at_most(&outcome, "probe_freeze_share_max", 0.0);
}

#[test]
#[should_panic(expected = "roommate_p99_increase_ms exceeds 17")]
fn known_issue_mass_disconnect_in_a_small_cluster_delays_other_players_by_at_most_one_tick() {
    let text = include_str!("../../../../scenarios/reconnect-storm-with-failover.toml");
    let mut scenario = Scenario::parse(text).unwrap();
    (scenario.size.single_machine.rooms, scenario.duration_s) = (60, 36.0);
    let outcome = run_scenario(&scenario, &RunOptions::default(), |_, _| {}).unwrap();
    assert!(outcome.report.passed, "{}", outcome.report);
    assert_metric_at_most(&outcome, "roommate_p99_increase_ms", 50.0);
    assert_metric_at_most(&outcome, "roommate_p99_increase_ms", 17.0);
}

#[test]
fn an_ended_room_without_players_recovers_from_two_servers_during_a_move() {
    let faults_and_events = "{ at_s = 2, kind = 'power_loss', target = 'zone:2', expect = 'failover' },
        { at_s = 12, kind = 'kill', target = 'zone:1', expect = 'pause', restart_after_s = 1 }]
        client_events = [{ at_s = 1, kind = 'outage', select = 'seats:0', absence_s = 1000 }";
    let mut scenario = create_scenario(4, 45, faults_and_events);
    let class = &mut scenario.room_classes[0];
    (class.players, class.tick_hz, class.match_length_s) = (1.0.into(), 20.0.into(), 11.0.into());
    let outcome = run_scenario(&scenario, &RunOptions::default(), |_, _| {}).unwrap();
    assert!(outcome.report.passed, "{}", outcome.report);
    assert!(outcome.servers.0.iter().all(|server| server.paused_room_count == 0), "{}", outcome.servers);
}
