//! The checks after the heal: every room confirms again, regains three copies, and survives one more death.

use framelog_protocol::{Phase, RoomId};
use framelog_scenario::{DiskState, Expectation, Fault, FaultKind};

use super::faults::create_fault;
use super::random::DrawExt;
use crate::simulation::Simulation;

const POLL_INTERVAL_US: u64 = 10_000;
/// A room that has not confirmed this long after a majority's return is stuck.
const RESUME_TIMEOUT_US: u64 = 5_000_000;
const REDUNDANCY_TIMEOUT_US: u64 = 15_000_000;
const WIPE_OBSERVATION_US: u64 = 1_500_000;
const CATCH_UP_TIMEOUT_US: u64 = 10_000_000;
const FINISH_TIMEOUT_US: u64 = 30_000_000;
/// A room that has missed a deadline is observed for this much longer.
const LATE_OBSERVATION_US: u64 = 25_000_000;

impl Simulation {
    /// Runs until `is_satisfied` has held for each room that is live now, or the room has ended. Returns the time taken.
    fn wait_for_rooms(
        &mut self,
        timeout_us: u64,
        problem: &str,
        is_satisfied: impl Fn(&Self, RoomId, usize) -> bool,
    ) -> Result<u64, String> {
        let start_us = self.now_us;
        let mut waiting_rooms: Vec<_> =
            self.get_live_rooms().map(|(room_id, room)| (room_id, room.get_committed_hashes().len())).collect();
        loop {
            let rooms = &self.get_invariants().rooms;
            waiting_rooms
                .retain(|(room_id, length)| !(rooms[room_id].has_ended || is_satisfied(self, *room_id, *length)));
            let Some(&(room_id, length)) = waiting_rooms.first() else {
                return Ok(self.now_us - start_us);
            };
            if self.now_us >= start_us + timeout_us {
                let (timeout_s, start_s) = (timeout_us as f64 / 1e6, start_us as f64 / 1e6);
                let replicas = self.describe_room(room_id);
                let outcome =
                    self.observe_late_room(room_id, start_us, |simulation| is_satisfied(simulation, room_id, length))?;
                return Err(format!(
                    "{problem} within {timeout_s} s from {start_s:.3}: room {room_id}, {outcome}{replicas}"
                ));
            }
            self.run_checked(self.now_us + POLL_INTERVAL_US)?;
        }
    }

    /// Runs on after a missed deadline, and describes whether the room is late or stuck. The seed fails in both cases.
    fn observe_late_room(
        &mut self,
        room_id: RoomId,
        since_us: u64,
        is_satisfied: impl Fn(&Self) -> bool,
    ) -> Result<String, String> {
        let end_us = self.now_us + LATE_OBSERVATION_US;
        let is_done =
            |simulation: &Self| simulation.get_invariants().rooms[&room_id].has_ended || is_satisfied(simulation);
        while self.now_us < end_us && !is_done(self) {
            self.run_checked(self.now_us + POLL_INTERVAL_US)?;
        }
        let state = if is_done(self) { "late" } else { "stuck" };
        Ok(format!("{state} for {:.1} s", (self.now_us - since_us) as f64 / 1e6))
    }

    /// Returns how long the slowest room takes to confirm a frame, or to have a leader if its match has not started.
    pub(super) fn wait_for_resumption(&mut self) -> Result<u64, String> {
        let start_us = self.now_us;
        self.wait_for_rooms(RESUME_TIMEOUT_US, "no confirmation", |simulation, room_id, _| {
            let is_waiting_for_players = |(leader_id, _)| {
                let history = simulation.find_history(leader_id, room_id);
                history.is_some_and(|history| history.get_phase() == Phase::Waiting)
            };
            let room = &simulation.get_invariants().rooms[&room_id];
            room.last_frame_us > start_us || simulation.find_leader(room_id).is_some_and(is_waiting_for_players)
        })
    }

    pub(super) fn wait_for_redundancy(&mut self) -> Result<u64, String> {
        self.wait_for_rooms(REDUNDANCY_TIMEOUT_US, "redundancy is not restored", Self::is_redundant)
    }

    /// Waits until every player has the entries that are committed now.
    pub(super) fn wait_for_players(&mut self) -> Result<u64, String> {
        self.wait_for_rooms(CATCH_UP_TIMEOUT_US, "a player does not catch up", |simulation, room_id, length| {
            let mut players = simulation
                .get_sessions()
                .filter(|session| session.get_room_id() == room_id && !session.get_local_seats().is_empty());
            players.all(|player| player.get_history().is_some_and(|history| history.get_length() as usize >= length))
        })
    }

    /// Powers off one server of a room for good. Often the process of another one is killed and restarts. Returns the time
    /// to resume.
    pub(super) fn lose_server(&mut self) -> Result<Option<u64>, String> {
        self.wait_for_result_copies()?;
        let mut random = self.scenario.derive_stream("lost_server", 0);
        let restarts_second_server = random.draw_bool(0.7);
        let are_rooms_protected = self.get_rooms_in_use().all(|room_id| self.is_redundant(room_id, usize::MAX));
        let Some(mut servers) = self.get_live_rooms().next().map(|(_, room)| room.servers.clone()) else {
            return Ok(None);
        };
        if !are_rooms_protected {
            return Ok(None);
        }
        self.get_invariants_mut().coverage.add_count("fault.permanent_loss", 1);
        let kind = FaultKind::PowerLoss { restart_after_s: None, disk: DiskState::Intact, snapshot_age_s: None };
        let index = random.draw_index(servers.len());
        // A real bootstrap address outlives any one server.
        let index = (index + usize::from(self.servers[servers[index]].is_bootstrap_server())) % servers.len();
        let lost_server = servers.swap_remove(index);
        let mut threads = self.servers.iter_mut().flat_map(|server| &mut server.threads);
        let are_voters_whole =
            threads.all(|thread| thread.node.get_cluster().get_registry_status().is_some_and(|status| status.is_ready));
        if let Some(backend) = self.backend.as_mut().filter(|_| !are_voters_whole) {
            backend.page_reader.awaited_server = Some(lost_server);
            self.get_invariants_mut().coverage.add_count("fault.permanent_loss_beside_an_unready_server", 1);
        }
        let loss = Fault { expect: Expectation::Failover, ..create_fault(kind, None) };
        self.plan.inject_fault(self.now_us, &loss, vec![lost_server], None);
        let down_us = 20_000 + random.draw_below(300_000);
        if restarts_second_server {
            let kind = FaultKind::Kill { restart_after_s: None, disk: DiskState::Intact, snapshot_age_s: None };
            let fault = create_fault(kind, Some(down_us as f64 / 1e6));
            self.plan.inject_fault(self.now_us, &fault, vec![random.choose(&servers)], None);
        }
        self.run_checked(self.now_us + if restarts_second_server { down_us } else { 20_000 })?;
        self.wait_for_resumption().map(Some)
    }

    /// Restarts two servers of a room with empty disks, and perhaps the third with its own. That is outside the fault
    /// model: rooms may stay paused, but no client may be served a shorter or different history.
    pub(super) fn wipe_majority(&mut self) -> Result<(), String> {
        let mut random = self.scenario.derive_stream("wiped_servers", 0);
        let Some(mut servers) = self.get_live_rooms().next().map(|(_, room)| room.servers.clone()) else {
            return Ok(());
        };
        if !self.get_rooms_in_use().all(|room_id| self.is_redundant(room_id, usize::MAX)) {
            return Ok(());
        }
        servers.rotate_left(random.draw_index(3));
        self.get_invariants_mut().coverage.add_count("fault.wiped_majority", 1);
        for (&server, disk) in servers.iter().zip([DiskState::Empty, DiskState::Empty, DiskState::Intact]) {
            if disk == DiskState::Empty || random.draw_bool(0.5) {
                let kind = FaultKind::PowerLoss { restart_after_s: None, disk, snapshot_age_s: None };
                let fault =
                    Fault { expect: Expectation::Abort, ..create_fault(kind, Some(random.draw_between(0.01, 0.3))) };
                self.plan.inject_fault(self.now_us, &fault, vec![server], None);
            }
        }
        self.record_erased_rooms(&servers[..2]);
        self.run_checked(self.now_us + WIPE_OBSERVATION_US)
    }

    /// Ends every match through the API, and runs until all clients are done. The record judges any that are not.
    pub(super) fn finish_matches(&mut self) -> Result<(), String> {
        let end_us = self.now_us + FINISH_TIMEOUT_US;
        self.shards.iter_mut().for_each(|shard| shard.end_matches(self.now_us));
        while self.now_us < end_us
            && self.shards.iter().any(|shard| shard.population.get_progress().live_room_count > 0)
        {
            self.run_checked(self.now_us + POLL_INTERVAL_US)?;
        }
        Ok(())
    }
}
