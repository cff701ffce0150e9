//! Deploy steps whose next action depends on a server's readiness or exit, which a scenario file cannot express.

mod absences;
mod clock_jumps;
mod degraded_recoveries;
mod former_members;
mod lobbies;
mod lost_rooms;
mod prefix_failures;
mod readiness;
mod redirects;
mod relays;
mod rival_coordinators;
mod stopped_group;
mod storage;
mod stuck_drains;
mod zones;

use std::sync::Arc;

use framelog_cluster::ApiRequest;
use framelog_node::NodeMetrics;
use framelog_scenario::{DiskState, RestartDisk, Scenario, ServerAction};

use crate::server::{Server, ServerSettings};
use crate::simulation::Simulation;

const SECOND_US: u64 = 1_000_000;
const SMALL_ROOM: &str = "players = 1, tick_hz = 10, input_bytes = 1, input_changes_per_s = 1";

/// Boots a cluster in three zones, with one spare server. `room_class` has the fields of a TOML table.
fn start_cluster(server_count: usize, room_count: usize, room_class: &str) -> Simulation {
    start_edited_cluster(server_count, room_count, room_class, |_| {})
}

/// Like [`start_cluster`], and passes the scenario to `edit` first.
fn start_edited_cluster(
    server_count: usize,
    room_count: usize,
    room_class: &str,
    edit: impl FnOnce(&mut Scenario),
) -> Simulation {
    start_configured_cluster(server_count, room_count, room_class, |scenario, _| edit(scenario))
}

/// Like [`start_cluster`], with servers that keep results for `retention_s`.
fn start_cluster_with_retention(
    server_count: usize,
    room_count: usize,
    room_class: &str,
    retention_s: u32,
) -> Simulation {
    start_configured_cluster(server_count, room_count, room_class, |_, settings| {
        settings.replay_retention_s = retention_s
    })
}

fn start_configured_cluster(
    server_count: usize,
    room_count: usize,
    room_class: &str,
    edit: impl FnOnce(&mut Scenario, &mut ServerSettings),
) -> Simulation {
    let text = format!(
        r#"
        schema_version = 1
        name = "deploy"
        seed = 1
        warmup_s = 2
        duration_s = 100
        size.single_machine = {{ servers = {server_count}, spare_servers = 1, rooms = {room_count} }}
        infrastructure = {{ zones = 3, inter_zone_rtt_ms = 10, fsync_ms = 1 }}
        rooms = {{ probe_fraction = 1 }}
        room_classes = [{{ name = "brawl", share = 1, {room_class} }}]
        network_mix.probe = 1
        profiles.probe.base_rtt_ms = 20
        "#
    );
    let (mut scenario, mut settings) = (Scenario::parse(&text).unwrap(), ServerSettings::new(server_count));
    edit(&mut scenario, &mut settings);
    let (size, scenario) = (scenario.size.single_machine, Arc::new(scenario));
    let thread_counts = vec![size.cores_per_server.unwrap_or(1); server_count + 1];
    let mut simulation = Simulation::new(scenario, size, &thread_counts, settings, None).unwrap();
    simulation.boot_cluster(SECOND_US);
    simulation
}

impl Simulation {
    /// Returns whether `is_done` held within `timeout_s`.
    fn poll_until(&mut self, timeout_s: u64, is_done: impl Fn(&mut Self) -> bool) -> bool {
        let end_us = self.now_us + timeout_s * SECOND_US;
        while self.now_us < end_us && !is_done(self) {
            self.run_until(self.now_us + 5000);
            assert_eq!(self.get_violation(), None);
        }
        is_done(self)
    }

    fn run_for_s(&mut self, duration_s: u64) {
        self.poll_until(duration_s, |_| false);
    }

    /// Pauses the first `server_count` servers until one has the population's creation request, and passes it to `edit`.
    fn edit_creation_request(&mut self, server_count: usize, edit: impl Fn(&mut ApiRequest)) {
        let pause = ServerAction::Pause { freeze_monotonic_clock: true };
        (0..server_count).for_each(|server| self.execute_action(server, pause.clone()));
        let has_request = |server: &Server| server.threads.iter().any(|thread| !thread.io.api_requests.is_empty());
        assert!(self.poll_until(3, |simulation| simulation.servers.iter().any(has_request)));
        let threads = self.servers.iter_mut().flat_map(|server| &mut server.threads);
        threads.flat_map(|thread| &mut thread.io.api_requests).for_each(|(_, request)| edit(request));
        (0..server_count).for_each(|server| self.execute_action(server, ServerAction::Resume));
    }

    fn start_server(&mut self, server: usize, state: DiskState) {
        self.execute_action(server, ServerAction::Start { disk: RestartDisk { state, ..RestartDisk::default() } });
    }

    fn drain_server(&mut self, server: usize, timeout_s: u64) {
        self.execute_action(server, ServerAction::Terminate);
        let has_exited = self.poll_until(timeout_s, |simulation| simulation.servers[server].threads.is_empty());
        assert!(has_exited, "server {server} has not drained within {timeout_s} s");
    }

    /// Returns the description of the server's first exit that no scenario had planned.
    fn get_first_exit(&self, server: usize) -> Option<&String> {
        self.server_records[server].unplanned_exits.first()
    }

    fn poll_readiness(&mut self, server: usize, timeout_s: u64) -> bool {
        self.poll_until(timeout_s, |simulation| simulation.servers[server].is_ready())
    }

    fn sum_metric(&self, get_value: impl Fn(NodeMetrics) -> usize) -> usize {
        let threads = self.servers.iter().flat_map(|server| &server.threads);
        threads.map(|thread| get_value(thread.node.get_metrics())).sum()
    }
}

#[test]
fn a_server_with_a_new_id_is_not_ready_before_the_copies_of_its_predecessor_are_replaced() {
    let mut simulation = start_cluster(3, 8, &format!("{SMALL_ROOM}, match_length_s = 100, start_at_warmup = true"));
    simulation.run_for_s(3);
    // The new server is in another zone, so the repair starts well after it has joined.
    simulation.execute_action(1, ServerAction::Kill);
    simulation.run_for_s(7);
    simulation.start_server(3, DiskState::Empty);
    assert!(simulation.poll_readiness(3, 30));
    assert!(simulation.sum_metric(|metrics| metrics.led_room_count) >= 8);
    assert_eq!(simulation.sum_metric(|metrics| metrics.under_replicated_room_count), 0);
}

#[test]
fn a_replaced_server_is_not_ready_before_its_successor_has_the_prefixes() {
    let room_class = "players = 8, tick_hz = 120, input_bytes = 128, input_changes_per_s = 600, match_length_s = 100, \
                      start_at_warmup = true";
    let mut simulation = start_cluster(3, 1, room_class);
    simulation.run_for_s(40);
    simulation.start_server(3, DiskState::Empty);
    simulation.execute_action(0, ServerAction::Kill);
    let has_voter_without_prefix = |simulation: &mut Simulation| {
        let thread = &simulation.servers[3].threads[0];
        let mut replicas = thread.node.get_rooms().map(|(_, room)| room.get_replica());
        replicas.any(|replica| replica.is_voter(thread.member.id) && !replica.has_prefix())
    };
    assert!(simulation.poll_until(10, has_voter_without_prefix));
    simulation.start_server(0, DiskState::Empty);
    assert!(simulation.poll_readiness(0, 30));
    assert_eq!(simulation.sum_metric(|metrics| metrics.incomplete_history_count), 0);
}

#[test]
fn two_of_three_servers_become_ready_without_the_third() {
    let mut simulation = start_cluster(3, 8, &format!("{SMALL_ROOM}, match_length_s = 100, start_at_warmup = true"));
    simulation.run_for_s(3);
    (0..3).for_each(|server| simulation.execute_action(server, ServerAction::Kill));
    (0..2).for_each(|server| simulation.start_server(server, DiskState::Intact));
    assert!((0..2).all(|server| simulation.poll_readiness(server, 20)));
}

#[test]
fn a_zone_that_restarts_without_reaching_the_others_is_not_ready_and_creates_no_room() {
    check_restart_behind_partition(ServerAction::Kill);
}

#[test]
fn a_drained_zone_that_restarts_without_reaching_the_others_is_not_ready_and_creates_no_room() {
    check_restart_behind_partition(ServerAction::Terminate);
}

fn check_restart_behind_partition(stop_action: ServerAction) {
    let mut simulation = start_cluster(6, 40, &format!("{SMALL_ROOM}, match_length_s = 2"));
    let (zone_servers, other_servers) = ([2, 5], [0, 1, 3, 4]);
    zone_servers.into_iter().for_each(|server| simulation.execute_action(server, stop_action.clone()));
    let has_exited =
        |simulation: &mut Simulation| zone_servers.iter().all(|server| simulation.servers[*server].threads.is_empty());
    assert!(simulation.poll_until(60, has_exited));
    // The other servers create rooms during a drain.
    let room_count = simulation.sum_metric(|metrics| metrics.cluster.created_room_total as usize);
    for server in other_servers {
        simulation.execute_action(server, ServerAction::Pause { freeze_monotonic_clock: false });
    }
    zone_servers.into_iter().for_each(|server| simulation.start_server(server, DiskState::Intact));
    assert!(!simulation.poll_readiness(2, 20), "a server is ready behind a partition");
    assert_eq!(simulation.sum_metric(|metrics| metrics.cluster.created_room_total as usize), room_count);
    other_servers.into_iter().for_each(|server| simulation.execute_action(server, ServerAction::Resume));
    assert!(zone_servers.into_iter().all(|server| simulation.poll_readiness(server, 20)));
}

#[test]
fn one_of_three_servers_drains_while_rooms_are_created() {
    let mut simulation = start_cluster(3, 300, &format!("{SMALL_ROOM}, match_length_s = 6"));
    simulation.run_for_s(9);
    simulation.drain_server(0, 8);
}

#[test]
fn a_drain_is_reported_as_blocked_if_the_boot_record_is_never_synced() {
    let mut simulation = start_cluster(3, 1, &format!("{SMALL_ROOM}, match_length_s = 6"));
    simulation.start_server(3, DiskState::Empty);
    let node = &mut simulation.servers[3].threads[0].node;
    node.begin_drain(SECOND_US);
    node.advance(7 * SECOND_US);
    let error = node.find_drain_failure(5 * SECOND_US).expect("the drain is reported at its timeout");
    assert!(error.to_string().contains("WAL"), "{error}");
}
