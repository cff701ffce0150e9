//! What a server must remember about itself.

use framelog_protocol::{BootId, ServerId, Zone};
use serde::{Deserialize, Serialize};

use crate::configuration::{Peer, View};
use crate::ids::{ClusterId, DiskId, Epoch, LineageId, RunId};
use crate::members::MemberRow;

/// All that the first state of a cluster depends on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FoundingRecord {
    pub cluster_id: ClusterId,
    pub voters: Vec<Peer>,
    /// Empty unless a founder has data of an earlier release.
    pub imported_servers: Vec<(ServerId, Zone)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Affiliation {
    #[default]
    Empty,
    /// The disk accepts no other record in this round.
    Accepted(FoundingRecord),
    /// Final.
    Active(ClusterId),
}

pub(crate) type ForgottenDisk = (ServerId, DiskId);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub disk_id: DiskId,
    pub run_id: RunId,
    /// The latest boots that have written the disk, oldest first, by which the disk marker is found.
    pub boot_ids: Vec<BootId>,
    /// The disk is known to have lost writes, and has not been made a voter since.
    pub is_outdated: bool,
    pub affiliation: Affiliation,
    /// The number of times that an operator has restarted the founding.
    pub founding_round: u32,
    /// The server takes part in no lower epoch.
    pub promise: Epoch,
    /// The latest configuration that is known to be committed.
    pub view: View,
    pub forgotten_disks: Vec<ForgottenDisk>,
    /// The rows of earlier copies of the member table that the open sweep must await, and does not yet.
    pub omitted_members: Vec<MemberRow>,
    /// The server has finished the sweep of the lineage of `view`.
    pub has_reported_rooms: bool,
}

impl Identity {
    pub fn get_cluster_id(&self) -> Option<ClusterId> {
        if let Affiliation::Active(cluster_id) = self.affiliation { Some(cluster_id) } else { None }
    }

    pub fn get_lineage_id(&self) -> Option<LineageId> {
        self.view.sweeps.last().map(|sweep| sweep.lineage_id).or(self.get_cluster_id().map(|id| LineageId(id.0)))
    }

    pub fn is_forgotten(&self, server_id: ServerId, disk_id: DiskId) -> bool {
        self.forgotten_disks.contains(&(server_id, disk_id))
    }
}
