//! The server's part in the metadata group. Its work takes no virtual time, and its syncs run beside those of the rooms.

use framelog_cluster::{InlineRegistry, RegistryEvent};
use framelog_metadata::{ClusterId, Destination, LineageId};
use framelog_wal::FULL_DISK_RETRY_INTERVAL;

use super::Server;
use crate::network::Network;

pub(crate) struct RegistryThread {
    pub registry: InlineRegistry,
    /// When the driver next has work. It may be in the past.
    pub wake_us: u64,
    /// When the sync in progress completes.
    pub completion_us: Option<u64>,
}

impl RegistryThread {
    pub fn get_next_event_us(&self) -> u64 {
        self.wake_us.min(self.completion_us.unwrap_or(u64::MAX))
    }
}

impl Server {
    /// Returns the cluster of a running server that has joined one, and the latest sweep that this boot has reported to.
    pub fn get_registry_ids(&self) -> Option<(ClusterId, Option<LineageId>)> {
        let driver = &self.registry.as_ref()?.registry.driver;
        Some((driver.get_status().cluster_id?, driver.get_swept_lineage_id()))
    }

    /// An error ends the process.
    pub(super) fn run_registry(&mut self, network: &Network, now_us: u64) -> Result<(), String> {
        let RegistryThread { registry, wake_us, completion_us } = self.registry.as_mut().expect("the process runs");
        let describe_error = |error| format!("cannot write or synchronize the registry's WAL: {error}");
        let local_us = self.clock.get_local_time_us(now_us);
        if completion_us.take_if(|completion_us| *completion_us <= now_us).is_some()
            && !registry.complete_sync(local_us, &mut self.host_memory).map_err(describe_error)?
        {
            *completion_us = Some(now_us + FULL_DISK_RETRY_INTERVAL.as_micros() as u64);
        }
        for (thread_index, thread) in (0..).zip(&mut self.threads) {
            for command in thread.io.registry_commands.drain(..) {
                registry.driver.handle_command(local_us, thread_index, command);
            }
        }
        for (thread_index, event) in registry.poll(local_us) {
            let is_group_traffic = matches!(event, RegistryEvent::Send { destination: Destination::Server(_), .. });
            let thread = &mut self.threads[usize::from(thread_index)];
            if thread.exit.is_none() && !(self.is_group_stopped && is_group_traffic) {
                thread.io.registry_events.push_back(event);
                thread.wake_for_input(now_us);
            }
        }
        if registry.start_sync().map_err(describe_error)? {
            *completion_us = Some(now_us + self.link.sample_sync_us(network));
        }
        *wake_us = self.clock.get_virtual_time_us(registry.driver.get_deadline_us()).max(now_us + 1);
        Ok(())
    }
}
