//! P9 while the links of one server fail again and again, or in one direction.

use framelog_scenario::Scenario;
use framelog_simulator::{RunOptions, RunOutcome, run_scenario};

use crate::{ROOM_COUNT, assert_metric_at_most, create_scenario};

/// Cuts server 1 off 30 times, for `down_share` of every `period_ms`.
fn create_flapping_scenario(period_ms: u32, down_share: f64) -> Scenario {
    let interval_s = f64::from(period_ms) / 1e3;
    let fault = format!(
        "{{ at_s = 0.5, kind = 'partition', target = 'zone:1', peer = 'other_servers', expect = 'failover', \
         duration_s = {}, repeat_count = 30, repeat_interval_s = {interval_s} }}",
        interval_s * down_share
    );
    let mut scenario = create_scenario(3, 3, &fault);
    let class = &mut scenario.room_classes[0];
    (class.input_bytes, class.input_changes_per_s) = (128.0.into(), 120.0.into());
    scenario
}

#[track_caller]
fn assert_stall_at_most(scenario: &Scenario, limit_ms: f64) {
    assert_metric_at_most(
        &run_scenario(scenario, &RunOptions::default(), |_, _| {}).unwrap(),
        "stall_max_ms",
        limit_ms,
    );
}

#[test]
fn links_that_flap_at_the_rate_of_retransmissions_meet_the_stall_limit() {
    for period_ms in [41, 43, 45] {
        assert_stall_at_most(&create_flapping_scenario(period_ms, 0.7), 300.0);
    }
}

#[test]
#[should_panic(expected = "stall_max_ms exceeds 300")]
fn known_issue_links_that_flap_at_the_tick_rate_meet_the_stall_limit() {
    // Each append repeats the small frames before it, and postpones the timeout of the probes by more than a tick.
    let mut scenario = create_flapping_scenario(50, 0.5);
    let class = &mut scenario.room_classes[0];
    (class.tick_hz, class.input_bytes, class.input_changes_per_s) = (20.0.into(), 8.0.into(), 10.0.into());
    scenario.infrastructure.fsync_ms = Some(8.0.into());
    (0..16).for_each(|seed| assert_stall_at_most(&Scenario { seed, ..scenario.clone() }, 300.0));
}

#[test]
fn a_leader_that_is_barely_reachable_meets_the_stall_limit() {
    for period_ms in 40..46 {
        assert_stall_at_most(&create_flapping_scenario(period_ms, 0.9), 300.0);
    }
}

#[test]
fn a_leader_that_only_cannot_receive_is_replaced_as_soon_as_a_dead_one() {
    // The pauses raise the suspicion timeouts. The cut comes late in the wait for a player, which is sized so that a
    // failover ends 270 ms after the latest frame.
    for at_s in [4.12, 4.14] {
        let faults_and_events = format!(
            "{{ at_s = 1, kind = 'pause', target = 'all', expect = 'pause', duration_s = 0.1, repeat_count = 2, \
             repeat_interval_s = 1 }}, \
             {{ at_s = {at_s}, kind = 'partition', target = 'zone:1', peer = 'other_servers', direction = 'inbound', \
             expect = 'failover', duration_s = 1 }}]\n\
             client_events = [{{ at_s = 4, kind = 'outage', select = 'seats:0', absence_s = 1 }}"
        );
        assert_stall_at_most(&create_scenario(3, 6, &faults_and_events), 270.0);
    }
}

#[test]
fn a_leader_with_a_slow_disk_and_one_lost_link_meets_the_stall_limit() {
    let faults = ["kind = 'slow_disk', fsync_ms = 800", "kind = 'partition', peer = 'zone:2'"]
        .map(|fields| format!("{{ at_s = 1, target = 'zone:1', expect = 'failover', duration_s = 2, {fields} }}"));
    assert_stall_at_most(&create_scenario(3, 4, &faults.join(", ")), 300.0);
}

/// Applies each of `faults` from 1 s on, to rooms with large frames.
fn create_degraded_scenario(seed: u64, faults: &[&str]) -> Scenario {
    let tables = faults.iter().map(|fields| format!("{{ at_s = 1, expect = 'failover', duration_s = 3, {fields} }}"));
    let mut scenario = create_scenario(3, 4, &Vec::from_iter(tables).join(", "));
    let class = &mut scenario.room_classes[0];
    (class.input_bytes, class.input_changes_per_s, scenario.seed) = (128.0.into(), 120.0.into(), seed);
    scenario
}

#[test]
fn a_leader_with_heavy_loss_or_jitter_is_replaced_once_and_within_the_stall_limit() {
    for fields in [
        "kind = 'packet_loss', loss_probability = 0.7",
        "kind = 'packet_loss', loss_probability = 0.7, peer = 'zone:2'",
        "kind = 'packet_loss', loss_probability = 0.9, direction = 'inbound'",
        "kind = 'packet_loss', loss_probability = 0.9, direction = 'outbound'",
        "kind = 'delay_packets', delay_ms = { dist = 'uniform', min = 0, max = 200 }",
        "kind = 'cpu_throttle', quota_ms = 0.1, period_ms = 40",
    ] {
        for seed in 0..4 {
            let scenario = create_degraded_scenario(seed, &[&format!("target = 'zone:1', {fields}")]);
            let outcome = run_scenario(&scenario, &RunOptions::default(), |_, _| {}).unwrap();
            assert_metric_at_most(&outcome, "stall_max_ms", 300.0);
            let count = outcome.coverage.get_count("room.takeovers");
            assert!(count <= ROOM_COUNT as u64, "{count} takeovers with {fields} and seed {seed}");
        }
    }
}

#[test]
#[should_panic(expected = "stall_max_ms exceeds 300")]
fn known_issue_heavy_loss_between_the_last_two_replicas_meets_the_stall_limit() {
    let faults =
        ["target = 'zone:2', kind = 'partition'", "target = 'zone:1', kind = 'packet_loss', loss_probability = 0.5"];
    (0..4).for_each(|seed| assert_stall_at_most(&create_degraded_scenario(seed, &faults), 300.0));
}

/// Returns the outcome of a run of `duration_s`, in which rooms prefer a server whose links lose 40% and 5% from 1 s on.
fn run_beside_lossy_server(seed: u64, duration_s: u32) -> RunOutcome {
    let faults = [(2, 0.4), (0, 0.05)].map(|(zone, loss_probability)| {
        format!(
            "{{ at_s = 1, target = 'zone:1', peer = 'zone:{zone}', expect = 'failover', kind = 'packet_loss', \
             loss_probability = {loss_probability} }}"
        )
    });
    let mut scenario = create_scenario(3, duration_s, &faults.join(", "));
    scenario.rooms.leader_preference_probability = 1.0;
    scenario.infrastructure.inter_zone_rtt_ms = 30.0.into();
    run_scenario(&Scenario { seed, ..scenario }, &RunOptions::default(), |_, _| {}).unwrap()
}

#[test]
fn a_preference_does_not_keep_returning_rooms_to_a_bypassed_leader() {
    for seed in 0..4 {
        let [early_count, count] = [4, 12].map(|duration_s| {
            let outcome = run_beside_lossy_server(seed, duration_s);
            assert_metric_at_most(&outcome, "stall_max_ms", 300.0);
            outcome.coverage.get_count("room.takeovers")
        });
        assert!(count <= early_count + 1, "{early_count} takeovers after 4 s and {count} after 12 s, with seed {seed}");
        assert!(count <= 3 * ROOM_COUNT as u64, "{count} takeovers with seed {seed}");
    }
}

#[test]
#[should_panic(expected = "takeovers with seed")]
fn known_issue_heavy_loss_on_one_link_changes_each_leader_at_most_once() {
    for seed in 0..256 {
        let count = run_beside_lossy_server(seed, 4).coverage.get_count("room.takeovers");
        assert!(count <= ROOM_COUNT as u64, "{count} takeovers with seed {seed}");
    }
}
