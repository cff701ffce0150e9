//! Rooms regain three copies that count, in as many zones as is safe, within every server's capacity.

use framelog_scenario::Scenario;
use framelog_simulator::{RunOptions, run_scenario};

use crate::{ROOM_COUNT, assert_metric_at_most, create_scenario, get_metric, simulate_scenario};

/// Runs a shipped scenario with small rooms, and without its time after `duration_s`. With short matches, rooms also start
/// during the faults.
fn assert_scenario_passes(name: &str, room_count: usize, duration_s: f64, match_length_s: f64) {
    let path = format!("{}/../../scenarios/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    let mut scenario = Scenario::load(path).unwrap();
    (scenario.size.single_machine.rooms, scenario.duration_s) = (room_count, duration_s);
    let class = &mut scenario.room_classes[0];
    (class.players, class.tick_hz, class.match_length_s) = (2.0.into(), 20.0.into(), match_length_s.into());
    let report = run_scenario(&scenario, &RunOptions::default(), |_, _| {}).unwrap().report;
    assert!(report.passed, "{report}");
}

#[test]
fn a_wipe_of_one_zone_after_a_short_outage_of_another_loses_no_match() {
    assert_scenario_passes("zone-wipe", 12, 30.0, 40.0);
}

#[test]
fn a_long_zone_outage_is_repaired_before_a_further_death() {
    assert_scenario_passes("zone-loss-then-death", 12, 38.0, 40.0);
}

#[test]
fn a_drain_waits_while_another_disk_hangs() {
    assert_scenario_passes("hung-disk-deploy", 12, 22.0, 40.0);
}

#[test]
fn a_learner_whose_disk_hangs_is_abandoned() {
    // A room that started on the added servers could lose two of its replicas within 2.5 s, and may then pause.
    assert_scenario_passes("hung-learner", 12, 42.0, 600.0);
}

#[test]
fn a_server_that_keeps_crashing_loses_its_replicas() {
    assert_scenario_passes("crash-loop", 12, 38.0, 40.0);
}

#[test]
fn the_wait_for_a_zone_runs_from_the_first_of_several_short_crashes() {
    let faults = r#"
        { at_s = 1, kind = "power_loss", target = "zone:1", expect = "failover", restart_after_s = 0.1, repeat_count = 4, repeat_interval_s = 7 },
        { at_s = 30.5, kind = "power_loss", target = "zone:1", expect = "failover" },
        { at_s = 31, kind = "power_loss", target = "zone:2", expect = "failover" }"#;
    let mut scenario = create_scenario(4, 33, faults);
    scenario.infrastructure.zones = 3;
    (scenario.room_classes[0].players, scenario.room_classes[0].tick_hz) = (1.0.into(), 20.0.into());
    simulate_scenario(&scenario);
}

#[test]
fn one_of_two_followers_without_a_link_is_replaced() {
    assert_scenario_passes("partial-partition", 100, 36.0, 40.0);
}

/// Loses a zone at 85% of the admission limit. Its servers return one at a time, from 25 s later on. The rooms have the
/// minimum cost, a quarter of the unit of capacity, so that many of them simulate quickly.
fn check_returning_zone(server_count: usize, max_led_count: u32, return_duration_s: u32) {
    let room_count = (server_count as f64 * f64::from(max_led_count) * 2.0 / 3.0 * 0.85) as usize;
    let last_return_s = 25 + return_duration_s;
    let text = format!(
        r#"
        schema_version = 1
        name = "returning-zone"
        seed = 1
        warmup_s = 5
        duration_s = {duration_s}
        size.single_machine = {{ servers = {server_count}, rooms = {room_count} }}
        infrastructure = {{ zones = 3, inter_zone_rtt_ms = 1, intra_zone_rtt_ms = 0.5, fsync_ms = 1 }}
        rooms = {{ probe_fraction = 1 }}
        room_classes = [{{ name = "slow", share = 1, players = 1, tick_hz = 4, input_bytes = 1, input_changes_per_s = 1, match_length_s = 300 }}]
        network_mix.probe = 1
        profiles.probe.base_rtt_ms = 20
        faults = [{{ at_s = 1, kind = "power_loss", target = "zone:2", expect = "failover", disk = "empty", restart_after_s = {{ dist = "uniform", min = 25, max = {last_return_s} }} }}]
        "#,
        duration_s = last_return_s + 6,
    );
    let options = RunOptions { room_capacity: Some(max_led_count / 4), thread_count: Some(4), ..RunOptions::default() };
    let outcome = run_scenario(&Scenario::parse(&text).unwrap(), &options, |_, _| {}).unwrap();
    println!("{}\n{}", outcome.servers, outcome.report);
    assert_eq!(outcome.report.violation_count, 0);
    assert_eq!(get_metric(&outcome, "admitted_rooms"), get_metric(&outcome, "requested_rooms"));
    for server in outcome.servers.0 {
        assert!(server.peak_replica_count <= 3 * max_led_count as usize, "{server:?}");
        assert!(server.peak_utilization <= 1.0, "{server:?}");
    }
}

#[test]
fn the_first_server_of_a_returning_zone_stays_within_its_capacity() {
    check_returning_zone(9, 60, 5);
}

#[test]
#[ignore = "takes over half an hour of CPU time"]
fn deep_a_zone_of_a_hundred_servers_returns_one_at_a_time() {
    check_returning_zone(300, 100, 50);
}

#[test]
fn leadership_settles_when_one_room_is_a_large_part_of_the_capacity() {
    let options = RunOptions { room_capacity: Some(4), ..RunOptions::default() };
    let outcome = run_scenario(&create_scenario(3, 5, ""), &options, |_, _| {}).unwrap();
    assert!(outcome.servers.0.iter().any(|server| server.peak_utilization > 0.5), "{}", outcome.servers);
    assert!(outcome.coverage.get_count("node.leadership_transfers") <= 2, "{:?}", outcome.coverage);
}

#[test]
fn a_draining_server_hands_its_rooms_to_slow_followers() {
    let faults = r#"
        { at_s = 0, kind = "slow_disk", fsync_ms = 50, target = "zone:1,2", expect = "degraded" },
        { at_s = 3, kind = "remove_servers", target = "zone:0", expect = "failover", grace_s = 20 }"#;
    let outcome = run_scenario(&create_scenario(3, 7, faults), &RunOptions::default(), |_, _| {}).unwrap();
    assert!(outcome.servers.0[0].drain_s.is_some_and(|drain_s| drain_s < 3.0), "{}", outcome.servers);
}

#[test]
fn a_size_limit_that_only_the_largest_frames_exceed_stalls_no_room() {
    for at_s in [1.0, 1.5, 2.0, 2.5] {
        let faults = format!(
            r#"{{ at_s = {at_s}, target = "busiest", expect = "failover", kind = "mtu_blackhole", mtu_bytes = 1000 }}"#
        );
        let mut scenario = create_scenario(4, 5, &faults);
        scenario.size.single_machine.rooms = 1;
        let class = &mut scenario.room_classes[0];
        (class.players, class.tick_hz) = (8.0.into(), 10.0.into());
        (class.input_bytes, class.input_changes_per_s) = (128.0.into(), 600.0.into());
        let outcome = run_scenario(&scenario, &RunOptions::default(), |_, _| {}).unwrap();
        assert!(get_metric(&outcome, "stall_max_ms") <= 300.0, "{}", outcome.report);
    }
}

/// Returns a scenario of three zones that ends 30 s after the `faults` have begun in zone 1. Each has the fields of a
/// TOML table.
fn create_degraded_zone_scenario(server_count: usize, faults: &[&str]) -> Scenario {
    let format_fault = |fields| format!(r#"{{ at_s = 2, target = "zone:1", expect = "failover", {fields} }},"#);
    let mut scenario = create_scenario(server_count, 32, &String::from_iter(faults.iter().map(format_fault)));
    (scenario.infrastructure.zones, scenario.size.single_machine.rooms) = (3, 1);
    scenario.room_classes[0].tick_hz = 20.0.into();
    scenario
}

#[track_caller]
fn assert_degraded_zone_is_replaced(scenario: &Scenario) {
    let outcome = run_scenario(scenario, &RunOptions::default(), |_, _| {}).unwrap();
    assert_eq!(outcome.report.violation_count, 0, "{}", outcome.report);
    let healthy_servers = [0, 2, 3].map(|index| &outcome.servers.0[index]);
    assert_eq!(healthy_servers.map(|server| (server.replica_count, server.under_replicated_room_count)), [(1, 0); 3]);
}

#[test]
fn a_slow_zone_keeps_its_replicas_and_gets_those_of_new_rooms() {
    let faults = r#"
        { at_s = 0, kind = "delay_packets", delay_ms = 20, target = "zone:2", expect = "failover" },
        { at_s = 28, kind = "power_loss", target = "zone:0", expect = "failover" }"#;
    let mut scenario = create_scenario(6, 31, faults);
    (scenario.infrastructure.zones, scenario.rooms.load_curve) = (3, Default::default());
    (scenario.room_classes[0].players, scenario.room_classes[0].tick_hz) = (2.0.into(), 20.0.into());
    let outcome = run_scenario(&scenario, &RunOptions::default(), |_, _| {}).unwrap();
    assert_eq!(outcome.report.violation_count, 0, "{}", outcome.report);
    assert!(get_metric(&outcome, "admitted_rooms") > ROOM_COUNT as f64);
    assert_metric_at_most(&outcome, "stall_max_ms", 300.0);
}

#[test]
fn a_server_that_has_been_distant_since_its_start_is_healthy() {
    let faults = r#"
        { at_s = 0, kind = "delay_packets", delay_ms = 20, target = "zone:2", expect = "failover" },
        { at_s = 1, kind = "kill", target = "zone:2", expect = "failover", restart_after_s = 1 }"#;
    let mut scenario = create_scenario(3, 12, faults);
    scenario.room_classes[0].tick_hz = 20.0.into();
    // Only a healthy server gets rooms from well-loaded ones.
    let options = RunOptions { room_capacity: Some(3), ..RunOptions::default() };
    scenario.size.single_machine.rooms = 18;
    let outcome = run_scenario(&scenario, &options, |_, _| {}).unwrap();
    assert!(outcome.servers.0[2].led_room_count > 0, "{}", outcome.servers);
}

#[test]
fn the_waits_for_a_zone_and_for_an_acknowledgement_overlap() {
    let mut scenario = create_degraded_zone_scenario(4, &[r#"kind = "power_loss""#]);
    scenario.rooms.probe_fraction = 0.0;
    scenario.behaviors = vec![toml::from_str("kind = 'stuck_ack'\nfraction = 1\ninterval_s = 1").unwrap()];
    assert_degraded_zone_is_replaced(&scenario);
}

#[test]
fn a_replica_does_not_move_between_the_threads_of_a_server_that_players_cannot_reach() {
    let mut scenario = create_degraded_zone_scenario(4, &[r#"kind = "partition", peer = "clients""#]);
    scenario.size.single_machine.cores_per_server = Some(3);
    assert_degraded_zone_is_replaced(&scenario);
}

#[test]
fn a_replica_that_its_only_player_cannot_reach_moves_away_and_does_not_return() {
    for thread_count in [1, 3] {
        let mut scenario = create_degraded_zone_scenario(4, &[r#"kind = "partition", peer = "clients""#]);
        scenario.room_classes[0].players = 1.0.into();
        scenario.size.single_machine.cores_per_server = Some(thread_count);
        let outcome = run_scenario(&scenario, &RunOptions::default(), |_, _| {}).unwrap();
        assert_eq!(outcome.servers.0[1].replica_count, 0, "a lone player keeps a replica that it cannot reach");
        assert_eq!(outcome.coverage.get_count("node.replacements"), 1, "{:?}", outcome.coverage);
    }
}

#[test]
fn matches_survive_a_death_beside_two_servers_that_only_some_players_reach() {
    let faults = r#"
        { at_s = 1, kind = "partition", target = "zone:0,1", peer = "clients:0.7", expect = "failover" },
        { at_s = 31, kind = "power_loss", target = "zone:2", expect = "failover" }"#;
    let mut scenario = create_scenario(5, 34, faults);
    scenario.size.single_machine.rooms = 60;
    (scenario.room_classes[0].players, scenario.room_classes[0].tick_hz) = (1.0.into(), 20.0.into());
    let outcome = run_scenario(&scenario, &RunOptions::default(), |_, _| {}).unwrap();
    assert_eq!(outcome.report.violation_count, 0, "{}", outcome.report);
    assert_metric_at_most(&outcome, "stall_max_ms", 300.0);
}

#[test]
fn a_player_that_reaches_only_one_server_causes_one_move() {
    let fault = r#"{ at_s = 1, kind = "partition", target = "zone:0,2", peer = "clients", expect = "failover" }"#;
    let mut scenario = create_scenario(4, 55, fault);
    (scenario.infrastructure.zones, scenario.size.single_machine.rooms) = (3, 1);
    (scenario.room_classes[0].players, scenario.room_classes[0].tick_hz) = (1.0.into(), 20.0.into());
    let outcome = run_scenario(&scenario, &RunOptions::default(), |_, _| {}).unwrap();
    assert_eq!(outcome.report.violation_count, 0, "{}", outcome.report);
    assert_eq!(outcome.coverage.get_count("node.replacements"), 1, "{:?}", outcome.coverage);
}

#[test]
fn a_match_goes_on_after_its_three_servers_have_become_unreachable_for_players() {
    let fault = r#"{ at_s = 2, kind = "partition", target = "zone:0,1,2", peer = "clients", expect = "failover" }"#;
    let mut scenario = create_scenario(4, 32, fault);
    (scenario.room_classes[0].tick_hz, scenario.size.single_machine.rooms) = (20.0.into(), 24);
    let outcome = run_scenario(&scenario, &RunOptions::default(), |_, _| {}).unwrap();
    assert_eq!(outcome.report.violation_count, 0, "{}", outcome.report);
    // A match whose seats expire ends before its 640th frame.
    assert_eq!(get_metric(&outcome, "confirmed_frames"), 24.0 * 640.0, "{}", outcome.report);
    assert_metric_at_most(&outcome, "stall_max_ms", 5000.0);
}

#[test]
fn a_learner_that_restarts_before_each_promotion_is_displaced() {
    // Two of five servers are too many to count as unstable.
    let faults = [
        r#"kind = "slow_disk", fsync_ms = 70"#,
        r#"kind = "power_loss", restart_after_s = 0.12, repeat_count = 124, repeat_interval_s = 0.24"#,
    ];
    assert_degraded_zone_is_replaced(&create_degraded_zone_scenario(5, &faults));
}

#[test]
fn a_learner_that_votes_after_its_leader_has_died_leaves_no_paused_room() {
    const SLOW_ROOM_COUNT: usize = 60;
    // The leader dies about one round trip after its learners have got their first entries.
    for (pause_s, kill_s, duration_s) in [(3.35, 4.41, 12), (3.4, 4.4, 12), (3.35, 4.41, 70)] {
        let faults = format!(
            "{{ at_s = 1, kind = 'pause', target = 'zone:0', expect = 'pause', duration_s = {pause_s} }},
            {{ at_s = {kill_s}, kind = 'kill', target = 'zone:1', expect = 'pause', restart_after_s = 0.02 }}"
        );
        let mut scenario = create_scenario(4, duration_s, &faults);
        scenario.size.single_machine.rooms = SLOW_ROOM_COUNT;
        let infrastructure = "zones = 5\ninter_zone_rtt_ms = 100\nfsync_ms = 1\nserver_jitter_ms = { dist = 'uniform', min = 0, max = 10 }";
        scenario.infrastructure = toml::from_str(infrastructure).unwrap();
        (scenario.room_classes[0].players, scenario.room_classes[0].tick_hz) = (1.0.into(), 10.0.into());
        let servers = run_scenario(&scenario, &RunOptions::default(), |_, _| {}).unwrap().servers;
        assert!(servers.0.iter().all(|server| server.paused_room_count == 0), "{servers:?}");
        let replica_count: usize = servers.0.iter().map(|server| server.replica_count).sum();
        assert!(duration_s < 70 || replica_count == 3 * SLOW_ROOM_COUNT, "{replica_count} replicas remain");
    }
}

#[test]
fn rooms_that_expire_during_a_drain_do_not_prolong_its_redirects() {
    let faults = r#"
        { at_s = 45, kind = "add_servers", target = "spares" },
        { at_s = 50, kind = "remove_servers", target = "zone:0", expect = "failover", grace_s = 60 },
        { at_s = 50, kind = "remove_servers", target = "zone:1", expect = "failover", grace_s = 60 }"#;
    let mut scenario = create_scenario(3, 75, faults);
    (scenario.infrastructure.zones, scenario.size.single_machine.spare_servers) = (5, 2);
    scenario.room_classes[0].tick_hz = 10.0.into();
    let mut short_class = scenario.room_classes[0].clone();
    (short_class.name, short_class.match_length_s) = ("short".into(), 3.0.into());
    scenario.room_classes.push(short_class);
    let servers = run_scenario(&scenario, &RunOptions::default(), |_, _| {}).unwrap().servers;
    let has_waited_once = |drain_s: f64| (20.0..24.0).contains(&drain_s);
    assert!(servers.0[..2].iter().all(|server| server.drain_s.is_some_and(has_waited_once)), "{servers}");
}

#[test]
fn a_process_restart_soon_after_the_loss_of_a_zone_pauses_its_rooms_only_while_it_is_down() {
    for delay_s in [5, 15] {
        let faults = format!(
            "{{ at_s = 1, kind = 'power_loss', target = 'zone:2', expect = 'failover' }},
            {{ at_s = {}, kind = 'kill', target = 'busiest', expect = 'pause', restart_after_s = 1 }}",
            1 + delay_s
        );
        let mut scenario = create_scenario(9, 20, &faults);
        (scenario.infrastructure.zones, scenario.rooms.no_show_probability) = (3, 0.3);
        assert_metric_at_most(&simulate_scenario(&scenario), "resume_max_ms", 1000.0);
    }
}

#[test]
fn a_death_25_s_after_the_loss_of_a_zone_stalls_no_room() {
    let faults = r#"
        { at_s = 1, kind = "power_loss", target = "zone:2", expect = "failover" },
        { at_s = 26, kind = "power_loss", target = "busiest", expect = "failover" }"#;
    let mut scenario = create_scenario(9, 30, faults);
    (scenario.infrastructure.zones, scenario.rooms.no_show_probability) = (3, 0.3);
    assert_metric_at_most(&simulate_scenario(&scenario), "stall_max_ms", 300.0);
}

#[test]
fn the_wipe_of_a_zone_with_two_replicas_of_a_room_changes_no_frame() {
    let faults = r#"
        { at_s = 1, kind = "power_loss", target = "zone:2", expect = "failover" },
        { at_s = 24, kind = "power_loss", target = "zone:0", expect = "abort", restart_after_s = 1, disk = "empty" }"#;
    // Zone 0 has two of the three servers that remain.
    let mut scenario = create_scenario(4, 90, faults);
    (scenario.infrastructure.zones, scenario.room_classes[0].tick_hz) = (3, 20.0.into());
    let outcome = simulate_scenario(&scenario);
    assert_eq!(get_metric(&outcome, "completed_matches"), 0.0);
    assert!(get_metric(&outcome, "abort_notice_max_ms") > 0.0);
}

#[test]
fn a_move_is_complete_although_all_players_go_offline_15_s_after_the_loss_of_a_zone() {
    let faults_and_events = "{ at_s = 1, kind = 'power_loss', target = 'zone:2', expect = 'failover' },
        { at_s = 31, kind = 'power_loss', target = 'zone:1', expect = 'failover' }]
        client_events = [{ at_s = 16, kind = 'outage', select = 'seats:0', absence_s = 17 }";
    let mut scenario = create_scenario(4, 36, faults_and_events);
    scenario.infrastructure.zones = 3;
    (scenario.room_classes[0].players, scenario.room_classes[0].tick_hz) = (1.0.into(), 20.0.into());
    assert_eq!(get_metric(&simulate_scenario(&scenario), "confirmed_frames"), ROOM_COUNT as f64 * 36.0 * 20.0);
}

#[test]
fn a_move_without_players_is_complete_before_a_second_death() {
    let faults_and_events = "{ at_s = 2, kind = 'power_loss', target = 'zone:2', expect = 'failover' },
        { at_s = 8, kind = 'power_loss', target = 'zone:1', expect = 'pause' }]
        client_events = [{ at_s = 1, kind = 'outage', select = 'seats:0', absence_s = 10 }";
    let mut scenario = create_scenario(4, 20, faults_and_events);
    (scenario.room_classes[0].players, scenario.room_classes[0].tick_hz) = (1.0.into(), 20.0.into());
    let outcome = run_scenario(&scenario, &RunOptions::default(), |_, _| {}).unwrap();
    assert_eq!(outcome.report.violation_count, 0, "{}", outcome.report);
    assert!(get_metric(&outcome, "confirmed_frames") >= ROOM_COUNT as f64 * 19.5 * 20.0, "{}", outcome.report);
}

/// A room moves while its two players are offline. One returns after a second server has restarted with `disk`.
fn create_interrupted_move_scenario(disk: &str) -> Scenario {
    let faults_and_events = format!(
        "{{ at_s = 2, kind = 'power_loss', target = 'zone:2', expect = 'failover' }},
        {{ at_s = 8, kind = 'power_loss', target = 'zone:1', expect = 'pause', restart_after_s = 1, disk = '{disk}' }}]
        client_events = [{{ at_s = 1, kind = 'outage', select = 'seats:0', absence_s = 10 }},
        {{ at_s = 1, kind = 'outage', select = 'seats:1', absence_s = 100 }}"
    );
    let mut scenario = create_scenario(4, 20, &faults_and_events);
    (scenario.room_classes[0].players, scenario.room_classes[0].tick_hz) = (2.0.into(), 20.0.into());
    scenario
}

#[test]
fn a_move_without_players_is_complete_before_a_restart_or_a_wipe() {
    for disk in ["intact", "empty"] {
        let outcome = run_scenario(&create_interrupted_move_scenario(disk), &RunOptions::default(), |_, _| {}).unwrap();
        assert!(get_metric(&outcome, "confirmed_frames") >= ROOM_COUNT as f64 * 19.5 * 20.0, "rooms pause for {disk}");
    }
}

#[test]
fn a_returning_player_on_a_lossy_link_finds_its_room_running_after_a_move_and_a_restart() {
    let mut scenario = create_interrupted_move_scenario("intact");
    scenario.size.single_machine.rooms = 40;
    let profile = "base_rtt_ms = 20
        gilbert_elliott = { mean_good_ms = 1000, mean_bad_ms = 1000, loss_good = 0.1, loss_bad = 0.1 }";
    scenario.profiles.insert("probe".into(), toml::from_str(profile).unwrap());
    for seed in 0..48 {
        let is_any_paused_at = |duration_s| {
            let scenario = Scenario { seed, duration_s, ..scenario.clone() };
            let outcome = run_scenario(&scenario, &RunOptions::default(), |_, _| {}).unwrap();
            assert_eq!(outcome.report.violation_count, 0, "{}", outcome.report);
            outcome.servers.0.iter().any(|server| server.paused_room_count > 0)
        };
        // The gauge also counts a room during the 2 ms of a planned handover, so the same run is sampled again.
        assert!(!(is_any_paused_at(20.0) && is_any_paused_at(20.01)), "a room stays paused with seed {seed}");
    }
}

fn assert_rooms_survive_outage_and_wipe(departure_s: u32) {
    let faults_and_events = "{ at_s = 1, kind = 'partition', target = 'zone:2', expect = 'failover', duration_s = 6 },
        { at_s = 6.9, kind = 'power_loss', target = 'zone:0', expect = 'pause', restart_after_s = 1, disk = 'empty' }]
        client_events = [{ at_s = 0, kind = 'outage', select = 'seats:0', absence_s = 100 }";
    let mut scenario = create_scenario(4, 75, faults_and_events);
    (scenario.infrastructure.zones, scenario.room_classes[0].tick_hz) = (3, 10.0.into());
    scenario.client_events[0].at_s = departure_s.into();
    let outcome = run_scenario(&scenario, &RunOptions::default(), |_, _| {}).unwrap();
    // The wipe comes after 70 frames, and the pause may cost 50 of the 750.
    assert!(
        get_metric(&outcome, "confirmed_frames") > ROOM_COUNT as f64 * 700.0,
        "matches are lost: {}",
        outcome.report
    );
}

#[test]
fn a_room_with_an_absent_player_survives_a_wipe_after_a_short_zone_outage() {
    assert_rooms_survive_outage_and_wipe(1);
}

#[test]
fn a_room_whose_player_goes_during_a_short_zone_outage_survives_a_wipe() {
    assert_rooms_survive_outage_and_wipe(6);
}
