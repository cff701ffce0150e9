//! An ending in which two or three disks of a room are restored while their hosts stay up.

use framelog_replication::Recoverability;
use framelog_scenario::{DiskState, Expectation, Fault, FaultKind, RandomStream, RestartDisk, ServerAction};

use super::faults::create_fault;
use super::random::DrawExt;
use crate::simulation::Simulation;

/// No snapshot of the fault generator has this id.
const SNAPSHOT_ID: usize = usize::MAX;
/// A replica without a leader searches for its room after 3 s, and then every 3 s.
const VERDICT_TIMEOUT_US: u64 = 10_000_000;

impl Simulation {
    /// The markers show the loss, so no committed entry may change. Each room must go on, or be reported as lost.
    pub(super) fn restore_disks(&mut self, random: &mut RandomStream) -> Result<(), String> {
        let Some(mut servers) = self.get_live_rooms().next().map(|(_, room)| room.servers.clone()) else {
            return Ok(());
        };
        servers.rotate_left(random.draw_index(3));
        servers.truncate(random.choose(&[2, 3]));
        for &server in &servers {
            self.execute_action(server, ServerAction::SnapshotDisk { snapshot_id: SNAPSHOT_ID });
        }
        self.run_checked(self.now_us + 1000 + random.draw_below(500_000))?;
        self.get_invariants_mut().coverage.add_count("fault.restored_majority", 1);
        for &server in &servers {
            let kind = FaultKind::Kill { restart_after_s: None, disk: DiskState::Intact, snapshot_age_s: None };
            let fault =
                Fault { expect: Expectation::Abort, ..create_fault(kind, Some(random.draw_between(0.01, 0.3))) };
            self.plan.inject_fault(self.now_us, &fault, vec![server], None);
        }
        self.run_checked(self.now_us + 1000)?;
        for &server in &servers {
            self.servers[server].prepare_disk(RestartDisk { state: DiskState::Snapshot, snapshot_id: SNAPSHOT_ID });
        }
        self.run_checked(self.now_us + VERDICT_TIMEOUT_US)?;
        self.check_stuck_rooms()
    }

    /// Fails if a replica has committed entries that no recovery can use, and that no result or partial replay has.
    fn check_stuck_rooms(&mut self) -> Result<(), String> {
        for thread in self.servers.iter_mut().flat_map(|server| &mut server.threads) {
            let stuck_rooms = Vec::from_iter(thread.node.get_rooms().filter_map(|(room_id, room)| {
                let replica = room.get_replica();
                let is_stuck =
                    replica.get_recoverability() == Some(Recoverability::Unrecoverable) || replica.get_loss().is_some();
                (is_stuck && room.get_ended_us().is_none()).then_some((room_id, replica.get_commit_length()))
            }));
            for (room_id, commit_length) in stuck_rooms {
                let cluster = thread.node.get_cluster();
                if !cluster.has_result(room_id) && cluster.find_kept_length(room_id).unwrap_or(0) < commit_length {
                    let node_id = thread.member.id.node_id;
                    return Err(format!("room {room_id} is stuck on node {node_id}, and is not reported as lost"));
                }
            }
        }
        Ok(())
    }
}
