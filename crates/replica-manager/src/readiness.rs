//! When a node that has started is ready: once every room has its copies again, whichever nodes now hold them.
//!
//! With an empty disk it cannot know which copies its server had, so the registry's leader surveys every running server. A
//! deploy that waits for this before it stops the next server never leaves a room or a replay with one copy. See
//! journal/results/copies-that-count.md and journal/registry/readiness-by-survey.md.

mod error;
mod rooms;

use framelog_cluster::Cluster;
use framelog_metadata::ReadinessObstacle;

pub use self::error::{ReadinessBlocker, ReadinessError};
use self::rooms::CopyCheck;
use crate::NodeView;
use crate::redundancy::Redundancy;

const MIN_SURVEY_INTERVAL_US: u64 = 50_000;
/// An answer takes a pass over all local rooms and all members. A node visits at most 500,000 and 10,000 of them a second.
const INTERVAL_PER_ROOM_US: u64 = 2;
const INTERVAL_PER_MEMBER_US: u64 = 100;

#[derive(Debug, Default)]
pub(crate) struct Readiness {
    /// Set once all have confirmed: the WAL batch that holds the last of what they sent. It is final, so that the
    /// failure of another server does not take this one out of a load balancer.
    wal_sequence: Option<u64>,
    next_survey_us: u64,
}

impl Readiness {
    pub fn is_confirmed(&self) -> bool {
        self.wal_sequence.is_some()
    }

    pub fn check(&self, view: NodeView, cluster: &Cluster) -> Result<(), ReadinessError> {
        match self.wal_sequence {
            _ if view.get_condition().is_draining => Err(ReadinessError::Draining),
            _ if view.health.has_hung_disk() => Err(ReadinessError::HungDisk),
            Some(_) if !cluster.has_enough_servers() => Err(ReadinessError::TooFewServers),
            Some(wal_sequence) if wal_sequence <= view.wal.get_synced_sequence() => Ok(()),
            Some(_) => Err(ReadinessError::UnsyncedCopies),
            None => Err(find_error(view, cluster).unwrap_or(ReadinessError::UnsyncedCopies)),
        }
    }

    pub fn advance(&mut self, view: NodeView, cluster: &mut Cluster, redundancy: &Redundancy) {
        if view.now_us >= self.next_survey_us && cluster.is_survey_open(view.now_us) {
            let pass_us = view.rooms.get_room_count() as u64 * INTERVAL_PER_ROOM_US
                + cluster.count_staying_servers() as u64 * INTERVAL_PER_MEMBER_US;
            self.next_survey_us = view.now_us + pass_us.max(MIN_SURVEY_INTERVAL_US);
            cluster.answer_survey(CopyCheck { view, cluster, redundancy }.find_waits());
        }
        if self.is_confirmed() {
            return;
        }
        match find_error(view, cluster) {
            None => self.wal_sequence = Some(view.wal.get_newest_sequence()),
            Some(ReadinessError::Blocked(_, ReadinessBlocker::MissingZone { cost, .. }))
                if cost > cluster.get_spare_cost() =>
            {
                cluster.report_full()
            }
            Some(_) => {}
        }
    }
}

/// Returns what a node that has never been ready waits for.
fn find_error(view: NodeView, cluster: &Cluster) -> Option<ReadinessError> {
    let Some(status) = cluster.get_registry_status().filter(|status| status.cluster_id.is_some()) else {
        return Some(ReadinessError::NotJoined);
    };
    Some(match &status.readiness_obstacle {
        _ if status.is_disk_forgotten => ReadinessError::DiskForgotten,
        _ if !cluster.has_enough_servers() => ReadinessError::TooFewServers,
        _ if status.is_ready => {
            // The next step of a deploy with empty disks would leave one copy. The other server still gets API requests.
            let has_new_disk = view.wal.get_boot_ids().len() == 1;
            let has_data = || view.rooms.get_room_count() > 0 || cluster.get_metrics().archived_room_count > 0;
            return (has_new_disk && cluster.count_staying_servers() < 3 && has_data())
                .then_some(ReadinessError::NoThirdServer);
        }
        _ if status.leader_id.is_none() => {
            ReadinessError::NoRegistryLeader { silent_voter_id: cluster.find_silent_voter() }
        }
        None | Some(ReadinessObstacle::Sweep) => ReadinessError::CatchingUp,
        Some(ReadinessObstacle::Voters) => ReadinessError::ChangingVoters,
        Some(ReadinessObstacle::NoSurvey(server_id)) => ReadinessError::NoConfirmation(*server_id),
        Some(ReadinessObstacle::Waiting { server_id, cause }) => ReadinessBlocker::decode_cause(cause).map_or(
            ReadinessError::NoConfirmation(*server_id),
            |(node_id, blocker)| match blocker {
                // The local replica may know no leader only because it was not readmitted.
                ReadinessBlocker::LiveRoom(_)
                | ReadinessBlocker::LeaderlessRoom(_)
                | ReadinessBlocker::SilentMember(..)
                    if node_id == view.get_local().id.node_id && view.health.is_low_on_disk_space() =>
                {
                    ReadinessError::LowDisk
                }
                _ => ReadinessError::Blocked(node_id, blocker),
            },
        ),
    })
}
