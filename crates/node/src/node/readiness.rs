//! When a node that has started is ready: once every room has its copies again, whichever nodes now hold them.
//!
//! With an empty disk it cannot know which copies its server had, so it asks every running node. A deploy that waits for this
//! before it stops the next server never leaves a room or a replay with one copy. See journal/copies-that-count.md.

mod partial_confirmations;
mod request_queue;
mod rooms;

use framelog_cluster::BatchPacer;
use framelog_protocol::{Member, MemberId};
use rustc_hash::FxHashSet;

use self::partial_confirmations::PartialConfirmations;
pub(super) use self::request_queue::ReadinessRequestQueue;
use super::Node;
use crate::readiness_error::{ReadinessBlocker, ReadinessError};
use crate::repair_message::{ReadinessProbe, ReadinessRequest, RepairMessage};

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
pub(super) struct Readiness {
    /// Set once all have confirmed: the WAL batch that holds the last of what they sent. It is final, so that the
    /// failure of another server does not take this one out of a load balancer.
    wal_sequence: Option<u64>,
    confirmed_ids: FxHashSet<MemberId>,
    partial_confirmations: PartialConfirmations,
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

    pub fn add_confirmation(&mut self, member_id: MemberId, is_complete: bool) {
        if self.is_confirmed() {
            return;
        }
        self.pacer.record_confirmation(member_id);
        match is_complete {
            true => _ = self.confirmed_ids.insert(member_id),
            false => self.partial_confirmations.add_sender(member_id),
        }
    }
}

fn get_round_interval_us(round_index: usize, unconfirmed_count: usize) -> u64 {
    let request_count = if round_index < UNLIMITED_ROUND_COUNT { 1 } else { unconfirmed_count.min(MAX_REQUEST_COUNT) };
    request_count.div_ceil(MAX_SUSTAINED_REQUEST_COUNT) as u64 * REQUEST_INTERVAL_US
}

impl Node {
    /// Succeeds if the node can create rooms, and a deploy may go on to the next server.
    pub fn check_readiness(&self) -> Result<(), ReadinessError> {
        match self.readiness.wal_sequence {
            _ if self.drain.is_some() => Err(ReadinessError::Draining),
            _ if self.context.health.has_hung_disk() => Err(ReadinessError::HungDisk),
            _ if !self.cluster.is_ready() => {
                Err(self.cluster.find_unheard_server().map_or(ReadinessError::TooFewServers, ReadinessError::Isolated))
            }
            Some(wal_sequence) if wal_sequence <= self.context.wal.get_synced_sequence() => Ok(()),
            Some(_) => Err(ReadinessError::UnsyncedCopies),
            None => Err(self.readiness.error.unwrap_or(ReadinessError::CatchingUp)),
        }
    }

    pub(super) fn advance_readiness(&mut self) {
        self.verify_partial_confirmations();
        let (now_us, local_id, readiness) = (self.context.now_us, self.context.get_local().id, &mut self.readiness);
        if readiness.is_confirmed() || now_us < readiness.next_request_us || !self.cluster.is_ready() {
            return;
        }
        readiness.next_request_us = now_us + REQUEST_INTERVAL_US;
        let members = self.cluster.iter_running_members();
        if readiness.running_ids.is_empty() {
            readiness.confirmed_ids.clear();
            readiness.partial_confirmations.clear();
            readiness.generation += 1;
        }
        readiness.running_ids.extend(members.clone().map(|member| member.id));
        if readiness.running_ids.len() > members.clone().count() {
            readiness.running_ids.clear();
            readiness.next_request_us = now_us + CONFIRMATION_DISCARD_US;
            return;
        }
        let is_unconfirmed = |member: &&Member| member.id != local_id && !readiness.confirmed_ids.contains(&member.id);
        let mut unconfirmed = Vec::from_iter(members.filter(is_unconfirmed).copied());
        let refusal = readiness.refusal.filter(|(id, _)| unconfirmed.iter().any(|member| member.id == *id));
        self.readiness.error = match (refusal, unconfirmed.first()) {
            (Some((member_id, blocker)), _) => Some(ReadinessError::Blocked(member_id.node_id, blocker)),
            (None, Some(member)) => Some(ReadinessError::NoConfirmation(member.id.node_id)),
            (None, None) => self.find_local_readiness_error(),
        };
        unconfirmed.retain(|member| !self.readiness.partial_confirmations.has_sender(member.id));
        if self.readiness.error.is_none() {
            self.readiness =
                Readiness { wal_sequence: Some(self.context.wal.get_newest_sequence()), ..Readiness::default() };
        } else if !unconfirmed.is_empty() {
            self.request_confirmations(&unconfirmed);
        }
    }

    fn find_local_readiness_error(&self) -> Option<ReadinessError> {
        let local = self.context.get_local();
        let has_data = || self.rooms.iter().next().is_some() || self.cluster.get_metrics().archived_room_count > 0;
        if self.cluster.is_catching_up() {
            Some(ReadinessError::CatchingUp)
        } else if let Some(blocker) = self.find_missing_copies(local, self.cluster.get_spare_cost()) {
            Some(ReadinessError::Blocked(local.id.node_id, blocker))
        } else {
            // The next step of a deploy with empty disks would leave one copy. The other server still gets API requests.
            let has_new_disk = self.context.wal.boot_ids.len() == 1;
            (has_new_disk && self.cluster.count_staying_servers() < 3 && has_data())
                .then_some(ReadinessError::NoThirdServer)
        }
    }

    fn request_confirmations(&mut self, unconfirmed: &[Member]) {
        let spare_cost = self.cluster.get_spare_cost();
        let Self { readiness, cluster, context, .. } = self;
        let (origin_id, round_index) = (context.get_local().id, readiness.round_count);
        readiness.round_count += 1;
        readiness.next_request_us = context.now_us + get_round_interval_us(round_index, unconfirmed.len());
        let running_node_count = readiness.running_ids.len() as u32;
        let build_message =
            |probe| RepairMessage::ReadinessRequest(ReadinessRequest { running_node_count, spare_cost, probe });
        let select_members = |batch_index: usize, max_count: usize| {
            let members = unconfirmed.iter().cycle().skip(batch_index * max_count % unconfirmed.len());
            members.take(max_count.min(unconfirmed.len()))
        };
        if readiness.pacer.is_batch_due(context.now_us, running_node_count as usize) {
            for member in readiness.pacer.select_batch(context.now_us, origin_id, &Vec::from_iter(unconfirmed)) {
                context.send_repair_message(member, build_message(None));
            }
        }
        if !readiness.round_count.is_multiple_of(PROBE_ROUND_INTERVAL) {
            return;
        }
        // A node that has confirmed is likely to have a link to this one.
        let relays = cluster.iter_running_members().filter(|member| readiness.confirmed_ids.contains(&member.id));
        let (relays, probe_index) = (Vec::from_iter(relays), round_index / PROBE_ROUND_INTERVAL);
        for member in select_members(probe_index, MAX_PROBED_NODE_COUNT) {
            let probe = ReadinessProbe { origin_id, target_id: member.id, generation: readiness.generation };
            let relay = probe_index.checked_rem(relays.len()).map(|index| relays[index]);
            for recipient in relay.into_iter().chain([member]) {
                context.send_repair_message(recipient, build_message(Some(probe)));
            }
        }
    }

    pub(super) fn handle_readiness_request(&mut self, sender: &Member, request: ReadinessRequest) {
        match request.probe {
            Some(probe) if probe.target_id != self.context.get_local().id => {
                self.relay_message(sender, probe.origin_id, probe.target_id, RepairMessage::ReadinessRequest(request))
            }
            _ => {
                self.readiness_requests.push_request(sender, request);
                self.answer_readiness_requests();
            }
        }
    }

    pub(super) fn answer_readiness_requests(&mut self) {
        let (now_us, room_count) = (self.context.now_us, self.rooms.get_room_count());
        while let Some((sender, request)) = self.readiness_requests.poll_request(now_us, room_count) {
            let origin_id = request.probe.map_or(sender.id, |probe| probe.origin_id);
            match (request.probe, self.find_readiness_blocker(origin_id, request)) {
                (Some(probe), blocker) => {
                    self.context.send_repair_message(&sender, RepairMessage::ReadinessReply { probe, blocker })
                }
                (None, None) => self
                    .context
                    .send_repair_message(&sender, RepairMessage::ReadinessConfirmation { is_complete: true }),
                (None, Some(blocker)) => {
                    tracing::debug!(node = %origin_id.node_id, %blocker, "a node is not ready yet")
                }
            }
        }
    }

    pub(super) fn handle_readiness_reply(
        &mut self,
        sender: &Member,
        probe: ReadinessProbe,
        blocker: Option<ReadinessBlocker>,
    ) {
        if probe.origin_id != self.context.get_local().id {
            let message = RepairMessage::ReadinessReply { probe, blocker };
            self.relay_message(sender, probe.target_id, probe.origin_id, message);
        } else if let Some(blocker) = blocker {
            self.readiness.refusal = Some((probe.target_id, blocker));
        } else if probe.generation == self.readiness.generation {
            self.readiness.add_confirmation(probe.target_id, true);
        }
    }

    /// Forwards `message` to `recipient_id` if it comes directly from `author_id`, so that it is relayed only once.
    fn relay_message(&mut self, sender: &Member, author_id: MemberId, recipient_id: MemberId, message: RepairMessage) {
        if let Some(recipient) = self.find_running_member(recipient_id).filter(|_| sender.id == author_id) {
            self.context.send_repair_message(&recipient, message);
        }
    }

    fn find_running_member(&self, member_id: MemberId) -> Option<Member> {
        self.cluster.get_member(member_id.node_id).filter(|member| member.id == member_id)
    }

    fn find_readiness_blocker(&self, member_id: MemberId, request: ReadinessRequest) -> Option<ReadinessBlocker> {
        // A node that knows fewer nodes does not ask all of them.
        let is_view_shared = request.running_node_count as usize >= self.cluster.iter_running_members().count();
        let Some(member) = self.find_running_member(member_id).filter(|_| is_view_shared) else {
            return Some(ReadinessBlocker::MemberList);
        };
        self.find_missing_copies(&member, request.spare_cost)
            .or_else(|| self.cluster.is_seeking_copyset_in(member.zone).then_some(ReadinessBlocker::Copyset))
    }

    fn find_missing_copies(&self, member: &Member, spare_cost: u32) -> Option<ReadinessBlocker> {
        if self.cluster.is_in_minority() {
            return Some(ReadinessBlocker::Minority);
        }
        self.find_awaited_room(member, spare_cost).or_else(|| {
            let replay_count = self.cluster.count_replays_awaiting(member.id) as u32;
            (replay_count > 0).then_some(ReadinessBlocker::Replays { replay_count })
        })
    }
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
