//! Which member lists give a server with an empty disk no evidence that its cluster has further servers.

use std::collections::{BTreeMap, BTreeSet};

use framelog_protocol::MemberId;

#[derive(Debug, Default)]
pub(super) struct UnawareRuns {
    /// Whether each server is unaware now.
    servers: BTreeMap<usize, bool>,
    /// Whether each run is unaware now, or was when it ended.
    runs: BTreeMap<MemberId, bool>,
}

impl UnawareRuns {
    pub fn record_server(&mut self, index: usize, member_ids: impl IntoIterator<Item = MemberId>, is_unaware: bool) {
        self.servers.insert(index, is_unaware);
        self.runs.extend(member_ids.into_iter().map(|member_id| (member_id, is_unaware)));
    }

    pub fn is_unaware_list(&self, member_ids: &[MemberId], started_count: usize) -> bool {
        let get_index = |member_id: &MemberId| member_id.node_id.server_id.0 as usize;
        let is_unaware = |id: &MemberId| [self.servers.get(&get_index(id)), self.runs.get(id)].contains(&Some(&true));
        BTreeSet::from_iter(member_ids.iter().map(get_index)).len() < started_count && member_ids.iter().all(is_unaware)
    }
}

#[cfg(test)]
mod tests {
    use framelog_protocol::{BootId, NodeId, ServerId};

    use super::*;

    #[test]
    fn a_run_with_an_old_disk_informs_only_the_servers_that_list_it() {
        let build_id = |index, boot_id| MemberId {
            node_id: NodeId { server_id: ServerId(index), thread_index: 0 },
            boot_id: BootId(boot_id),
        };
        let (mut runs, member_ids) = (UnawareRuns::default(), [0, 1, 2].map(|index| build_id(index, 1)));
        (0..3).for_each(|index| runs.record_server(index, [member_ids[index]], true));
        runs.record_server(2, [build_id(2, 2)], false);
        assert!(runs.is_unaware_list(&member_ids, 5));
        assert!(!runs.is_unaware_list(&member_ids, 3));
        assert!(!runs.is_unaware_list(&[member_ids[0], member_ids[1], build_id(2, 2)], 5));
        runs.record_server(1, [member_ids[1]], false);
        assert!(!runs.is_unaware_list(&member_ids, 5));
    }
}
