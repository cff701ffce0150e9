//! Finds out whether the leader's links drop large datagrams. Its heartbeats would keep it the leader, although no full
//! append, batch of requests or page gets through. See journal/registry/registry-behind-a-small-mtu.md.

use std::collections::BTreeMap;

use framelog_protocol::ServerId;

use crate::codec::MAX_PAYLOAD_BYTES;
use crate::context::Context;
use crate::message::Message;
use crate::replica::Replica;
use crate::timing::{ELECTION_TIMEOUT_US, RETRY_INTERVAL_US};

/// A voter counts as unreachable once it has answered only small probes in this many passes of the leader.
const MAX_MISS_COUNT: u64 = ELECTION_TIMEOUT_US / RETRY_INTERVAL_US;

#[derive(Default)]
struct Link {
    /// Whether each size of reply has come since the previous pass. Silence is left to Raft.
    has_small_reply: bool,
    has_large_reply: bool,
    miss_count: u64,
}

#[derive(Default)]
pub(crate) struct SizeProbes {
    links: BTreeMap<ServerId, Link>,
    /// The leader's last index at the previous pass.
    recent_last_index: u64,
    /// The passes for which a report of an overdue request keeps the probes going.
    requested_pass_count: u64,
}

impl SizeProbes {
    pub fn record_message(&mut self, sender_id: ServerId, message: &Message) {
        if matches!(message, Message::Report(report) if report.has_overdue_request) {
            self.requested_pass_count = MAX_MISS_COUNT + 1;
        }
        if let Message::SizeProbe { is_reply: true, padding } = message
            && let Some(link) = self.links.get_mut(&sender_id)
        {
            link.has_small_reply |= padding.is_empty();
            link.has_large_reply |= !padding.is_empty();
        }
    }

    /// Sends each other voter two probes, if an entry or a server's request is overdue. Returns false if those that miss the
    /// probes leave the leader no majority.
    pub fn run_pass(&mut self, context: &mut Context, replica: &Replica) -> bool {
        let recent_last_index = std::mem::replace(&mut self.recent_last_index, replica.get_last_position().index);
        if replica.get_election_state().commit_index >= recent_last_index && self.requested_pass_count == 0 {
            self.links.clear();
            return true;
        }
        self.requested_pass_count = self.requested_pass_count.saturating_sub(1);
        let (own_id, configuration) = (context.config.server_id, replica.get_configuration());
        self.links.retain(|server_id, _| configuration.has_voter_on(*server_id));
        for voter in configuration.iter_voters().filter(|voter| voter.server_id != own_id) {
            self.links.entry(voter.server_id).or_default();
        }
        for (server_id, link) in &mut self.links {
            let miss_count = if link.has_large_reply { 0 } else { link.miss_count + u64::from(link.has_small_reply) };
            *link = Link { miss_count, ..Link::default() };
            // The small probe follows the large one through every queue, so a delay alone is no miss.
            for byte_count in [MAX_PAYLOAD_BYTES, 0] {
                context.send_message(*server_id, Message::SizeProbe { is_reply: false, padding: vec![0; byte_count] });
            }
        }
        let is_missed = |server_id| self.links.get(&server_id).is_some_and(|link| link.miss_count >= MAX_MISS_COUNT);
        configuration
            .iter_halves()
            .all(|half| 2 * half.iter().filter(|voter| is_missed(voter.server_id)).count() < half.len())
    }
}
