//! The local node's part of the directory: which nodes hold a room, and which room an idempotency key is bound to.
//! When a shard's owners change, the holders publish their rooms again, and the owners forward its keys. Only what no
//! holder would publish again is also kept on disk: stalled rooms, and the winner among several rooms of a key.

use std::collections::{BTreeMap, BTreeSet};

use arrayvec::ArrayVec;
use framelog_protocol::{Creation, Member, MemberId, NodeId, RoomId, ServerAddress};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::LocalRoom;
use crate::owner_scan::OwnerScan;
use crate::publisher::{Publication, RecordId};
use crate::view::{Shard, View};

pub(crate) const MAX_HOLDER_COUNT: usize = 6;
/// How long the publication of a live room and its key binding last. Holders renew them at half this time.
pub(crate) const PUBLICATION_LIFETIME_S: u32 = 600;
/// How long a promise without an accepted value lasts. It exceeds the life of any coordinator.
const PROMISE_LIFETIME_S: u32 = 10;
/// How long a node that only took part in a search keeps the result. Owners and holders keep it for the room's life.
const SEARCHED_BINDING_LIFETIME_S: u32 = 20;
/// For one key. Each is an attempt that was interrupted.
const MAX_STALLED_ROOM_COUNT: usize = 32;
const SWEEP_INTERVAL_S: u32 = 5;
/// The rooms that one call sweeps.
const SWEEP_BATCH_SIZE: usize = 4096;
/// These bits are 0 in the hash of a request without a key. It cannot be repeated, so it needs no search or majority.
pub(crate) const KEYLESS_HASH_MASK: u128 = (1 << 56) - 1;

/// Rooms that had no leader when a holder drained, each with its idempotency hash.
pub(crate) type StalledRooms = Vec<(RoomId, u128)>;

pub(crate) fn has_key(idempotency_hash: u128) -> bool {
    idempotency_hash & KEYLESS_HASH_MASK != 0
}

/// A Paxos ballot. The default is lower than any that a coordinator uses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Ballot {
    pub round: u32,
    /// Random, so that two coordinators never share a ballot.
    pub coordinator_id: u64,
}

impl Ballot {
    /// Marks a binding that a quorum is known to have accepted. It is higher than any that a coordinator uses.
    pub const CHOSEN: Self = Self { round: u32::MAX, coordinator_id: u64::MAX };
}

/// A room whose entry 0 is committed, with all that its tokens are derived from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct KeyBinding {
    pub room_id: RoomId,
    pub creation: Creation,
    pub client_addresses: Vec<ServerAddress>,
}

impl KeyBinding {
    pub fn new(room_id: RoomId, room: &LocalRoom) -> Self {
        let client_addresses = crate::host::list_client_addresses(&room.replicas, room.leader);
        let creation = Creation { leader_preference: None, ..room.history.get_creation().clone() };
        Self { room_id, creation, client_addresses }
    }
}

/// What one node knows of an idempotency hash.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum KeyEvidence {
    None,
    /// A replica that has not learned whether its entry 0 is committed, so its room may have tokens.
    Uncommitted,
    /// A room that has players has tokens, so it is the one that the hash is bound to.
    Replica {
        binding: KeyBinding,
        has_players: bool,
        has_ended: bool,
    },
    Accepted(Ballot, KeyBinding),
}

impl KeyEvidence {
    /// Returns a key that is greatest for the most reliable evidence.
    pub fn get_rank(&self) -> (u8, Ballot) {
        match self {
            Self::None => (0, Ballot::default()),
            Self::Uncommitted => (1, Ballot::default()),
            Self::Replica { has_players: false, has_ended, .. } => (3 - u8::from(*has_ended), Ballot::default()),
            Self::Accepted(ballot, _) => (4, *ballot),
            Self::Replica { has_players: true, .. } => (5, Ballot::default()),
        }
    }

    pub fn get_binding(&self) -> Option<&KeyBinding> {
        match self {
            Self::None | Self::Uncommitted => None,
            Self::Replica { binding, .. } | Self::Accepted(_, binding) => Some(binding),
        }
    }
}

#[derive(Default)]
struct KeyRecord {
    promised: Ballot,
    accepted: Option<(Ballot, Box<KeyBinding>)>,
    accepted_us: u64,
    /// Rooms that may have tokens, and whose last replica may have left with a draining node.
    stalled_room_ids: Vec<RoomId>,
    has_full_history: bool,
    /// A holder has published the room of `accepted` to this node.
    was_published: bool,
    /// The node has heard of two rooms for the key, or of an attempt that may have left one.
    is_contested: bool,
    expiry_s: u32,
    /// The hash of the owners that have been sent the binding.
    owners_hash: u64,
}

/// One node's publication of a room.
#[derive(Clone, Copy)]
struct Holder {
    member_id: MemberId,
    expiry_s: u32,
    /// When the room's retention ends by the local node's setting, if that is before `expiry_s`.
    local_expiry_s: u32,
}

impl Holder {
    fn is_running(&self, view: &View) -> bool {
        view.is_running(self.member_id)
    }
}

#[derive(Default)]
pub(crate) struct Directory {
    /// It can have millions of rooms, for which the growth of a hash table would stall the event loop.
    holders: BTreeMap<RoomId, ArrayVec<Holder, MAX_HOLDER_COUNT>>,
    /// The rooms that a coordinator has bound and no holder has published yet, each with its expiry.
    unpublished_rooms: FxHashMap<RoomId, u32>,
    keys: BTreeMap<u128, KeyRecord>,
    /// The members of `keys` that have stalled rooms.
    stalled_keys: BTreeSet<u128>,
    /// The chosen rooms of the contested members of `keys`. No holder knows which room has won.
    winning_rooms: BTreeMap<u128, RoomId>,
    key_scan: OwnerScan<u128>,
    next_sweep_s: u32,
    /// Where the unfinished sweep of `holders` continues.
    next_swept_room_id: Option<RoomId>,
}

fn convert_to_seconds(now_us: u64) -> u32 {
    (now_us / 1_000_000) as u32
}

impl Directory {
    pub fn get_record_count(&self) -> usize {
        self.holders.len() + self.keys.len()
    }

    /// `excess_retention_s` is by how much the holder's retention exceeds the local one.
    pub fn publish_holder(
        &mut self,
        now_us: u64,
        room_id: RoomId,
        member_id: MemberId,
        lifetime_s: u32,
        excess_retention_s: u32,
    ) {
        self.unpublished_rooms.remove(&room_id);
        let holders = self.holders.entry(room_id).or_default();
        let earlier = holders
            .iter()
            .position(|holder| holder.member_id.node_id == member_id.node_id)
            .map(|index| holders.remove(index));
        if lifetime_s > 0 {
            if holders.is_full() {
                holders.remove(0);
            }
            // A delayed publication of a live room must not shorten the retention that its end has published.
            let is_live = lifetime_s == PUBLICATION_LIFETIME_S;
            let min_expiry_s = earlier.filter(|_| is_live).map_or(0, |holder| holder.expiry_s);
            let expiry_s = (convert_to_seconds(now_us) + 1).saturating_add(lifetime_s).max(min_expiry_s);
            let local_expiry_s = if is_live { expiry_s } else { expiry_s.saturating_sub(excess_retention_s) };
            holders.push(Holder { member_id, expiry_s, local_expiry_s });
        }
    }

    /// Returns whether the room may exist although no holder lists it.
    pub fn is_unpublished(&self, room_id: RoomId) -> bool {
        let mut records = self.keys.range(Shard::from_room_id(room_id).get_hash_range());
        self.unpublished_rooms.contains_key(&room_id)
            || records.any(|(_, record)| record.stalled_room_ids.contains(&room_id))
    }

    pub fn has_binding(&self, room_id: RoomId) -> bool {
        let mut records = self.keys.range(Shard::from_room_id(room_id).get_hash_range());
        records.any(|(_, record)| record.accepted.as_ref().is_some_and(|(_, binding)| binding.room_id == room_id))
    }

    pub fn restart_owner_scan(&mut self) {
        self.key_scan.restart();
    }

    pub fn is_scanning_owners(&self) -> bool {
        self.key_scan.is_active()
    }

    /// Returns the next key to check, with the hash of the owners that have been sent its binding.
    pub fn poll_scanned_key(&mut self) -> Option<(RecordId, u64)> {
        let idempotency_hash = self.key_scan.poll_key(&self.keys)?;
        Some((RecordId::Key(idempotency_hash), self.keys[&idempotency_hash].owners_hash))
    }

    pub fn set_owners_hash(&mut self, idempotency_hash: u128, owners_hash: u64) {
        self.keys.entry(idempotency_hash).and_modify(|record| record.owners_hash = owners_hash);
    }

    /// Returns the record and its remaining lifetime.
    fn find_record(&self, now_us: u64, idempotency_hash: u128) -> Option<(&KeyRecord, u32)> {
        let record = self.keys.get(&idempotency_hash)?;
        Some((record, record.expiry_s.saturating_sub(convert_to_seconds(now_us))))
    }

    /// A binding that the node has only from a search is not lasting.
    pub fn has_lasting_binding(&self, now_us: u64, idempotency_hash: u128) -> bool {
        self.find_record(now_us, idempotency_hash)
            .is_some_and(|(record, lifetime_s)| record.accepted.is_some() && lifetime_s > SEARCHED_BINDING_LIFETIME_S)
    }

    /// Returns what the next owners of the key need, if anything. That includes a chosen binding from a search, which
    /// may be the last copy: established owners do not search.
    pub fn describe_key(&self, now_us: u64, idempotency_hash: u128) -> Option<Publication> {
        let (record, lifetime_s) = self.find_record(now_us, idempotency_hash)?;
        let is_chosen = matches!(record.accepted, Some((Ballot::CHOSEN, _)));
        if lifetime_s <= if is_chosen { 0 } else { SEARCHED_BINDING_LIFETIME_S } {
            return None;
        }
        let binding =
            record.accepted.as_ref().filter(|_| has_key(idempotency_hash)).map(|(_, binding)| binding.clone());
        let stalled_room_ids = record.stalled_room_ids.clone();
        (binding.is_some() || !stalled_room_ids.is_empty()).then_some(Publication::Key {
            idempotency_hash,
            lifetime_s,
            binding,
            is_chosen,
            stalled_room_ids,
        })
    }

    pub fn find_stalled_rooms(&self, idempotency_hash: u128) -> &[RoomId] {
        self.keys.get(&idempotency_hash).map_or(&[], |record| &record.stalled_room_ids)
    }

    pub fn list_stalled_rooms(&self) -> StalledRooms {
        let list_rooms = |&hash| self.find_stalled_rooms(hash).iter().map(move |room_id| (*room_id, hash));
        self.stalled_keys.iter().flat_map(list_rooms).collect()
    }

    /// Returns the keyed rooms whose holders have all stopped, so that nobody may renew their keys or publish them again.
    pub fn list_orphaned_rooms(&self, view: &View, local: &Member) -> StalledRooms {
        let has_running_holder =
            |room_id: &RoomId| self.holders.get(room_id).into_iter().flatten().any(|holder| holder.is_running(view));
        let has_recent_failure = view.get_entries().iter().any(|entry| entry.is_missing() && entry.is_voter);
        let mut rooms = StalledRooms::new();
        for (&hash, record) in self.keys.iter().filter(|(hash, _)| has_key(**hash)) {
            let bound_room_id = record.accepted.as_ref().map(|(_, binding)| binding.room_id).filter(|room_id| {
                self.holders.get(room_id).is_some_and(|holders| !holders.is_empty())
                    || has_recent_failure
                        && !record.was_published
                        && view.get_owners(Shard::from_idempotency_hash(hash)).contains(local)
            });
            let room_ids = record.stalled_room_ids.iter().copied().chain(bound_room_id);
            rooms.extend(room_ids.filter(|room_id| !has_running_holder(room_id)).map(|room_id| (room_id, hash)));
        }
        rooms
    }

    pub fn list_winning_rooms(&self) -> Vec<(RoomId, u128)> {
        self.winning_rooms.iter().map(|(hash, room_id)| (*room_id, *hash)).collect()
    }

    pub fn restore_winning_rooms(&mut self, now_us: u64, rooms: Vec<(RoomId, u128)>) {
        for (room_id, idempotency_hash) in rooms {
            self.renew_key(now_us, idempotency_hash, PUBLICATION_LIFETIME_S);
            self.winning_rooms.insert(idempotency_hash, room_id);
        }
    }

    pub fn count_winning_rooms(&self) -> usize {
        self.winning_rooms.len()
    }

    /// Notes an attempt whose room, if it started one, may appear only after a restart.
    pub fn record_interrupted_attempt(&mut self, idempotency_hash: u128) {
        if has_key(idempotency_hash) {
            self.keys.entry(idempotency_hash).and_modify(|record| record.is_contested = true);
        }
    }

    /// Returns whether the room was added.
    pub fn insert_stalled_room(
        &mut self,
        now_us: u64,
        idempotency_hash: u128,
        room_id: RoomId,
        lifetime_s: u32,
    ) -> bool {
        self.stalled_keys.insert(idempotency_hash);
        let record = self.renew_key(now_us, idempotency_hash, lifetime_s.min(PUBLICATION_LIFETIME_S));
        let room_ids = &mut record.stalled_room_ids;
        let is_added = room_ids.len() < MAX_STALLED_ROOM_COUNT && !room_ids.contains(&room_id);
        room_ids.extend(is_added.then_some(room_id));
        is_added
    }

    pub fn remove_stalled_room(&mut self, room_id: RoomId) {
        for (idempotency_hash, record) in self.keys.range_mut(Shard::from_room_id(room_id).get_hash_range()) {
            record.stalled_room_ids.retain(|stalled_id| *stalled_id != room_id);
            if record.stalled_room_ids.is_empty() {
                self.stalled_keys.remove(idempotency_hash);
            }
        }
    }

    /// A run that has stopped withdraws nothing, and its successor may have a lower retention. So its publications last
    /// only for the local retention.
    pub fn find_holders(&self, now_us: u64, room_id: RoomId, view: &View) -> ArrayVec<NodeId, MAX_HOLDER_COUNT> {
        let get_expiry_s =
            |holder: &Holder| if holder.is_running(view) { holder.expiry_s } else { holder.local_expiry_s };
        self.holders
            .get(&room_id)
            .into_iter()
            .flatten()
            .filter(|holder| get_expiry_s(holder) > convert_to_seconds(now_us))
            .map(|holder| holder.member_id.node_id)
            .collect()
    }

    pub fn find_binding(&self, idempotency_hash: u128) -> Option<KeyEvidence> {
        let (ballot, binding) = self.keys.get(&idempotency_hash)?.accepted.as_ref()?;
        Some(KeyEvidence::Accepted(*ballot, KeyBinding::clone(binding)))
    }

    /// Returns how long ago a coordinator's proposal was last accepted.
    pub fn get_proposal_age_us(&self, now_us: u64, idempotency_hash: u128) -> u64 {
        now_us - self.keys.get(&idempotency_hash).map_or(0, |record| record.accepted_us)
    }

    /// Returns whether the record began empty on an established owner, which `is_established` says of the present.
    pub fn update_history(&mut self, idempotency_hash: u128, is_established: bool) -> bool {
        self.keys.get_mut(&idempotency_hash).is_some_and(|record| {
            record.has_full_history = is_established && (record.has_full_history || record.accepted.is_none());
            record.has_full_history
        })
    }

    fn renew_key(&mut self, now_us: u64, idempotency_hash: u128, lifetime_s: u32) -> &mut KeyRecord {
        let record = self.keys.entry(idempotency_hash).or_default();
        record.expiry_s = record.expiry_s.max(convert_to_seconds(now_us) + lifetime_s);
        record
    }

    /// Stores a holder's binding at the lowest ballot. Any value that a coordinator proposed takes precedence, so this
    /// only restores what restarts have erased, or lets a retry adopt the room of a coordinator that crashed.
    pub fn publish_binding(&mut self, now_us: u64, binding: Box<KeyBinding>, lifetime_s: u32, is_established: bool) {
        let idempotency_hash = binding.creation.idempotency_hash;
        let record = self.renew_key(now_us, idempotency_hash, lifetime_s.min(PUBLICATION_LIFETIME_S));
        record.has_full_history |= is_established && record.accepted.is_none();
        let (ballot, accepted) = record.accepted.get_or_insert_with(|| (Ballot::default(), binding.clone()));
        let (ballot, accepted_id) = (*ballot, accepted.room_id);
        record.is_contested |= accepted_id != binding.room_id;
        if record.is_contested && ballot == Ballot::CHOSEN {
            self.winning_rooms.insert(idempotency_hash, accepted_id);
        } else if self.winning_rooms.get(&idempotency_hash) == Some(&binding.room_id) && ballot != Ballot::CHOSEN {
            self.mark_chosen(binding);
        }
        let is_published = self.holders.contains_key(&accepted_id);
        self.keys.entry(idempotency_hash).and_modify(|record| record.was_published |= is_published);
    }

    /// Does nothing if the node has no record of the key.
    pub fn mark_chosen(&mut self, binding: Box<KeyBinding>) {
        if let Some(record) = self.keys.get_mut(&binding.creation.idempotency_hash) {
            record.is_contested |= record.accepted.as_ref().is_some_and(|(_, other)| other.room_id != binding.room_id);
            if record.is_contested {
                self.winning_rooms.insert(binding.creation.idempotency_hash, binding.room_id);
            }
            record.accepted = Some((Ballot::CHOSEN, binding));
        }
    }

    /// Returns the accepted value, or the higher ballot that was already promised. Any ballot gets a chosen value.
    pub fn promise_ballot(
        &mut self,
        now_us: u64,
        idempotency_hash: u128,
        ballot: Ballot,
    ) -> Result<Option<(Ballot, KeyBinding)>, Ballot> {
        let record = self.renew_key(now_us, idempotency_hash, PROMISE_LIFETIME_S);
        if ballot < record.promised && !matches!(record.accepted, Some((Ballot::CHOSEN, _))) {
            return Err(record.promised);
        }
        let earlier_ballot = record.promised;
        record.promised = earlier_ballot.max(ballot);
        let accepted = record.accepted.as_ref().map(|(ballot, binding)| (*ballot, KeyBinding::clone(binding)));
        if accepted.is_none() && ![0, ballot.coordinator_id].contains(&earlier_ballot.coordinator_id) {
            self.record_interrupted_attempt(idempotency_hash);
        }
        Ok(accepted)
    }

    /// Fails with the higher ballot that was already promised.
    pub fn accept_binding(
        &mut self,
        now_us: u64,
        ballot: Ballot,
        binding: KeyBinding,
        is_owner: bool,
    ) -> Result<(), Ballot> {
        let lifetime_s = if is_owner { PUBLICATION_LIFETIME_S } else { SEARCHED_BINDING_LIFETIME_S };
        let record = self.renew_key(now_us, binding.creation.idempotency_hash, lifetime_s);
        if ballot < record.promised {
            return Err(record.promised);
        }
        record.promised = ballot;
        if let Some((Ballot::CHOSEN, chosen)) = &record.accepted {
            return if chosen.room_id == binding.room_id { Ok(()) } else { Err(ballot) };
        }
        record.accepted_us = now_us;
        let (room_id, expiry_s) = (binding.room_id, record.expiry_s);
        let earlier = record.accepted.replace((ballot, Box::new(binding)));
        record.is_contested |= earlier.as_ref().is_some_and(|(_, earlier)| earlier.room_id != room_id);
        if earlier.is_none_or(|(_, earlier)| earlier.room_id != room_id) && !self.holders.contains_key(&room_id) {
            self.unpublished_rooms.insert(room_id, expiry_s);
        }
        Ok(())
    }

    pub fn is_sweep_due(&self, now_us: u64) -> bool {
        convert_to_seconds(now_us) >= self.next_sweep_s
    }

    pub fn remove_expired(&mut self, now_us: u64) {
        let now_s = convert_to_seconds(now_us);
        if self.is_sweep_due(now_us) {
            self.next_sweep_s = now_s + SWEEP_INTERVAL_S;
            self.keys.retain(|_, record| record.expiry_s >= now_s);
            self.stalled_keys.retain(|idempotency_hash| self.keys.contains_key(idempotency_hash));
            self.next_swept_room_id.get_or_insert(RoomId(0));
            self.winning_rooms.retain(|idempotency_hash, _| self.keys.contains_key(idempotency_hash));
            self.unpublished_rooms.retain(|_, expiry_s| *expiry_s >= now_s);
            self.unpublished_rooms.shrink_to_fit();
        }
        self.sweep_holders(now_s);
    }

    fn sweep_holders(&mut self, now_s: u32) {
        let Some(first_room_id) = self.next_swept_room_id else { return };
        let (mut rooms, mut expired_room_ids) = (self.holders.range_mut(first_room_id..), Vec::new());
        for (room_id, holders) in rooms.by_ref().take(SWEEP_BATCH_SIZE) {
            holders.retain(|holder| holder.expiry_s >= now_s);
            expired_room_ids.extend(holders.is_empty().then_some(*room_id));
        }
        self.next_swept_room_id = rooms.next().map(|(room_id, _)| *room_id);
        expired_room_ids.iter().for_each(|room_id| _ = self.holders.remove(room_id));
    }
}

#[cfg(test)]
mod tests {
    use framelog_protocol::{BootId, ServerId};

    use super::*;

    #[test]
    fn a_sweep_of_many_rooms_is_spread_over_calls_and_reaches_every_room() {
        let mut directory = Directory::default();
        let member_id = MemberId { node_id: NodeId { server_id: ServerId(0), thread_index: 0 }, boot_id: BootId(1) };
        for index in 0..100_000 {
            directory.publish_holder(0, RoomId(index), member_id, if index % 2 == 0 { 1 } else { 1000 }, 0);
        }
        directory.remove_expired(10_000_000);
        assert!(directory.get_record_count() > 90_000, "one call visited over a fifth of the rooms");
        (0..100).for_each(|_| directory.remove_expired(10_000_000));
        assert_eq!(directory.get_record_count(), 50_000);
    }
}
