//! The expansion of `faults` into actions and a timeline.

use framelog_scenario::{
    DiskState, FaultDirection, FaultPlan, Noise, NoiseSource, RandomStream, Remote, RestartDisk, Scenario,
    ServerAction, SizeName,
};

const SECOND_US: u64 = 1_000_000;
const START: ServerAction = ServerAction::Start { disk: RestartDisk { state: DiskState::Intact, snapshot_id: 0 } };

/// Six servers and one spare in three zones, with 20 s of measured time and no warm-up.
fn create_scenario(faults: &str) -> Scenario {
    let text = format!(
        r#"
        schema_version = 1
        name = "faults"
        duration_s = 20
        size.single_machine = {{ servers = 6, spare_servers = 1, rooms = 1 }}
        infrastructure.zones = 3
        room_classes = [{{ name = "a", share = 1, players = 2, tick_hz = 60, input_bytes = 8, match_length_s = 5 }}]
        network_mix.probe = 1
        profiles.probe.base_rtt_ms = 20
        faults = [{faults}]
        "#
    );
    Scenario::parse(&text).unwrap()
}

fn create_plan(faults: &str) -> FaultPlan {
    let scenario = create_scenario(faults);
    FaultPlan::new(&scenario, &scenario.get_size(SizeName::SingleMachine))
}

/// Returns the time in milliseconds, the server and the action of everything that is due from `start_s` to `end_s`.
fn collect_actions(plan: &mut FaultPlan, start_s: u64, end_s: u64) -> Vec<(u64, usize, ServerAction)> {
    let (mut now_us, mut actions) = (start_s * SECOND_US, Vec::new());
    while let Some(deadline_us) = plan.get_next_deadline_us().filter(|time_us| *time_us <= end_s * SECOND_US) {
        now_us = now_us.max(deadline_us);
        while let Some(action) = plan.poll_action(now_us) {
            actions.push((now_us / 1000, action.server, action.action));
        }
    }
    actions
}

#[test]
fn the_busiest_server_and_then_its_successor_are_chosen_from_traffic() {
    let mut plan = create_plan(
        r#"{ at_s = 2, kind = "kill", target = "busiest", restart_after_s = 1 },
           { at_s = 4, kind = "pause", target = "successor", duration_s = 2 }"#,
    );
    plan.record_client_traffic(SECOND_US / 2, &[9000, 0, 0, 0, 0, 0, 0]);
    plan.record_client_traffic(2 * SECOND_US, &[9010, 80, 90, 10, 0, 0, 0]);
    assert_eq!(collect_actions(&mut plan, 0, 3), [(2000, 2, ServerAction::Kill), (3000, 2, START)]);
    plan.record_client_traffic(4 * SECOND_US, &[9020, 180, 5, 70, 0, 0, 0]);
    let pause = ServerAction::Pause { freeze_monotonic_clock: false };
    assert_eq!(collect_actions(&mut plan, 4, 30), [(4000, 3, pause), (6000, 3, ServerAction::Resume)]);
    let heal_times_us: Vec<_> = plan.get_occurrences().iter().map(|occurrence| occurrence.heal_us).collect();
    assert_eq!(heal_times_us, [Some(3 * SECOND_US), Some(6 * SECOND_US)]);
    assert_eq!(plan.get_isolations(2), [(2 * SECOND_US, 3 * SECOND_US)]);
    assert_eq!(plan.get_isolations(6), [(0, u64::MAX)]);
}

#[test]
fn a_snapshot_precedes_its_fault_and_a_dead_server_returns_when_the_measured_time_ends() {
    let mut plan =
        create_plan(r#"{ at_s = 5, kind = "power_loss", target = "random:1", disk = "snapshot", snapshot_age_s = 3 }"#);
    let actions = collect_actions(&mut plan, 0, 30);
    let (snapshots, server) = (&actions[..6], actions[6].1);
    assert!(
        snapshots
            .iter()
            .all(|(time_ms, _, action)| (*time_ms, action) == (2000, &ServerAction::SnapshotDisk { snapshot_id: 1 }))
    );
    let start = ServerAction::Start { disk: RestartDisk { state: DiskState::Snapshot, snapshot_id: 1 } };
    assert_eq!(actions[6..], [(5000, server, ServerAction::PowerOff), (20_000, server, start)]);
}

#[test]
fn a_rolling_restart_takes_one_zone_at_a_time_and_kills_after_the_grace_period() {
    let mut plan = create_plan(
        r#"{ at_s = 1, kind = "rolling_restart", target = "all", batch_fraction = 0.5, batch_interval_s = 5, grace_s = 3, restart_after_s = 1 }"#,
    );
    assert_eq!(
        collect_actions(&mut plan, 0, 1),
        [(1000, 0, ServerAction::Terminate), (1000, 3, ServerAction::Terminate)]
    );
    assert!(plan.handle_server_exit(2 * SECOND_US, 0));
    assert_eq!(collect_actions(&mut plan, 2, 5), [(3000, 0, START), (4000, 3, ServerAction::Kill), (5000, 3, START)]);
    collect_actions(&mut plan, 5, 30);
    let batches: Vec<_> =
        plan.get_occurrences().iter().map(|batch| (batch.start_us / SECOND_US, batch.targets.clone())).collect();
    assert_eq!(batches, [(1, vec![0, 3]), (6, vec![1, 4]), (11, vec![2, 5])]);
}

#[test]
fn a_partitioned_zone_stays_connected_inside_and_is_not_isolated() {
    let mut plan = create_plan(
        r#"{ at_s = 1, kind = "partition", target = "zone:1", direction = "outbound", duration_s = 1 },
           { at_s = 3, kind = "partition", target = "all", duration_s = 1 }"#,
    );
    let (_, 1, ServerAction::SetImpairments(impairments)) = &collect_actions(&mut plan, 0, 30)[0] else { panic!() };
    let is_delivered =
        |direction, remote| impairments.filter_packet(direction, remote, 100, &mut RandomStream::new(0)).is_some();
    assert!(!is_delivered(FaultDirection::Outbound, Remote::Server(0)));
    assert!(is_delivered(FaultDirection::Inbound, Remote::Server(0)));
    assert!(is_delivered(FaultDirection::Outbound, Remote::Server(4)));
    assert!(is_delivered(FaultDirection::Outbound, Remote::Client { key: 0 }));
    assert_eq!(plan.get_isolations(1), [(3 * SECOND_US, 4 * SECOND_US)]);
}

#[test]
fn a_partition_during_a_pause_starts_a_new_isolation_but_a_pause_during_a_partition_does_not() {
    let mut plan = create_plan(
        r#"{ at_s = 1, kind = "pause", target = "all", duration_s = 2 },
           { at_s = 2, kind = "partition", target = "all", duration_s = 4 },
           { at_s = 4, kind = "pause", target = "all", duration_s = 1 }"#,
    );
    collect_actions(&mut plan, 0, 30);
    assert_eq!(plan.get_isolations(1), [(SECOND_US, 2 * SECOND_US), (2 * SECOND_US, 6 * SECOND_US)]);
}

#[test]
fn an_exit_is_planned_only_while_a_disk_error_lasts() {
    let mut plan = create_plan(
        r#"{ at_s = 1, kind = "disk_error", errno = "EIO", target = "zone:0", duration_s = 5 },
           { at_s = 2, kind = "disk_error", errno = "ENOSPC", target = "zone:0", duration_s = 1 }"#,
    );
    collect_actions(&mut plan, 0, 4);
    assert!(plan.handle_server_exit(4 * SECOND_US, 0));
    assert!(collect_actions(&mut plan, 4, 7).contains(&(6000, 0, START)));
    assert!(!plan.handle_server_exit(7 * SECOND_US, 0));
    assert_eq!(collect_actions(&mut plan, 7, 30), [(8000, 0, START)]);
}

#[test]
fn noise_is_no_fault_and_yields_to_one() {
    let mut scenario = create_scenario(
        r#"{ at_s = 1, kind = "pause", target = "zone:0", duration_s = 10 },
           { at_s = 1, kind = "slow_disk", target = "zone:0", fsync_ms = 5000, duration_s = 10 }"#,
    );
    let source = NoiseSource { interval_s: 8.0.into(), duration_ms: 50.0.into() };
    scenario.noise = Noise { pause: Some(source.clone()), slow_sync: Some(source) };
    let mut plan = FaultPlan::new(&scenario, &scenario.get_size(SizeName::SingleMachine));
    let actions = collect_actions(&mut plan, 0, 9);
    let describe_actions = |expected_server| {
        let actions = actions.iter().filter(|(time_ms, server, _)| *time_ms >= 8000 && *server == expected_server);
        Vec::from_iter(actions.map(|(time_ms, _, action)| match action {
            ServerAction::SetImpairments(impairments) => {
                format!("{time_ms} sync {:?}", impairments.get_fsync_ms().map(|fsync_ms| fsync_ms.get_mean()))
            }
            ServerAction::Pause { .. } => format!("{time_ms} pause"),
            action => format!("{time_ms} {action:?}"),
        }))
    };
    assert_eq!(describe_actions(1), ["8000 pause", "8000 sync Some(50.0)", "8050 Resume", "8050 sync None"]);
    assert_eq!(describe_actions(0), ["8000 sync Some(5000.0)", "8050 sync Some(5000.0)"]);
    assert_eq!((plan.get_occurrences().len(), plan.get_noise_events().len()), (2, 12));
}
