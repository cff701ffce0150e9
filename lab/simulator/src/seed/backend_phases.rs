//! Connects the [`Backend`] to the simulated servers, and runs the phases of a seed that consist of its requests.

use super::backend::Backend;
use crate::node_thread::NodeThread;
use crate::simulation::Simulation;

/// How often the backend reads responses while it expects some, and otherwise.
const BUSY_POLL_INTERVAL_US: u64 = 5_000;
const IDLE_POLL_INTERVAL_US: u64 = 50_000;
const AUDIT_TIMEOUT_US: u64 = 60_000_000;
const AUDIT_RETRY_INTERVAL_US: u64 = 500_000;

impl Simulation {
    /// Like [`Self::run_until`], with a violated invariant or a wrong answer to the backend as the error.
    pub(super) fn run_checked(&mut self, end_us: u64) -> Result<(), String> {
        loop {
            let step_end_us = self.backend.as_ref().map_or(end_us, |backend| {
                end_us.min(self.now_us + if backend.is_idle() { IDLE_POLL_INTERVAL_US } else { BUSY_POLL_INTERVAL_US })
            });
            self.run_until(step_end_us);
            if let Some(violation) = self.get_violation() {
                return Err(violation.to_owned());
            }
            self.exchange_backend_messages()?;
            if self.now_us >= end_us || self.now_us < step_end_us {
                return Ok(());
            }
        }
    }

    fn exchange_backend_messages(&mut self) -> Result<(), String> {
        let (Some(backend), Some(invariants)) = (&mut self.backend, &mut self.invariants) else { return Ok(()) };
        backend.registry_history.observe_servers(self.now_us, &self.servers)?;
        let shard = &mut self.shards[0];
        for (request_id, response) in shard.backend_responses.drain(..) {
            backend.handle_response(self.now_us, request_id, response, &mut self.servers, invariants)?;
        }
        backend.advance(self.now_us, invariants)?;
        while let Some((server, request_id, request)) = backend.poll_request(self.now_us, &self.api_servers, invariants)
        {
            shard.send_backend_request(&self.network, self.now_us, server, request_id, request);
        }
        Ok(())
    }

    fn get_backend(&mut self) -> &mut Backend {
        self.backend.as_mut().expect("every varied seed has a backend")
    }

    pub(super) fn set_healthy_servers(&mut self, servers: Vec<usize>) {
        self.get_backend().set_healthy_servers(servers);
    }

    /// Tells the backend of which rooms no log or result is left, once `wiped_servers` have lost their disks.
    pub(super) fn record_erased_rooms(&mut self, wiped_servers: &[usize]) {
        let (Some(backend), Some(invariants)) = (&mut self.backend, &self.invariants) else { return };
        backend.page_reader.may_lose_rooms = true;
        for &room_id in invariants.rooms.keys() {
            let (mut has_log, mut has_result) = (false, false);
            let servers = self.servers.iter_mut().enumerate();
            for (_, server) in servers.filter(|(index, _)| !wiped_servers.contains(index)) {
                for NodeThread { node, .. } in &mut server.threads {
                    has_log |= node.get_room(room_id).is_some_and(|room| room.get_replica().get_log().get_length() > 0);
                    has_result |= node.get_cluster().has_result(room_id);
                }
            }
            backend.erased_rooms.extend((!has_log && !has_result).then_some(room_id));
        }
    }

    /// Has the backend create and end `room_count` rooms, which goes on into the faults.
    pub(super) fn fill_archive(&mut self, room_count: usize) {
        (0..room_count).for_each(|_| self.get_backend().queue_creation());
    }

    /// Creates rooms that nobody joins until one is refused, or until `end_us`.
    pub(super) fn fill_capacity(&mut self, end_us: u64) -> Result<(), String> {
        self.get_backend().keeps_rooms_open = true;
        while !self.get_backend().was_refused_for_capacity && self.now_us < end_us {
            if !self.get_backend().has_queued_operations() {
                self.get_backend().queue_creation();
            }
            self.run_checked(self.now_us + BUSY_POLL_INTERVAL_US)?;
        }
        Ok(())
    }

    /// Requires that every ended room recovers from the faults so far, which gives two servers its result.
    pub(super) fn wait_for_result_copies(&mut self) -> Result<(), String> {
        let start_us = self.now_us;
        while let Some(backend) = &self.backend {
            let lacking_room = backend.get_ended_rooms(self.get_invariants()).into_iter().find(|room_id| {
                let has_result = |thread: &mut NodeThread| thread.node.get_cluster().has_result(*room_id);
                let copies = self.servers.iter_mut().map(|server| server.threads.iter_mut().any(has_result));
                copies.filter(|has_copy| *has_copy).count() < 2
            });
            let Some(room_id) = lacking_room else { break };
            if self.now_us > start_us + AUDIT_TIMEOUT_US {
                let (start_s, replicas) = (start_us as f64 / 1e6, self.describe_room(room_id));
                return Err(format!("a result does not get two copies from {start_s:.3}: room {room_id}{replicas}"));
            }
            self.run_checked(self.now_us + IDLE_POLL_INTERVAL_US)?;
        }
        Ok(())
    }

    /// Requires that the result and the replay of every ended room are served.
    pub(super) fn audit_archive(&mut self) -> Result<(), String> {
        let (Some(backend), Some(invariants)) = (&mut self.backend, &self.invariants) else { return Ok(()) };
        let (room_ids, start_us) = (backend.begin_audit(invariants), self.now_us);
        for round in 0.. {
            let Some(room_id) = self.get_backend().queue_audit(&room_ids) else { break };
            // The first round gets the results and the second the replays. Later ones repeat what was unavailable.
            if round >= 2 {
                if self.now_us > start_us + AUDIT_TIMEOUT_US {
                    let (start_s, replicas) = (start_us as f64 / 1e6, self.describe_room(room_id));
                    return Err(format!(
                        "a result or replay is not served from {start_s:.3}: room {room_id}{replicas}"
                    ));
                }
                self.run_checked(self.now_us + AUDIT_RETRY_INTERVAL_US)?;
            }
            while !self.get_backend().is_idle() {
                self.run_checked(self.now_us + BUSY_POLL_INTERVAL_US)?;
            }
        }
        self.check_served_results()
    }

    pub(super) fn check_served_results(&self) -> Result<(), String> {
        self.backend.as_ref().map_or(Ok(()), |backend| backend.check_served_results(self.get_invariants()))
    }
}
