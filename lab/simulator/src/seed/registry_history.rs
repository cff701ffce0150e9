//! The two events after which `docs/reference/fault-model.md` lets a room be denied or a key get a second room: a second
//! founding, and a sweep that has rebuilt the registry.

use framelog_metadata::{ClusterId, LineageId};

use crate::server::Server;

#[derive(Debug, Default)]
pub(super) struct RegistryHistory {
    first_cluster_id: Option<ClusterId>,
    first_lineage_id: Option<LineageId>,
    /// When a server of the first cluster was first asked to report to a later lineage.
    pub rebuilt_us: Option<u64>,
}

impl RegistryHistory {
    /// Fails if a second cluster was founded although a seed has never lost its disk.
    pub fn observe_servers(&mut self, now_us: u64, servers: &[Server]) -> Result<(), String> {
        for server in servers {
            let Some((cluster_id, lineage_id)) = server.get_registry_ids() else { continue };
            if *self.first_cluster_id.get_or_insert(cluster_id) != cluster_id {
                let mut seeds = servers.iter().take(server.settings.founding_seed_count);
                if let Some(seed) = seeds.find(|seed| !seed.has_had_empty_disk) {
                    return Err(format!(
                        "server {} is in a second cluster, but seed {} has its disk",
                        server.index, seed.index
                    ));
                }
            } else if lineage_id
                .is_some_and(|lineage_id| *self.first_lineage_id.get_or_insert(lineage_id) != lineage_id)
            {
                self.rebuilt_us.get_or_insert(now_us);
            }
        }
        Ok(())
    }

    pub fn is_in_second_cluster(&self, server: &Server) -> bool {
        server.get_registry_ids().is_some_and(|(cluster_id, _)| Some(cluster_id) != self.first_cluster_id)
    }
}
