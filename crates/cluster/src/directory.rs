//! The local node's part of the directory: which nodes hold a room, and which room an idempotency key is bound to.
//! All of it is soft state that the holders publish again when a shard's owners change.

use std::net::SocketAddr;

use arrayvec::ArrayVec;
use framelog_protocol::{Creation, NodeId, RoomId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::LocalRoom;

pub(crate) const MAX_HOLDER_COUNT: usize = 6;
/// How long the publication of a live room and its key binding last. Holders renew them at half this time.
pub(crate) const PUBLICATION_LIFETIME_S: u32 = 600;
/// How long a promise without an accepted value lasts. It exceeds the life of any coordinator.
const PROMISE_LIFETIME_S: u32 = 10;
/// How long a node that only took part in a search keeps the result. Owners and holders keep it for the room's life.
const SEARCHED_BINDING_LIFETIME_S: u32 = 20;
const SWEEP_INTERVAL_S: u32 = 5;

/// A Paxos ballot. The default is lower than any that a coordinator uses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Ballot {
    pub round: u32,
    /// Random, so that two coordinators never share a ballot.
    pub coordinator_id: u64,
}

/// A room whose entry 0 is committed, with all that its tokens are derived from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct KeyBinding {
    pub room_id: RoomId,
    pub creation: Creation,
    pub client_addresses: Vec<SocketAddr>,
}

impl KeyBinding {
    pub fn new(room_id: RoomId, room: &LocalRoom) -> Self {
        let client_addresses = crate::host::list_client_addresses(&room.replicas, room.leader);
        Self { room_id, creation: room.history.get_creation().clone(), client_addresses }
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
    has_full_history: bool,
    expiry_s: u32,
}

#[derive(Default)]
pub(crate) struct Directory {
    /// Each holder with the time at which its publication expires.
    holders: FxHashMap<RoomId, ArrayVec<(NodeId, u32), MAX_HOLDER_COUNT>>,
    keys: FxHashMap<u128, KeyRecord>,
    next_sweep_s: u32,
}

fn convert_to_seconds(now_us: u64) -> u32 {
    (now_us / 1_000_000) as u32
}

impl Directory {
    pub fn get_record_count(&self) -> usize {
        self.holders.len() + self.keys.len()
    }

    pub fn publish_holder(&mut self, now_us: u64, room_id: RoomId, node_id: NodeId, lifetime_s: u32) {
        let holders = self.holders.entry(room_id).or_default();
        holders.retain(|holder| holder.0 != node_id);
        if lifetime_s > 0 {
            if holders.is_full() {
                holders.remove(0);
            }
            holders.push((node_id, convert_to_seconds(now_us).saturating_add(lifetime_s)));
        }
    }

    pub fn find_holders(&self, room_id: RoomId) -> ArrayVec<NodeId, MAX_HOLDER_COUNT> {
        self.holders.get(&room_id).into_iter().flatten().map(|holder| holder.0).collect()
    }

    pub fn find_binding(&self, idempotency_hash: u128) -> Option<KeyEvidence> {
        let (ballot, binding) = self.keys.get(&idempotency_hash)?.accepted.as_ref()?;
        Some(KeyEvidence::Accepted(*ballot, KeyBinding::clone(binding)))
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
    pub fn publish_binding(&mut self, now_us: u64, binding: KeyBinding) {
        let record = self.renew_key(now_us, binding.creation.idempotency_hash, PUBLICATION_LIFETIME_S);
        record.accepted.get_or_insert_with(|| (Ballot::default(), Box::new(binding)));
    }

    /// Returns the accepted value, or the higher ballot that was already promised.
    pub fn promise_ballot(
        &mut self,
        now_us: u64,
        idempotency_hash: u128,
        ballot: Ballot,
    ) -> Result<Option<(Ballot, KeyBinding)>, Ballot> {
        let record = self.renew_key(now_us, idempotency_hash, PROMISE_LIFETIME_S);
        if ballot < record.promised {
            return Err(record.promised);
        }
        record.promised = ballot;
        Ok(record.accepted.as_ref().map(|(ballot, binding)| (*ballot, KeyBinding::clone(binding))))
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
        record.accepted = Some((ballot, Box::new(binding)));
        Ok(())
    }

    pub fn remove_expired(&mut self, now_us: u64) {
        let now_s = convert_to_seconds(now_us);
        if now_s >= self.next_sweep_s {
            self.next_sweep_s = now_s + SWEEP_INTERVAL_S;
            self.keys.retain(|_, record| record.expiry_s >= now_s);
            self.holders.retain(|_, holders| {
                holders.retain(|holder| holder.1 >= now_s);
                !holders.is_empty()
            });
            self.keys.shrink_to(2 * self.keys.len());
        }
    }
}
