//! When a node that has started is ready: once every room has its copies again, whichever nodes now hold them.
//!
//! With an empty disk it cannot know which copies its server had, so it asks every running node. A deploy that waits for this
//! before it stops the next server never leaves a room or a replay with one copy. See journal/copies-that-count.md.

mod error;
mod request_queue;
mod rooms;

use framelog_cluster::{BatchPacer, Cluster};
use framelog_protocol::{Member, MemberId};
use rustc_hash::FxHashSet;

pub use self::error::{ReadinessBlocker, ReadinessError};
pub(crate) use self::request_queue::ReadinessRequestQueue;
pub(crate) use self::rooms::CopyCheck;
use crate::message::{ReadinessProbe, ReadinessRequest};
use crate::{Action, NodeView, RepairMessage};

const REQUEST_INTERVAL_US: u64 = 50_000;
/// How long confirmations are ignored after a node has stopped. It exceeds the longest supported round trip.
const CONFIRMATION_DISCARD_US: u64 = 300_000;
/// The nodes that are asked at a time.
const MAX_REQUEST_COUNT: usize = BatchPacer::MAX_BATCH_SIZE;
/// After this many rounds, a node sends at most `MAX_SUSTAINED_REQUEST_COUNT` requests per `REQUEST_INTERVAL_US` on average.
/// Each costs its recipient a pass over its rooms and records, and after a full restart every node asks every other.
const UNLIMITED_ROUND_COUNT: usize = 40;
const MAX_SUSTAINED_REQUEST_COUNT: usize = 8;
/// One round of requests in this many has probes, which ask for the cause and also go through a third node.
const PROBE_ROUND_INTERVAL: usize = 20;
const MAX_PROBED_NODE_COUNT: usize = 8;

#[derive(Debug, Default)]
pub(crate) struct Readiness {
    /// Set once all have confirmed: the WAL batch that holds the last of what they sent. It is final, so that the
    /// failure of another server does not take this one out of a load balancer.
    wal_sequence: Option<u64>,
    confirmed_ids: FxHashSet<MemberId>,
    /// The nodes that have been listed as running since `confirmed_ids` was cleared. A confirmation may count on their copies.
    running_ids: FxHashSet<MemberId>,
    /// How often `confirmed_ids` has been cleared.
    generation: u32,
    pacer: BatchPacer,
    round_count: usize,
    next_request_us: u64,
    /// The latest negative reply.
    refusal: Option<(MemberId, ReadinessBlocker)>,
    /// What the latest round waited for.
    error: Option<ReadinessError>,
}

impl Readiness {
    pub fn is_confirmed(&self) -> bool {
        self.wal_sequence.is_some()
    }

    pub fn add_confirmation(&mut self, member_id: MemberId) {
        if self.is_confirmed() {
            return;
        }
        self.pacer.record_confirmation(member_id);
        self.confirmed_ids.insert(member_id);
    }

    pub fn check(&self, view: NodeView, cluster: &Cluster) -> Result<(), ReadinessError> {
        match self.wal_sequence {
            _ if view.get_condition().is_draining => Err(ReadinessError::Draining),
            _ if view.health.has_hung_disk() => Err(ReadinessError::HungDisk),
            _ if !cluster.is_ready() => {
                Err(cluster.find_unheard_server().map_or(ReadinessError::TooFewServers, ReadinessError::Isolated))
            }
            Some(wal_sequence) if wal_sequence <= view.wal.get_synced_sequence() => Ok(()),
            Some(_) => Err(ReadinessError::UnsyncedCopies),
            None => Err(self.error.unwrap_or(ReadinessError::CatchingUp)),
        }
    }

    pub fn advance(&mut self, check: CopyCheck, actions: &mut Vec<Action>) {
        let CopyCheck { view, cluster, .. } = check;
        let (now_us, local_id) = (view.now_us, view.get_local().id);
        if self.is_confirmed() || now_us < self.next_request_us || !cluster.is_ready() {
            return;
        }
        self.next_request_us = now_us + REQUEST_INTERVAL_US;
        let members = cluster.iter_running_members();
        if self.running_ids.is_empty() {
            self.confirmed_ids.clear();
            self.generation += 1;
        }
        self.running_ids.extend(members.clone().map(|member| member.id));
        if self.running_ids.len() > members.clone().count() {
            self.running_ids.clear();
            self.next_request_us = now_us + CONFIRMATION_DISCARD_US;
            return;
        }
        let is_unconfirmed = |member: &&Member| member.id != local_id && !self.confirmed_ids.contains(&member.id);
        let unconfirmed = Vec::from_iter(members.filter(is_unconfirmed).copied());
        let refusal = self.refusal.filter(|(id, _)| unconfirmed.iter().any(|member| member.id == *id));
        self.error = match (refusal, unconfirmed.first()) {
            (Some((member_id, blocker)), _) => Some(ReadinessError::Blocked(member_id.node_id, blocker)),
            (None, Some(member)) => Some(ReadinessError::NoConfirmation(member.id.node_id)),
            (None, None) => check.find_local_error(),
        };
        if self.error.is_none() {
            *self = Readiness { wal_sequence: Some(view.wal.get_newest_sequence()), ..Readiness::default() };
        } else if !unconfirmed.is_empty() {
            self.request_confirmations(view, cluster, &unconfirmed, actions);
        }
    }

    fn request_confirmations(
        &mut self,
        view: NodeView,
        cluster: &Cluster,
        unconfirmed: &[Member],
        actions: &mut Vec<Action>,
    ) {
        let spare_cost = cluster.get_spare_cost();
        let (origin_id, round_index) = (view.get_local().id, self.round_count);
        self.round_count += 1;
        self.next_request_us = view.now_us + get_round_interval_us(round_index, unconfirmed.len());
        let running_node_count = self.running_ids.len() as u32;
        let build_message =
            |probe| RepairMessage::ReadinessRequest(ReadinessRequest { running_node_count, spare_cost, probe });
        let select_members = |batch_index: usize, max_count: usize| {
            let members = unconfirmed.iter().cycle().skip(batch_index * max_count % unconfirmed.len());
            members.take(max_count.min(unconfirmed.len()))
        };
        if self.pacer.is_batch_due(view.now_us, running_node_count as usize) {
            for member in self.pacer.select_batch(view.now_us, origin_id, &Vec::from_iter(unconfirmed)) {
                actions.push(Action::Send { recipient: *member, message: build_message(None) });
            }
        }
        if !self.round_count.is_multiple_of(PROBE_ROUND_INTERVAL) {
            return;
        }
        // A node that has confirmed is likely to have a link to this one.
        let relays = cluster.iter_running_members().filter(|member| self.confirmed_ids.contains(&member.id));
        let (relays, probe_index) = (Vec::from_iter(relays), round_index / PROBE_ROUND_INTERVAL);
        for member in select_members(probe_index, MAX_PROBED_NODE_COUNT) {
            let probe = ReadinessProbe { origin_id, target_id: member.id, generation: self.generation };
            let relay = probe_index.checked_rem(relays.len()).map(|index| relays[index]);
            for recipient in relay.into_iter().chain([member]) {
                actions.push(Action::Send { recipient: *recipient, message: build_message(Some(probe)) });
            }
        }
    }

    pub fn handle_reply(
        &mut self,
        check: CopyCheck,
        sender: &Member,
        probe: ReadinessProbe,
        blocker: Option<ReadinessBlocker>,
    ) -> Option<Action> {
        if probe.origin_id != check.view.get_local().id {
            let message = RepairMessage::ReadinessReply { probe, blocker };
            return relay_message(check.cluster, sender, probe.target_id, probe.origin_id, message);
        } else if let Some(blocker) = blocker {
            self.refusal = Some((probe.target_id, blocker));
        } else if probe.generation == self.generation {
            self.add_confirmation(probe.target_id);
        }
        None
    }
}

fn get_round_interval_us(round_index: usize, unconfirmed_count: usize) -> u64 {
    let request_count = if round_index < UNLIMITED_ROUND_COUNT { 1 } else { unconfirmed_count.min(MAX_REQUEST_COUNT) };
    request_count.div_ceil(MAX_SUSTAINED_REQUEST_COUNT) as u64 * REQUEST_INTERVAL_US
}

/// Relays `request`, or answers it as soon as the rate limit of `queue` allows.
pub(crate) fn handle_request(
    queue: &mut ReadinessRequestQueue,
    check: CopyCheck,
    sender: &Member,
    request: ReadinessRequest,
) -> Vec<Action> {
    match request.probe {
        Some(probe) if probe.target_id != check.view.get_local().id => {
            let message = RepairMessage::ReadinessRequest(request);
            Vec::from_iter(relay_message(check.cluster, sender, probe.origin_id, probe.target_id, message))
        }
        _ => {
            queue.push_request(sender, request);
            answer_requests(queue, check)
        }
    }
}

pub(crate) fn answer_requests(queue: &mut ReadinessRequestQueue, check: CopyCheck) -> Vec<Action> {
    let mut actions = Vec::new();
    while let Some((sender, request)) = queue.poll_request(check.view.now_us, check.view.rooms.get_room_count()) {
        let origin_id = request.probe.map_or(sender.id, |probe| probe.origin_id);
        let message = match (request.probe, check.find_blocker(origin_id, request)) {
            (Some(probe), blocker) => RepairMessage::ReadinessReply { probe, blocker },
            (None, None) => RepairMessage::ReadinessConfirmation,
            (None, Some(blocker)) => {
                tracing::debug!(node = %origin_id.node_id, %blocker, "a node is not ready yet");
                continue;
            }
        };
        actions.push(Action::Send { recipient: sender, message });
    }
    actions
}

/// Forwards `message` to `recipient_id` if it comes directly from `author_id`, so that it is relayed only once.
fn relay_message(
    cluster: &Cluster,
    sender: &Member,
    author_id: MemberId,
    recipient_id: MemberId,
    message: RepairMessage,
) -> Option<Action> {
    let recipient = find_running_member(cluster, recipient_id).filter(|_| sender.id == author_id)?;
    Some(Action::Send { recipient, message })
}

fn find_running_member(cluster: &Cluster, member_id: MemberId) -> Option<Member> {
    cluster.get_member(member_id.node_id).filter(|member| member.id == member_id)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_stays_unready_sends_at_most_160_requests_a_second() {
        for unconfirmed_count in 1..=1000 {
            let request_count = unconfirmed_count.min(MAX_REQUEST_COUNT) as u64;
            assert_eq!(get_round_interval_us(0, unconfirmed_count), REQUEST_INTERVAL_US);
            assert!(request_count * 1_000_000 <= 160 * get_round_interval_us(100, unconfirmed_count));
        }
    }
}
