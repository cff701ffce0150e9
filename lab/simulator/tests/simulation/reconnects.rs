//! The reconnect window holds at both of its limits while servers are paused, throttled or restarted.

use framelog_scenario::Scenario;
use framelog_simulator::{RunOptions, run_scenario};

use crate::{create_scenario, simulate_scenario};

/// Takes `fraction` of the players offline at 2 s, for between `min_s` and `max_s`.
fn add_outage(scenario: &mut Scenario, fraction: f64, (min_s, max_s): (f64, f64)) {
    let text = format!(
        r#"at_s = 2
        kind = "outage"
        select = "players"
        fraction = {fraction}
        absence_s = {{ dist = "uniform", min = {min_s}, max = {max_s} }}"#
    );
    scenario.client_events.push(toml::from_str(&text).unwrap());
}

#[test]
fn a_return_in_time_is_accepted_under_any_fault() {
    for fields in [
        r#"at_s = 20.5, kind = "pause", target = "busiest", expect = "failover", duration_s = 2"#,
        r#"at_s = 19, kind = "cpu_throttle", target = "all", expect = "degraded", quota_ms = 0.6, period_ms = 100, duration_s = 5"#,
        r#"at_s = 10, kind = "power_loss", target = "all", expect = "pause", restart_after_s = 0.1, disk = "intact""#,
    ] {
        let mut scenario = create_scenario(3, 27, &format!("{{ {fields} }}"));
        scenario.profiles.get_mut("probe").unwrap().base_rtt_ms = 300.0.into();
        add_outage(&mut scenario, 0.6, (19.0, 20.0));
        if fields.contains("power_loss") {
            // The recovery waits for the absent players, who return 11.4 s later.
            scenario.pass.gate.insert("resume_max_ms".into(), 14_000.0);
            scenario.duration_s += 12.0;
        }
        simulate_scenario(&scenario);
    }
}

#[test]
fn datagrams_that_a_paused_server_reads_late_do_not_extend_the_window() {
    let fault = r#"{ at_s = 1.9, kind = "pause", target = "busiest", expect = "failover", duration_s = 2.5 }"#;
    let mut scenario = create_scenario(3, 27, fault);
    add_outage(&mut scenario, 0.6, (21.5, 22.0));
    simulate_scenario(&scenario);
}

/// Stops all servers for 93% of 6 s, and takes the selected players offline for at least `min_absence_s`.
fn check_expiry_after_repeated_stalls(select: &str, min_absence_s: f64) {
    for at_s in [1.0, 1.04, 1.19, 1.47] {
        let fault = format!(
            r#"{{ at_s = {at_s}, kind = "pause", target = "all", expect = "none", duration_s = 0.28, repeat_count = 20, repeat_interval_s = 0.3 }}"#
        );
        let mut scenario = create_scenario(3, min_absence_s as u32 + 7, &fault);
        // `expect = "pause"` would excuse a longer reconnect window.
        scenario.pass.gate.insert("stall_max_ms".into(), 1200.0);
        let event = format!(
            "at_s = 2\nkind = 'outage'\nselect = '{select}'\nfraction = 1
            absence_s = {{ dist = 'uniform', min = {min_absence_s}, max = {} }}",
            min_absence_s + 0.5
        );
        scenario.client_events.push(toml::from_str(&event).unwrap());
        let outcome = simulate_scenario(&scenario);
        assert!(outcome.coverage.get_count("room.expired_seats") >= 5, "{:?}", outcome.coverage);
    }
}

#[test]
fn repeated_stalls_of_all_servers_do_not_extend_the_window_of_one_player() {
    check_expiry_after_repeated_stalls("seats:0", 22.0);
}

#[test]
fn repeated_stalls_of_all_servers_extend_the_windows_of_an_empty_room_by_less_than_their_length() {
    check_expiry_after_repeated_stalls("players", 26.0);
}

/// A frame that is 400 ms overdue and lacks all inputs counts as a pause: see journal/seats/reconnect-window.md.
#[test]
#[should_panic(expected = "got its seat back")]
fn known_issue_repeated_stalls_of_all_servers_do_not_extend_the_window() {
    let fault = r#"{ at_s = 1, kind = "pause", target = "all", expect = "none", duration_s = 0.28, repeat_count = 20, repeat_interval_s = 0.3 }"#;
    let mut scenario = create_scenario(3, 29, fault);
    // All servers are stopped for 93% of 6 s, and `expect = "pause"` would excuse a longer reconnect window.
    scenario.pass.gate.insert("stall_max_ms".into(), 1200.0);
    add_outage(&mut scenario, 0.4, (22.0, 22.5));
    let outcome = simulate_scenario(&scenario);
    assert!(outcome.coverage.get_count("room.expired_seats") >= 5, "{:?}", outcome.coverage);
}

#[test]
fn frames_that_were_confirmed_while_all_players_were_away_need_no_input() {
    let fault = r#"{ at_s = 19, kind = "pause", target = "all", expect = "pause", duration_s = 13 }"#;
    let mut scenario = create_scenario(3, 35, fault);
    scenario.room_classes[0].match_length_s = 18.0.into();
    add_outage(&mut scenario, 1.0, (18.0, 18.1));
    simulate_scenario(&scenario);
}

#[test]
fn a_player_who_reaches_only_former_members_keeps_its_seat() {
    let faults = [0, 1, 2].map(|zone| {
        let (at_s, restart_after_s) = (3 + 5 * zone, 15 - 5 * zone);
        format!("{{ at_s = {at_s}, kind = 'kill', target = 'zone:{zone}', expect = 'failover', restart_after_s = {restart_after_s} }}")
    });
    let scale_out = "{ at_s = 1, kind = 'add_servers', target = 'spares', expect = 'none' }";
    let mut scenario = create_scenario(3, 42, &format!("{scale_out}, {}", faults.join(",")));
    (scenario.size.single_machine.spare_servers, scenario.infrastructure.zones) = (3, 6);
    let event = "at_s = 2\nkind = 'downlink_outage'\nselect = 'seats:0'\nfraction = 1\nabsence_s = 38";
    scenario.client_events.push(toml::from_str(event).unwrap());
    assert_eq!(simulate_scenario(&scenario).coverage.get_count("room.expired_seats"), 0);
}

#[test]
fn the_first_hellos_of_a_relaunched_app_restart_the_window_on_any_address_family() {
    let mut scenario = create_scenario(3, 60, "");
    (scenario.room_classes[0].tick_hz, scenario.rooms.probe_fraction) = (10.0.into(), 0.0);
    // If `interval_s` is less than `absence_s`, the app sends only its first hellos between two restarts.
    let restart = "kind = 'app_restart'\nfraction = 1\nabsence_s = 12\nack_rewind_frames = 0
        interval_s = { dist = 'uniform', min = 1, max = 24 }";
    scenario.behaviors.push(toml::from_str(restart).unwrap());
    for is_dual_stack in [false, true] {
        let options = RunOptions { is_dual_stack, ..RunOptions::default() };
        let outcome = run_scenario(&scenario, &options, |_, _| {}).unwrap();
        assert_eq!(outcome.report.violation_count, 0, "is_dual_stack = {is_dual_stack}: {}", outcome.report);
        // Only a dual-stack run has IPv6-only clients.
        assert_eq!(outcome.coverage.get_count("room.expired_seats"), 0, "is_dual_stack = {is_dual_stack}");
    }
}

#[test]
fn a_server_whose_clock_stops_does_not_extend_the_window() {
    let fields = "kind = 'pause', duration_s = 2.5, expect = 'pause', freeze_monotonic_clock = true";
    let each_zone = [0, 1, 2].map(|zone| format!("{{ at_s = {}, target = 'zone:{zone}', {fields} }}", 7 + 4 * zone));
    for faults in [format!("{{ at_s = 5.2, target = 'busiest', {fields} }}"), each_zone.join(",")] {
        for tick_hz in [2.0, 10.0] {
            let mut scenario = create_scenario(3, 35, &faults);
            (scenario.room_classes[0].tick_hz, scenario.rooms.probe_fraction) = (f64::into(tick_hz), 0.0);
            let event = "at_s = 5\nkind = 'outage'\nselect = 'seats:0'
                absence_s = { dist = 'uniform', min = 21.1, max = 22 }";
            scenario.client_events.push(toml::from_str(event).unwrap());
            simulate_scenario(&scenario);
        }
    }
}

/// For 2 s, clients reach only a paused server. `offset_s` into that time, one player of each room drops for `absence_s`.
/// Returns whether a seat is refused.
fn has_refusal_after_packets_to_a_paused_server(offset_s: f64, absence_s: f64) -> bool {
    let kinds = ["kind = 'pause'", "kind = 'partition', peer = 'clients'", "kind = 'partition', peer = 'clients'"];
    let faults = Vec::from_iter((0..).zip(kinds).map(|(zone, kind)| {
        format!("{{ at_s = 2, target = 'zone:{zone}', expect = 'pause', duration_s = 2, {kind} }}")
    }));
    let mut scenario = create_scenario(3, 26, &faults.join(","));
    scenario.rooms.probe_fraction = 0.0;
    let event = format!("at_s = {}\nkind = 'outage'\nselect = 'seats:0'\nabsence_s = {absence_s}", 2.0 + offset_s);
    scenario.client_events.push(toml::from_str(&event).unwrap());
    simulate_scenario(&scenario).report.metrics.get("refusal_p99_ms").is_some()
}

#[test]
fn packets_that_reach_only_a_paused_server_restart_the_window() {
    for offset_s in [0.1, 0.7, 1.0, 1.8] {
        assert!(!has_refusal_after_packets_to_a_paused_server(offset_s, 19.3), "refused at offset {offset_s} s");
        assert!(has_refusal_after_packets_to_a_paused_server(offset_s, 21.05), "seated at offset {offset_s} s");
    }
}

#[test]
#[ignore = "simulates 1,500 rooms, which takes about three minutes"]
fn the_reconnect_storm_scenarios_pass() {
    let texts = [
        include_str!("../../../../scenarios/reconnect-storm.toml"),
        include_str!("../../../../scenarios/reconnect-storm-with-failover.toml"),
    ];
    std::thread::scope(|scope| {
        for text in texts {
            scope.spawn(|| {
                let outcome = run_scenario(&Scenario::parse(text).unwrap(), &RunOptions::default(), |_, _| {}).unwrap();
                assert!(outcome.report.passed, "{}", outcome.report);
            });
        }
    });
}

#[test]
fn a_recovery_at_1_hz_does_not_extend_the_reconnect_window() {
    let text = r#"
        schema_version = 1
        name = "slow-recovery"
        seed = 731
        warmup_s = 2
        duration_s = 44
        size.single_machine = { servers = 3, rooms = 6 }
        infrastructure = { zones = 3, inter_zone_rtt_ms = 1, fsync_ms = 1 }
        rooms = { probe_fraction = 0, load_curve = [[0, 1], [0.001, 0]] }
        room_classes = [{ name = "b", share = 1, players = 3, tick_hz = 1, input_bytes = 8, input_changes_per_s = 1, match_length_s = 46, start_at_warmup = true }]
        network_mix.probe = 1
        profiles.probe.base_rtt_ms = 40
        faults = [{ at_s = 13.5, target = "random:2", expect = "pause", kind = "kill", restart_after_s = 0.31 }]
        client_events = [{ at_s = 5.17, kind = "outage", select = "seats:0", absence_s = { dist = "uniform", min = 21.1, max = 26 } }]
        "#;
    let full_restart_text =
        text.replace("random:2", "random:3").replace("13.5", "17.87").replace("max = 26", "max = 21.4");
    for text in [text, &full_restart_text] {
        let report = run_scenario(&Scenario::parse(text).unwrap(), &RunOptions::default(), |_, _| {}).unwrap().report;
        assert_eq!(report.violation_count, 0, "{report}");
    }
}

#[test]
fn a_recovery_between_distant_zones_waits_for_no_absent_player() {
    let fault = r#"{ at_s = 3, kind = "power_loss", target = "all", expect = "pause", restart_after_s = 0.1 }"#;
    let mut scenario = create_scenario(3, 8, fault);
    // At a low tick rate the logs are equal, so each node could coordinate.
    (scenario.infrastructure.inter_zone_rtt_ms, scenario.room_classes[0].tick_hz) = (240.0.into(), 2.0.into());
    scenario.duration_s += 30.0;
    scenario.pass.gate.extend([("resume_max_ms".into(), 4000.0), ("stall_max_ms".into(), 1000.0)]);
    add_outage(&mut scenario, 0.4, (30.0, 30.1));
    assert!(simulate_scenario(&scenario).report.metrics.get("resume_max_ms").is_some());
}
