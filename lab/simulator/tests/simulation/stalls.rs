//! P9 in the corners that the seeds reach: slow ticks, loss between servers and long round trips.

use framelog_scenario::{Distribution, Scenario};
use framelog_simulator::{RunOptions, run_scenario};

use crate::{assert_metric_at_most, create_scenario, get_metric, simulate_scenario};

#[test]
fn lost_appends_to_the_only_follower_are_repeated_within_the_stall_limit() {
    let mut scenario =
        create_scenario(3, 120, r#"{ at_s = 1, target = "zone:1", expect = "failover", kind = "power_loss" }"#);
    scenario.infrastructure.server_loss_probability = 0.03;
    let class = &mut scenario.room_classes[0];
    (class.tick_hz, class.input_bytes, class.input_changes_per_s) = (10.0.into(), 128.0.into(), 120.0.into());
    assert_metric_at_most(&simulate_scenario(&scenario), "stall_max_ms", 300.0);
}

#[test]
fn distant_spectators_get_frames_before_they_notice_the_loss_of_their_server() {
    for fields in [r#"kind = "power_loss""#, r#"kind = "remove_servers""#] {
        let mut scenario =
            create_scenario(4, 4, &format!(r#"{{ at_s = 2, target = "zone:1", expect = "failover", {fields} }}"#));
        (scenario.room_classes[0].spectators, scenario.size.single_machine.spectators_per_room) = (true, 8);
        scenario.profiles.get_mut("probe").unwrap().base_rtt_ms = 180.0.into();
        assert_metric_at_most(&simulate_scenario(&scenario), "spectator_stall_max_ms", 300.0);
    }
}

#[test]
fn distant_players_cut_off_from_the_leader_get_frames_in_answer_to_their_hedges() {
    let fault = r#"{ at_s = 2, target = "zone:1", expect = "failover", kind = "partition", peer = "clients", direction = "both", duration_s = 2 }"#;
    let mut scenario = create_scenario(3, 5, fault);
    scenario.room_classes[0].tick_hz = 20.0.into();
    scenario.profiles.get_mut("probe").unwrap().base_rtt_ms = 120.0.into();
    assert_metric_at_most(&simulate_scenario(&scenario), "stall_max_ms", 300.0);
}

#[test]
fn spectators_leave_a_follower_that_answers_but_gets_no_frames() {
    let fault =
        r#"{ at_s = 1, target = "zone:1", expect = "failover", kind = "slow_disk", fsync_ms = 5000, duration_s = 4 }"#;
    let mut scenario = create_scenario(3, 5, fault);
    let class = &mut scenario.room_classes[0];
    (class.spectators, class.input_bytes, class.input_changes_per_s) = (true, 128.0.into(), 120.0.into());
    scenario.size.single_machine.spectators_per_room = 8;
    assert_metric_at_most(&simulate_scenario(&scenario), "spectator_stall_max_ms", 300.0);
}

/// Returns three servers with 10 Hz rooms, whose players and spectators are 200 ms of round trip away.
fn create_distant_scenario(faults: &[&str]) -> Scenario {
    let tables = Vec::from_iter(faults.iter().map(|fields| format!("{{ expect = 'failover', {fields} }}")));
    let mut scenario = create_scenario(3, 5, &tables.join(", "));
    let class = &mut scenario.room_classes[0];
    (class.tick_hz, class.spectators, scenario.size.single_machine.spectators_per_room) = (10.0.into(), true, 2);
    scenario.profiles.get_mut("probe").unwrap().base_rtt_ms = 200.0.into();
    scenario
}

/// Makes each of `seat_count` seats change 128 bytes in every frame.
fn enlarge_frames(scenario: &mut Scenario, seat_count: f64) {
    let class = &mut scenario.room_classes[0];
    (class.players, class.input_bytes, class.input_changes_per_s) = (seat_count.into(), 128.0.into(), 480.0.into());
}

#[track_caller]
fn assert_stall_limit(scenario: &Scenario) {
    assert_metric_at_most(&simulate_scenario(scenario), "stall_max_ms", 300.0);
}

#[test]
fn the_largest_frames_do_not_wait_for_the_acknowledgement_of_a_replica_list() {
    let mut scenario =
        create_distant_scenario(&["at_s = 1, target = 'zone:1', kind = 'power_loss', restart_after_s = 0.3"]);
    enlarge_frames(&mut scenario, 8.0);
    assert_stall_limit(&scenario);
}

#[test]
fn large_frames_do_not_wait_for_the_validation_of_a_new_address() {
    let mut scenario = create_distant_scenario(&[]);
    enlarge_frames(&mut scenario, 4.0);
    scenario.profiles.get_mut("probe").unwrap().nat_rebinds_per_hour = 1200.0.into();
    assert_stall_limit(&scenario);
}

#[test]
fn second_paths_that_come_and_go_around_a_failover_meet_the_stall_limit() {
    for seed in 0..8 {
        let mut scenario =
            create_scenario(3, 5, "{ at_s = 2, target = 'zone:1', expect = 'failover', kind = 'power_loss' }");
        let event = format!(
            "at_s = {}\nkind = 'second_path'\nblackhole_probability = 0.5\n\
             added_delay_ms = {{ dist = 'uniform', min = -30, max = 30 }}\nduration_s = {{ dist = 'uniform', min = 0, max = 3 }}",
            0.5 + 0.25 * seed as f64
        );
        scenario.client_events.push(toml::from_str(&event).unwrap());
        scenario.profiles.get_mut("probe").unwrap().base_rtt_ms = Distribution::Uniform { min: 20.0, max: 200.0 };
        assert_stall_limit(&Scenario { seed, ..scenario });
    }
}

#[test]
fn frames_continue_through_a_failover_during_the_handshakes_with_a_new_member() {
    assert_stall_limit(&create_distant_scenario(&[
        "at_s = 0.5, target = 'zone:1', kind = 'power_loss', restart_after_s = 1",
        "at_s = 1.6, target = 'zone:2', kind = 'power_loss'",
    ]));
}

const CLIENT_PARTITION: &str = "at_s = 1, target = 'zone:1', kind = 'partition', peer = 'clients', duration_s = 4";

#[test]
fn a_replica_that_hears_none_of_its_clients_has_the_others_stream_to_them() {
    assert_stall_limit(&create_distant_scenario(&[CLIENT_PARTITION]));
}

#[test]
fn a_follower_whose_disk_hangs_has_the_others_stream_to_its_spectators() {
    let mut scenario =
        create_distant_scenario(&["at_s = 1, target = 'zone:1', kind = 'slow_disk', fsync_ms = 5000, duration_s = 4"]);
    enlarge_frames(&mut scenario, 3.0);
    assert_stall_limit(&scenario);
}

#[test]
fn the_leader_serves_spectators_that_reach_no_follower() {
    let mut scenario =
        create_distant_scenario(&[CLIENT_PARTITION, "at_s = 2.5, target = 'zone:2', kind = 'power_loss'"]);
    scenario.room_classes[0].tick_hz = 60.0.into();
    scenario.profiles.get_mut("probe").unwrap().base_rtt_ms = 60.0.into();
    assert_stall_limit(&scenario);
}

#[test]
fn a_follower_whose_disk_hangs_asks_for_a_takeover_before_its_window_is_half_full() {
    let mut scenario =
        create_distant_scenario(&["at_s = 1, target = 'zone:1', kind = 'slow_disk', fsync_ms = 5000, duration_s = 4"]);
    enlarge_frames(&mut scenario, 1.0);
    // Without the request, the stall is 170 ms.
    assert_metric_at_most(&simulate_scenario(&scenario), "spectator_stall_max_ms", 150.0);
}

/// The unit tests in `crates/room/src/delivery/takeover.rs` assert the exact time of the request.
#[test]
fn the_spectators_of_a_follower_whose_disk_hangs_stall_for_at_most_300_ms() {
    let mut scenario =
        create_distant_scenario(&["at_s = 1, target = 'zone:1', kind = 'slow_disk', fsync_ms = 5000, duration_s = 4"]);
    enlarge_frames(&mut scenario, 1.0);
    // The stall depends on the phase of each room. Without the request it exceeds 150 ms for all of these seeds.
    let measure_stall_ms =
        |seed| get_metric(&simulate_scenario(&Scenario { seed, ..scenario.clone() }), "spectator_stall_max_ms");
    let stalls_ms = Vec::from_iter((0..16).map(measure_stall_ms));
    assert!(stalls_ms.iter().filter(|stall_ms| **stall_ms <= 150.0).count() >= 3, "{stalls_ms:?}");
    assert!(stalls_ms.iter().all(|stall_ms| *stall_ms <= 300.0), "{stalls_ms:?}");
}

#[test]
fn a_takeover_streams_to_spectators_that_have_just_joined_from_a_snapshot() {
    for at_s in [2.0, 2.2, 2.4] {
        let fault = format!("{{ at_s = {at_s}, target = 'zone:1', expect = 'failover', kind = 'power_loss' }}");
        let mut scenario = create_scenario(4, 5, &fault);
        scenario.rooms.snapshot_bytes = Some(0);
        (scenario.room_classes[0].spectators, scenario.size.single_machine.spectators_per_room) = (true, 4);
        scenario.client_events.push(toml::from_str("at_s = 1\nkind = 'spectator_join'\nselect = 'rooms'").unwrap());
        scenario.profiles.get_mut("probe").unwrap().base_rtt_ms = 200.0.into();
        let outcome = simulate_scenario(&scenario);
        assert!(outcome.coverage.get_count("client.spectator_snapshots") > 0);
        assert_metric_at_most(&outcome, "spectator_stall_max_ms", 300.0);
    }
}

/// Makes every player of a dual-stack cluster switch to a nearby network once in `interval_s`.
#[track_caller]
fn assert_stall_limit_with_switches(mut scenario: Scenario, interval_s: f64) {
    scenario.profiles.insert("near".into(), toml::from_str("base_rtt_ms = 20").unwrap());
    let switch = format!("kind = 'network_switch'\nto_profile = 'near'\nfraction = 1\ninterval_s = {interval_s}");
    scenario.behaviors.push(toml::from_str(&switch).unwrap());
    let options = RunOptions { is_dual_stack: true, ..RunOptions::default() };
    let outcome = run_scenario(&scenario, &options, |_, _| {}).unwrap();
    assert_eq!(outcome.report.violation_count, 0, "{}", outcome.report);
    assert_metric_at_most(&outcome, "stall_max_ms", 300.0);
}

#[test]
fn a_distant_player_that_switches_to_another_address_family_gets_frames_within_the_stall_limit() {
    for tick_hz in [10.0, 60.0] {
        let mut scenario = create_distant_scenario(&[]);
        (scenario.room_classes[0].tick_hz, scenario.rooms.probe_fraction) = (tick_hz.into(), 0.0);
        assert_stall_limit_with_switches(scenario, 3.0);
    }
}

#[test]
#[should_panic(expected = "stall_max_ms exceeds 300")]
fn known_issue_a_failover_around_a_switch_to_another_address_family_meets_the_stall_limit() {
    for seed in 0..48 {
        let mut scenario =
            create_scenario(3, 2, "{ at_s = 0.5, target = 'zone:1', expect = 'failover', kind = 'power_loss' }");
        (scenario.seed, scenario.room_classes[0].tick_hz, scenario.rooms.probe_fraction) = (seed, 20.0.into(), 0.0);
        scenario.rooms.join_spread_s = Distribution::Uniform { min: 0.0, max: 2.0 };
        scenario.room_classes[0].start_at_warmup = false;
        assert_stall_limit_with_switches(scenario, 2.5);
    }
}

#[test]
fn a_replica_that_moves_back_to_a_former_member_causes_a_takeover() {
    let faults = "{ at_s = 0.5, target = 'zone:1', expect = 'failover', kind = 'partition', peer = 'other_servers', duration_s = 4 },
        { at_s = 6, target = 'zone:3', expect = 'failover', kind = 'remove_servers' }";
    let mut scenario = create_scenario(4, 8, faults);
    let class = &mut scenario.room_classes[0];
    (class.tick_hz, class.spectators, scenario.size.single_machine.spectators_per_room) = (10.0.into(), true, 8);
    scenario.profiles.get_mut("probe").unwrap().base_rtt_ms = Distribution::Uniform { min: 1.0, max: 200.0 };
    assert_metric_at_most(&simulate_scenario(&scenario), "spectator_stall_max_ms", 300.0);
}

#[track_caller]
fn assert_only_stall_limit(scenario: &Scenario) {
    let outcome = run_scenario(scenario, &RunOptions::default(), |_, _| {}).unwrap();
    assert_eq!(outcome.report.violation_count, 0, "{}", outcome.report);
    assert_metric_at_most(&outcome, "stall_max_ms", 300.0);
}

#[test]
#[should_panic(expected = "stall_max_ms exceeds 300")]
fn known_issue_distant_clients_of_a_server_that_cannot_send_to_them_meet_the_stall_limit() {
    let mut scenario = create_distant_scenario(&[&format!("{CLIENT_PARTITION}, direction = 'outbound'")]);
    scenario.profiles.get_mut("probe").unwrap().base_rtt_ms = 250.0.into();
    assert_only_stall_limit(&scenario);
}

#[test]
#[should_panic(expected = "stall_max_ms exceeds 300")]
fn known_issue_a_rebind_while_a_large_frame_waits_meets_the_stall_limit() {
    for rebind_ms in (2000..3000).step_by(50) {
        let mut scenario = create_distant_scenario(&[]);
        enlarge_frames(&mut scenario, 8.0);
        scenario.room_classes[0].tick_hz = 1.0.into();
        let outage = "at_s = 2\nkind = 'outage'\nselect = 'seats:0'\nabsence_s = 1";
        let rebind = format!("at_s = {}\nkind = 'nat_rebind'", f64::from(rebind_ms) / 1e3);
        scenario.client_events.extend([outage, &rebind].map(|event| toml::from_str(event).unwrap()));
        assert_only_stall_limit(&scenario);
    }
}

#[test]
#[should_panic(expected = "stall_max_ms exceeds 300")]
fn known_issue_players_whose_leader_can_send_them_only_small_datagrams_meet_the_stall_limit() {
    let fault = "{ at_s = 1, target = 'zone:1', expect = 'failover', kind = 'mtu_blackhole', mtu_bytes = 150, \
                 peer = 'clients', direction = 'outbound', duration_s = 3 }";
    let mut scenario = create_scenario(3, 4, fault);
    // Unchanged frames pass, so the leader is not silent.
    let class = &mut scenario.room_classes[0];
    (class.tick_hz, class.input_bytes, class.input_changes_per_s) = (14.0.into(), 128.0.into(), 3.0.into());
    (0..4).for_each(|seed| assert_only_stall_limit(&Scenario { seed, ..scenario.clone() }));
}

#[test]
#[should_panic(expected = "stall_max_ms exceeds 300")]
fn known_issue_a_rebind_while_a_large_command_waits_meets_the_stall_limit() {
    let mut scenario = create_distant_scenario(&[]);
    (scenario.room_classes[0].tick_hz, scenario.rooms.commands_per_s) = (60.0.into(), 12.0);
    scenario.profiles.get_mut("probe").unwrap().nat_rebinds_per_hour = 1200.0.into();
    (0..32).for_each(|seed| assert_only_stall_limit(&Scenario { seed, ..scenario.clone() }));
}

#[test]
fn a_size_limit_between_servers_after_a_wait_for_a_player_meets_the_stall_limit() {
    // Single frames fit. The frames that follow the wait are sent together, and do not.
    let fault = "{ at_s = 1, target = 'zone:1', expect = 'failover', kind = 'mtu_blackhole', mtu_bytes = 300 }";
    let mut scenario = create_scenario(3, 3, fault);
    (scenario.room_classes[0].input_changes_per_s, scenario.infrastructure.inter_zone_rtt_ms) =
        (120.0.into(), 8.0.into());
    // Only a link that has had a spike gets a long wait.
    for (at_s, absence_s) in [(0.5, 0.05), (1.3, 0.2)] {
        let outage = format!("at_s = {at_s}\nkind = 'outage'\nselect = 'seats:0'\nabsence_s = {absence_s}");
        scenario.client_events.push(toml::from_str(&outage).unwrap());
    }
    (0..64).for_each(|seed| assert_only_stall_limit(&Scenario { seed, ..scenario.clone() }));
}

#[test]
#[should_panic(expected = "stall_max_ms exceeds 300")]
fn known_issue_distant_players_whose_relay_is_removed_meet_the_stall_limit() {
    let faults = "{ at_s = 1, target = 'zone:1', expect = 'failover', kind = 'partition', peer = 'clients:0.3' },
        { at_s = 2.5, target = 'zone:2', expect = 'failover', kind = 'remove_servers' }";
    let mut scenario = create_scenario(5, 6, faults);
    scenario.room_classes[0].tick_hz = 20.0.into();
    scenario.profiles.get_mut("probe").unwrap().base_rtt_ms = 200.0.into();
    (0..32).for_each(|seed| assert_only_stall_limit(&Scenario { seed, ..scenario.clone() }));
}

/// Servers 0 and 2 reach each other, and the players reach server 0, all in both directions.
#[test]
#[should_panic(expected = "stall_max_ms exceeds 300")]
fn known_issue_players_behind_three_one_way_partitions_meet_the_stall_limit() {
    let faults = [(1, "clients"), (2, "clients"), (1, "zone:0")].map(|(zone, peer)| {
        format!(
            "{{ at_s = 1, target = 'zone:{zone}', expect = 'failover', kind = 'partition', peer = '{peer}', \
             direction = 'outbound' }}"
        )
    });
    let mut scenario = create_scenario(3, 5, &faults.join(", "));
    let class = &mut scenario.room_classes[0];
    (class.tick_hz, class.players) = (30.0.into(), 2.0.into());
    assert_only_stall_limit(&scenario);
}
