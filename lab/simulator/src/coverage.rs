//! Counts of the situations that a run reached, which show whether the seeds exercise what they should.

use std::collections::BTreeMap;

use framelog_node::NodeMetrics;

/// Event counts by name. An event that never happened has no entry.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage(BTreeMap<&'static str, u64>);

impl Coverage {
    pub fn get_count(&self, name: &str) -> u64 {
        self.0.get(name).copied().unwrap_or(0)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&'static str, u64)> {
        self.0.iter().map(|(name, count)| (*name, *count))
    }

    pub(crate) fn add_count(&mut self, name: &'static str, count: u64) {
        if count > 0 {
            *self.0.entry(name).or_default() += count;
        }
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        other.iter().for_each(|(name, count)| self.add_count(name, count));
    }

    pub(crate) fn add_node_metrics(&mut self, metrics: &NodeMetrics) {
        let (node, room) = (&metrics.counters, &metrics.room_counters);
        self.add_count("history.flushed_bytes", metrics.history_counters.flushed_byte_total);
        self.add_count("history.loaded_bytes", metrics.history_counters.loaded_byte_total);
        self.add_count("history.fetched_bytes", metrics.history_counters.fetched_byte_total);
        self.add_count("history.errors", metrics.history_counters.error_total);
        self.add_count("node.suspicions", node.suspicion_total);
        self.add_count("node.false_suspicions", node.false_suspicion_total);
        self.add_count("node.leadership_transfers", node.leadership_transfer_total);
        self.add_count("node.deferred_deliveries", node.deferred_delivery_total);
        self.add_count("node.buffered_appends", node.buffered_append_total);
        self.add_count("room.grouped_frames", room.grouped_frame_total);
        self.add_count("node.replacements", node.replacement_total);
        self.add_count("room.created", metrics.cluster.created_room_total);
        self.add_count("room.frames", room.sequenced_frame_total);
        self.add_count("room.late_inputs", room.late_input_total);
        self.add_count("room.takeovers", room.takeover_total);
        self.add_count("room.recoveries_by_all_replicas", room.recovery_by_all_replicas_total);
        self.add_count("room.recoveries_by_majority", room.recovery_by_majority_total);
        self.add_count("room.lost", metrics.cluster.lost_room_total);
        self.add_count("room.expired_seats", room.expired_seat_total);
        self.add_count("room.schedule_rebases", room.rebase_total);
        self.add_count("room.relayed_messages", room.relayed_message_total);
    }
}
