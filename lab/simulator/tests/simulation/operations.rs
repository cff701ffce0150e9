//! Planned changes of the cluster end no match and cause no noticeable stall.

use framelog_simulator::{RunOptions, run_scenario};

use crate::{ROOM_COUNT, assert_metric_at_most, create_scenario, get_metric, simulate_faults, simulate_scenario};

#[test]
fn a_rolling_restart_with_empty_disks_ends_no_match() {
    for server_count in [3, 5] {
        let faults = r#"{ at_s = 1, kind = "rolling_restart", target = "all", expect = "failover", batch_interval_s = 3, grace_s = 2, restart_after_s = 0.2, disk = "empty" }"#;
        let outcome = simulate_faults(server_count, 3 * server_count as u32 + 1, faults);
        assert_eq!(outcome.report.faults.len(), server_count);
        assert_eq!(get_metric(&outcome, "completed_matches"), ROOM_COUNT as f64);
        assert_metric_at_most(&outcome, "failover_stall_max_ms", 50.0);
    }
}

#[test]
fn a_drain_delays_frames_by_at_most_a_tick() {
    // With slow links and disks the election takes longer than a tick.
    // At 6,000 changes a second no frame is deferred. At 10, a deferred frame adds its tick.
    let cases =
        [(20.0, 1.0, 6000.0, 27.0), (100.0, 1.0, 6000.0, 36.0), (20.0, 5.0, 6000.0, 32.0), (20.0, 1.0, 10.0, 43.7)];
    for (round_trip_ms, server_delay_ms, changes_per_s, max_stall_ms) in cases {
        let faults = r#"{ at_s = 1, kind = "rolling_restart", target = "all", expect = "failover", batch_interval_s = 3, grace_s = 2.5, restart_after_s = 0.2, disk = "empty" }"#;
        let mut scenario = create_scenario(5, 16, faults);
        scenario.room_classes[0].input_changes_per_s = changes_per_s.into();
        scenario.profiles.get_mut("probe").unwrap().base_rtt_ms = round_trip_ms.into();
        scenario.infrastructure.inter_zone_rtt_ms = server_delay_ms.into();
        scenario.infrastructure.fsync_ms = Some(server_delay_ms.into());
        let outcome = simulate_scenario(&scenario);
        assert_metric_at_most(&outcome, "failover_stall_max_ms", max_stall_ms);
        assert_metric_at_most(&outcome, "failover_missed_count", 0.0);
    }
}

#[test]
fn an_added_server_takes_the_replicas_of_a_removed_one() {
    let faults = r#"
        { at_s = 0.5, kind = "add_servers", target = "spares" },
        { at_s = 1, kind = "auxiliary_outage", target = "auxiliary", duration_s = 1 },
        { at_s = 3, kind = "remove_servers", target = "zone:0", expect = "failover", grace_s = 5 }"#;
    let outcome = simulate_faults(3, 6, faults);
    assert_eq!(outcome.servers.0[3].replica_count, ROOM_COUNT);
    assert_eq!(outcome.servers.0[0].replica_count, 0);
    assert_metric_at_most(&outcome, "failover_stall_max_ms", 50.0);
}

#[test]
fn two_distant_replicas_that_drain_together_wait_for_their_new_leader() {
    for offset_ms in [0, 25, 50, 75] {
        let faults = [0, 1, 2, 3].map(|zone| {
            let at_s = 4.0 + f64::from(offset_ms + 10 * zone) / 1e3;
            format!(r#"{{ at_s = {at_s}, kind = "remove_servers", target = "zone:{zone}", expect = "degraded" }}"#)
        });
        let mut scenario = create_scenario(8, 14, &faults.join(","));
        scenario.size.single_machine.cores_per_server = Some(3);
        scenario.infrastructure.inter_zone_rtt_ms = 250.0.into();
        assert_eq!(get_metric(&simulate_scenario(&scenario), "completed_matches"), ROOM_COUNT as f64);
    }
}

#[test]
fn an_ended_room_is_under_replicated_only_while_a_player_lacks_its_last_frames() {
    let count_under_replicated_rooms = |faults: &str| {
        let crash = r#"{ at_s = 3, kind = "power_loss", target = "zone:0", expect = "failover" }"#;
        let mut scenario = create_scenario(3, 4, &format!("{faults} {crash}"));
        // The wait for an absent player ends before the crash. A new leader would start it again.
        scenario.room_classes[0].match_length_s = 3.05.into();
        let servers = run_scenario(&scenario, &RunOptions::default(), |_, _| {}).unwrap().servers.0;
        assert!(servers.iter().all(|server| server.replica_count == 0), "every match has ended");
        servers.iter().map(|server| server.under_replicated_room_count).sum::<usize>()
    };
    assert_eq!(count_under_replicated_rooms(""), 0);
    let outage = r#"{ at_s = 1, kind = "partition", target = "all", peer = "clients:0.25", duration_s = 5, expect = "degraded" },"#;
    assert!(count_under_replicated_rooms(outage) > 0);
}
