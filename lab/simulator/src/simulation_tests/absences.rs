//! Servers that are away for longer than a tombstone lasts. The invariants check that each room keeps one history.

use framelog_protocol::RoomId;
use framelog_replication::LossCause;
use framelog_scenario::{
    DiskState, FaultDirection, Impairment, Impairments, PacketEffect, RandomStream, RemoteSet, ServerAction,
};

use super::{SMALL_ROOM, start_cluster, start_configured_cluster, start_edited_cluster};
use crate::simulation::Simulation;

/// Longer than an ended room and its tombstone last together.
const TOMBSTONE_EXPIRY_S: u64 = 1900;

impl Simulation {
    fn power_off_servers(&mut self, servers: &[usize]) {
        servers.iter().for_each(|server| self.execute_action(*server, ServerAction::PowerOff));
    }

    fn start_servers(&mut self, servers: &[usize], state: DiskState) {
        servers.iter().for_each(|server| self.start_server(*server, state));
    }

    /// Returns the rooms that have a committed entry and no committed end, each with its servers.
    fn list_live_rooms(&self) -> Vec<(RoomId, Vec<usize>)> {
        let rooms = self.invariants.iter().flat_map(|invariants| &invariants.rooms);
        let live_rooms = rooms.filter(|(_, room)| !room.has_ended && !room.get_committed_hashes().is_empty());
        live_rooms.map(|(room_id, room)| (*room_id, room.servers.clone())).collect()
    }

    /// Asserts that every room that has ever had a committed entry ends within `timeout_s`.
    #[track_caller]
    fn assert_rooms_end(&mut self, timeout_s: u64) {
        let have_ended = self.poll_until(timeout_s, |simulation| simulation.list_live_rooms().is_empty());
        assert!(have_ended, "{:?} have not ended", self.list_live_rooms());
    }

    fn describe_replicas(&self) -> Vec<String> {
        let threads = self.servers.iter().flat_map(|server| &server.threads);
        let rooms = threads.flat_map(|thread| thread.node.get_rooms().map(|room| (thread.member.id.node_id, room)));
        let descriptions = rooms.map(|(node_id, (room_id, room))| {
            let (replica, ended_us, connection_count) =
                (room.get_replica(), room.get_ended_us(), room.get_connection_count());
            let (role, loss) = (replica.get_role(), replica.get_loss());
            format!("{room_id} on {node_id}: {role:?}, {loss:?}, ended at {ended_us:?}, {connection_count} connections")
        });
        descriptions.collect()
    }
}

fn describe_match(length_s: u32) -> String {
    format!("{SMALL_ROOM}, match_length_s = {length_s}, start_at_warmup = true")
}

#[test]
fn no_log_is_discarded_while_half_of_the_servers_return_17_minutes_late() {
    let mut simulation = start_cluster(6, 12, &describe_match(100));
    simulation.run_for_s(4);
    let (_, first_half) = simulation.list_live_rooms().remove(0);
    let second_half = Vec::from_iter((0..6).filter(|server| !first_half.contains(server)));
    simulation.power_off_servers(&[0, 1, 2, 3, 4, 5]);
    simulation.start_servers(&first_half, DiskState::Intact);
    simulation.run_for_s(1020);
    simulation.start_servers(&second_half, DiskState::Intact);
    simulation.assert_rooms_end(100);
}

#[test]
fn a_lost_match_gets_its_result_if_the_right_disks_return_within_the_retention() {
    let mut simulation = start_cluster(3, 2, &describe_match(100));
    simulation.run_for_s(4);
    simulation.power_off_servers(&[0, 1, 2]);
    (0..2).for_each(|server| simulation.execute_action(server, ServerAction::SnapshotDisk { snapshot_id: 0 }));
    simulation.start_server(2, DiskState::Intact);
    simulation.start_servers(&[0, 1], DiskState::Empty);
    simulation.run_for_s(3000);
    assert_eq!(simulation.sum_metric(|metrics| metrics.cluster.lost_room_total as usize), 2);
    simulation.power_off_servers(&[0, 1]);
    simulation.start_servers(&[0, 1], DiskState::Snapshot);
    simulation.assert_rooms_end(100);
}

/// Starts servers that replace each match of 4 s for `duration_s`, and so have tombstones after 70 s.
fn start_short_matches(server_count: usize, room_count: usize, duration_s: f64) -> Simulation {
    let room_class = format!("{SMALL_ROOM}, match_length_s = 4");
    start_edited_cluster(server_count, room_count, &room_class, |scenario| scenario.duration_s = duration_s)
}

/// Server 2 lacks the newest rooms. Had it deleted its tombstones meanwhile, it might seem to have deleted theirs.
#[test]
fn a_server_that_runs_alone_for_half_an_hour_does_not_block_the_rooms_that_it_has_missed() {
    let mut simulation = start_short_matches(3, 2, 100.0);
    simulation.run_for_s(75);
    simulation.power_off_servers(&[2]);
    simulation.run_for_s(10);
    simulation.power_off_servers(&[0, 1]);
    assert!(!simulation.list_live_rooms().is_empty());
    simulation.start_server(2, DiskState::Intact);
    simulation.run_for_s(TOMBSTONE_EXPIRY_S);
    simulation.start_servers(&[0, 1], DiskState::Intact);
    simulation.assert_rooms_end(100);
}

/// One server starts on a backup from before the room's creation, and deletes that backup's tombstones before the room's
/// other two servers return from a power loss. The registry keeps its leader.
#[test]
fn a_room_that_a_member_may_have_deleted_is_reported_as_lost_once_no_server_has_more() {
    let mut simulation = start_short_matches(9, 6, 100.0);
    simulation.run_for_s(80);
    (0..9).for_each(|server| simulation.execute_action(server, ServerAction::SnapshotDisk { snapshot_id: 0 }));
    simulation.run_for_s(10);
    let voter_ids =
        simulation.servers[0].threads[0].node.get_cluster().get_registry_status().unwrap().voter_ids.clone();
    let count_voters = |servers: &[usize]| voter_ids.iter().filter(|id| servers.contains(&(id.0 as usize))).count();
    let rooms = simulation.list_live_rooms().into_iter();
    let (room_id, servers) = rooms.min_by_key(|(_, servers)| count_voters(servers)).unwrap();
    simulation.power_off_servers(&servers);
    simulation.start_server(servers[0], DiskState::Snapshot);
    simulation.run_for_s(TOMBSTONE_EXPIRY_S);
    simulation.start_servers(&servers[1..], DiskState::Intact);
    let has_partial_replay = |simulation: &mut Simulation| {
        simulation.servers[servers[1]].threads[0].node.get_cluster().find_kept_length(room_id) > Some(0)
    };
    assert!(simulation.poll_until(90, has_partial_replay));
    let loss = simulation.servers[servers[1]].threads[0].node.get_room(room_id).unwrap().get_replica().get_loss();
    assert_eq!(loss.map(|loss| loss.cause), Some(LossCause::PossiblyDeleted));
}

#[derive(Clone, Copy, Debug)]
enum Absence {
    Pause { freeze_monotonic_clock: bool },
    Partition,
    Kill,
    PowerOff,
}

impl Absence {
    fn draw(random: &mut RandomStream) -> Self {
        let pause = Self::Pause { freeze_monotonic_clock: random.draw_bool(0.5) };
        [pause, Self::Partition, Self::Kill, Self::PowerOff][random.draw_below(4) as usize]
    }

    /// A paused host queues no datagrams either.
    fn begin(self, simulation: &mut Simulation, server: usize) {
        cut_links(simulation, server, 0..simulation.servers.len());
        match self {
            Self::Pause { freeze_monotonic_clock } => {
                simulation.execute_action(server, ServerAction::Pause { freeze_monotonic_clock })
            }
            Self::Partition => {}
            Self::Kill => simulation.execute_action(server, ServerAction::Kill),
            Self::PowerOff => simulation.execute_action(server, ServerAction::PowerOff),
        }
    }

    /// The server reaches all others but `unreachable_server` for its first second.
    fn end(self, simulation: &mut Simulation, server: usize, unreachable_server: usize) {
        cut_links(simulation, server, [unreachable_server]);
        match self {
            Self::Pause { .. } => simulation.execute_action(server, ServerAction::Resume),
            Self::Partition => {}
            Self::Kill | Self::PowerOff => simulation.start_server(server, DiskState::Intact),
        }
        simulation.run_for_s(1);
        cut_links(simulation, server, []);
    }
}

fn cut_links(simulation: &mut Simulation, server: usize, other_servers: impl IntoIterator<Item = usize>) {
    let remotes = RemoteSet::Servers(other_servers.into_iter().collect());
    let (direction, effect) = (FaultDirection::Both, PacketEffect::Drop { probability: 1.0 });
    let impairments = Impairments(vec![Impairment::Network { remotes, direction, effect }]);
    simulation.execute_action(server, ServerAction::SetImpairments(impairments));
}

/// One server misses the rooms' creation and returns. Another then leaves in mid-match for `absence_s`. Just before it
/// returns, one of the others may start on a backup from before it left.
fn run_absence(seed: u64, absence_s: u64) {
    let mut random = RandomStream::new(seed);
    let server_count = [3, 3, 4][random.draw_below(3) as usize];
    let retention_s = [60, 3600][random.draw_below(2) as usize];
    let room_class = format!("{SMALL_ROOM}, match_length_s = 20");
    let mut simulation = start_configured_cluster(server_count, 4, &room_class, |scenario, settings| {
        (scenario.seed, scenario.duration_s, settings.replay_retention_s) = (seed, 60.0, retention_s);
    });
    let [late_server, absent_server] = [(); 2].map(|()| random.draw_below(server_count as u64) as usize);
    let other_server = (absent_server + 1 + random.draw_below(server_count as u64 - 1) as usize) % server_count;
    let (first_absence, absence) = (Absence::draw(&mut random), Absence::draw(&mut random));
    let has_backup = random.draw_bool(0.5);
    println!(
        "seed {seed}: {first_absence:?} of {late_server}, {absence:?} of {absent_server}, has_backup = {has_backup}"
    );
    simulation.run_for_s(3);
    first_absence.begin(&mut simulation, late_server);
    simulation.run_for_s(20 + random.draw_below(10));
    first_absence.end(&mut simulation, late_server, late_server);
    simulation.run_for_s(3 + random.draw_below(5));
    simulation.execute_action(other_server, ServerAction::SnapshotDisk { snapshot_id: 0 });
    absence.begin(&mut simulation, absent_server);
    simulation.run_for_s(absence_s);
    if has_backup {
        let action = if random.draw_bool(0.5) { ServerAction::PowerOff } else { ServerAction::Kill };
        simulation.execute_action(other_server, action);
        simulation.start_server(other_server, DiskState::Snapshot);
    }
    absence.end(&mut simulation, absent_server, random.draw_below(server_count as u64) as usize);
    simulation.assert_rooms_end(100);
    let are_discarded = simulation.poll_until(200, |simulation| simulation.describe_replicas().is_empty());
    assert!(are_discarded, "these replicas have stayed: {:#?}", simulation.describe_replicas());
}

#[test]
fn rooms_keep_one_history_and_end_after_absences_of_minutes() {
    (0..8).for_each(|seed| run_absence(seed, 120 * (1 + seed)));
}

#[test]
fn rooms_keep_one_history_and_end_after_absences_that_outlast_the_tombstones() {
    (8..16).for_each(|seed| run_absence(seed, TOMBSTONE_EXPIRY_S + 100));
}

#[test]
#[ignore = "minutes"]
fn rooms_keep_one_history_and_end_after_absences_of_hours_and_a_day() {
    [(16, 2), (17, 6), (18, 25)].into_iter().for_each(|(seed, hour_count)| run_absence(seed, hour_count * 3600));
}
