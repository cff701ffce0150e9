//! When a node that has started is ready: once every room has its copies again, whichever nodes now hold them.
//!
//! With an empty disk it cannot know which copies its server had, so it asks every running node. A deploy that waits for this
//! before it stops the next server never leaves a room or a replay with one copy. See journal/copies-that-count.md.

use framelog_cluster::get_room_cost;
use framelog_protocol::{Member, MemberId, RoomId};
use framelog_replication::Recoverability;
use rustc_hash::FxHashSet;

use super::Node;
use super::redundancy::CopyDefect;
use crate::repair_message::RepairMessage;
use crate::room_table::Slot;

const REQUEST_INTERVAL_US: u64 = 50_000;
/// How long confirmations are ignored after a node has stopped. It exceeds the longest supported round trip.
const CONFIRMATION_DISCARD_US: u64 = 300_000;
/// The nodes that are asked at a time.
const MAX_REQUEST_COUNT: usize = 64;
/// The default pause timeout of clients. A room that has had no leader for longer has lost its match already.
const MAX_AWAITED_PAUSE_US: u64 = 60_000_000;
/// The same for a room without clients. A recovery that is possible takes less, and a lone leftover replica, of an
/// interrupted creation for example, must not keep all servers out of a load balancer.
const MAX_AWAITED_RECOVERY_US: u64 = 5_000_000;

/// Why a node is not ready.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadinessError {
    CannotCreateRooms,
    HungDisk,
    MissingCopies,
}

impl ReadinessError {
    pub fn get_message(self) -> &'static str {
        match self {
            Self::CannotCreateRooms => "the server is draining or knows too few running servers",
            Self::HungDisk => "a sync of the server's WAL does not complete",
            Self::MissingCopies => {
                "not all running servers have confirmed that this one has its rooms and replays again"
            }
        }
    }
}

#[derive(Debug)]
pub(super) enum Readiness {
    Asking {
        confirmed_ids: FxHashSet<MemberId>,
        /// The nodes that have been listed as running since `confirmed_ids` was cleared. A confirmation may count on their copies.
        running_ids: FxHashSet<MemberId>,
        /// How many of the unconfirmed nodes the next requests skip.
        skip_count: usize,
        next_request_us: u64,
    },
    /// All have confirmed, and this WAL batch holds the last of what they sent. It is final, so that the failure of
    /// another server does not take this one out of a load balancer.
    Confirmed { wal_sequence: u64 },
}

impl Default for Readiness {
    fn default() -> Self {
        Self::Asking {
            confirmed_ids: FxHashSet::default(),
            running_ids: FxHashSet::default(),
            skip_count: 0,
            next_request_us: 0,
        }
    }
}

impl Readiness {
    pub fn add_confirmation(&mut self, member_id: MemberId) {
        if let Self::Asking { confirmed_ids, .. } = self {
            confirmed_ids.insert(member_id);
        }
    }
}

impl Node {
    /// Succeeds if the node can create rooms, and a deploy may go on to the next server.
    pub fn check_readiness(&self) -> Result<(), ReadinessError> {
        match self.readiness {
            _ if self.context.health.has_hung_disk() => Err(ReadinessError::HungDisk),
            _ if !self.cluster.is_ready() => Err(ReadinessError::CannotCreateRooms),
            Readiness::Confirmed { wal_sequence } if wal_sequence <= self.context.wal.get_synced_sequence() => Ok(()),
            _ => Err(ReadinessError::MissingCopies),
        }
    }

    pub(super) fn advance_readiness(&mut self) {
        let (now_us, local) = (self.context.now_us, *self.context.get_local());
        let (local_id, spare_cost) = (local.id, self.cluster.get_spare_cost());
        let Readiness::Asking { confirmed_ids, running_ids, skip_count, next_request_us } = &mut self.readiness else {
            return;
        };
        if now_us < *next_request_us || !self.cluster.is_ready() {
            return;
        }
        *next_request_us = now_us + REQUEST_INTERVAL_US;
        let members = self.cluster.iter_running_members();
        let running_node_count = members.clone().count();
        if running_ids.is_empty() {
            confirmed_ids.clear();
        }
        running_ids.extend(members.clone().map(|member| member.id));
        if running_ids.len() > running_node_count {
            running_ids.clear();
            *next_request_us = now_us + CONFIRMATION_DISCARD_US;
            return;
        }
        let request = RepairMessage::ReadinessRequest { running_node_count: running_node_count as u32, spare_cost };
        let unconfirmed = members.filter(|member| member.id != local_id && !confirmed_ids.contains(&member.id));
        let unconfirmed_count = unconfirmed.clone().count();
        if unconfirmed_count > 0 {
            for member in unconfirmed.cycle().skip(*skip_count).take(unconfirmed_count.min(MAX_REQUEST_COUNT)) {
                self.context.send_repair_message(member, request);
            }
            *skip_count = (*skip_count + MAX_REQUEST_COUNT) % unconfirmed_count;
        } else if !self.cluster.is_catching_up()
            && self.cluster.count_replays_awaiting(local_id) == 0
            && self.find_awaited_room(&local, spare_cost).is_none()
        {
            self.readiness = Readiness::Confirmed { wal_sequence: self.context.wal.get_newest_sequence() };
        }
    }

    pub(super) fn handle_readiness_request(&mut self, sender: &Member, running_node_count: u32, spare_cost: u32) {
        // A sender that knows fewer nodes does not ask all of them.
        let is_view_shared = self.cluster.get_member(sender.id.node_id).is_some_and(|member| member.id == sender.id)
            && running_node_count as usize >= self.cluster.iter_running_members().count();
        let replay_count = self.cluster.count_replays_awaiting(sender.id);
        // A node that keeps failing gets neither copysets nor optional replicas, so waiting for those is futile.
        let spare_cost = if self.cluster.is_unstable(sender.id.node_id) { 0 } else { spare_cost };
        let room_id = self.find_awaited_room(sender, spare_cost);
        let is_placing_without_zone = spare_cost > 0 && self.cluster.is_seeking_copyset_in(sender.zone);
        if is_view_shared && replay_count == 0 && room_id.is_none() && !is_placing_without_zone {
            self.context.send_repair_message(sender, RepairMessage::ReadinessConfirmation);
        } else {
            let room = room_id.map(tracing::field::display);
            tracing::debug!(node = %sender.id.node_id, is_view_shared, replay_count, room, is_placing_without_zone, "a node is not ready yet");
        }
    }

    /// Returns a room that keeps `member` unready.
    fn find_awaited_room(&self, member: &Member, spare_cost: u32) -> Option<RoomId> {
        // Two servers cannot hold a third copy, and must still get API requests.
        let can_repair = self.cluster.count_staying_servers() >= 3;
        let is_awaited = |slot: &&Slot| {
            self.is_awaiting_copy(slot, member.id)
                || can_repair && (self.is_missing_any_copy(slot) || self.is_awaiting_zone(slot, member, spare_cost))
        };
        self.rooms.iter().find(is_awaited).map(|slot| slot.room_id)
    }

    /// Returns whether the room has two replicas in one zone, which a deploy may wipe next, and one can move to `member`.
    /// A full node is not awaited, or the first server of a returning zone would block the start of the second.
    fn is_awaiting_zone(&self, slot: &Slot, member: &Member, spare_cost: u32) -> bool {
        let (now_us, room, replica) = (self.context.now_us, &slot.room, slot.room.get_replica());
        (room.get_ended_us().is_none() || room.has_undelivered_frames(now_us))
            && room.get_leaderless_since_us().is_none_or(|since_us| now_us <= since_us + MAX_AWAITED_RECOVERY_US)
            && replica.is_voter(self.context.get_local().id)
            && room.get_history().is_some_and(|history| get_room_cost(history.get_settings()) <= spare_cost)
            && replica.get_members().all(|voter| voter.zone != member.zone)
            && FxHashSet::from_iter(replica.get_members().map(|voter| voter.zone)).len() < 3
    }

    /// Returns whether some voter lacks its copy or its prefix. Followers check what they can see, because leadership
    /// may move to a node that has confirmed already.
    fn is_missing_any_copy(&self, slot: &Slot) -> bool {
        let (room, replica) = (&slot.room, slot.room.get_replica());
        let has_stopped =
            |voter: &Member| self.cluster.get_member(voter.id.node_id).is_none_or(|member| member.id != voter.id);
        if room.get_ended_us().is_some() {
            return room.has_undelivered_frames(self.context.now_us) && replica.get_members().any(has_stopped)
                || self.cluster.needs_entries(slot.room_id) && !replica.is_prefix_replicated();
        }
        let is_defective = |voter: &Member| match replica.is_leader() {
            // A busy leader always has a new room whose entry 0 is in flight.
            true => self
                .find_defect(slot, voter.id)
                .is_some_and(|defect| defect != CopyDefect::Lagging || slot.length_samples.has_older_sample()),
            false => self.context.detector.is_suspected(voter.id),
        };
        replica.get_leader().is_some()
            && replica.is_voter(self.context.get_local().id)
            && (!replica.is_prefix_replicated()
                || replica.get_members().any(|voter| has_stopped(voter) || is_defective(voter)))
    }

    /// Returns false if the room has had no leader for so long that waiting for one would only keep `member_id` unready.
    fn is_recovery_awaited(&self, slot: &Slot, member_id: MemberId) -> bool {
        let (room, replica) = (&slot.room, slot.room.get_replica());
        let Some(since_us) = room.get_leaderless_since_us() else { return true };
        let has_answered = member_id == self.context.get_local().id || replica.has_answer(member_id);
        let max_pause_us = match replica.get_recoverability().filter(|_| !self.cluster.has_result(slot.room_id)) {
            Some(Recoverability::Recoverable) => return true,
            Some(Recoverability::Unknown) if !has_answered => return true,
            Some(Recoverability::NeedsClient) => MAX_AWAITED_PAUSE_US,
            _ if room.get_connection_count() > 0 => MAX_AWAITED_PAUSE_US,
            _ => MAX_AWAITED_RECOVERY_US,
        };
        self.context.now_us <= since_us + max_pause_us
    }

    /// Returns whether the room counts on a copy at the node of `member_id` that this run of it does not have yet.
    fn is_awaiting_copy(&self, slot: &Slot, member_id: MemberId) -> bool {
        let (now_us, room, replica) = (self.context.now_us, &slot.room, slot.room.get_replica());
        let has_earlier_run =
            replica.get_members().any(|voter| voter.id.node_id == member_id.node_id && voter.id != member_id);
        if room.get_ended_us().is_some() {
            return has_earlier_run && room.has_undelivered_frames(now_us);
        }
        if !self.is_recovery_awaited(slot, member_id) {
            return false;
        }
        let is_defective = || replica.is_leader() && self.find_defect(slot, member_id).is_some();
        has_earlier_run
            || replica.is_voter(member_id)
                && (replica.is_changing_membership() || !replica.is_prefix_replicated() || is_defective())
    }
}
