//! Delivers the local node's directory records to their owners, in acknowledged batches.
//!
//! Each owner has its own queue, so one that does not answer delays no other.

use std::collections::{BTreeMap, BTreeSet};

use framelog_protocol::{Member, MemberId, RoomId, ServerId};
use serde::{Deserialize, Serialize};

use crate::message::{Context, Message};
use crate::view::{Shard, View};

/// A publication has up to 15 bytes.
const MAX_BATCH_LENGTH: usize = 53;
/// The unacknowledged batches for one owner.
const MAX_BATCH_COUNT: usize = 8;
const MIN_RETRANSMIT_INTERVAL_US: u64 = 40_000;
const MAX_RETRANSMIT_INTERVAL_US: u64 = 640_000;

/// Names a record. The order is the order of publication.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum RecordId {
    LiveRoom(RoomId),
    EndedRoom(RoomId),
}

impl RecordId {
    pub fn get_room_id(self) -> RoomId {
        let (Self::LiveRoom(room_id) | Self::EndedRoom(room_id)) = self;
        room_id
    }

    pub fn get_shard(self) -> Shard {
        Shard::from_room_id(self.get_room_id())
    }
}

/// The sender holds the room for `lifetime_s` more; 0 withdraws it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Publication {
    pub room_id: RoomId,
    pub lifetime_s: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum PublicationMessage {
    Batch { batch_id: u64, publications: Vec<Publication> },
    Acknowledgement { batch_id: u64 },
}

struct Batch {
    batch_id: u64,
    record_ids: Vec<RecordId>,
    publications: Vec<Publication>,
    created_us: u64,
    next_transmission_us: u64,
    retransmit_interval_us: u64,
}

struct OwnerQueue {
    owner: Member,
    unsent_records: BTreeSet<RecordId>,
    batches: Vec<Batch>,
}

impl OwnerQueue {
    fn iter_records(&self) -> impl Iterator<Item = RecordId> {
        self.unsent_records.iter().chain(self.batches.iter().flat_map(|batch| &batch.record_ids)).copied()
    }

    fn count_records(&self) -> usize {
        self.unsent_records.len() + self.batches.iter().map(|batch| batch.record_ids.len()).sum::<usize>()
    }

    fn add_batch(&mut self, now_us: u64, batch_id: u64, get_lifetime_s: impl Fn(RoomId) -> u32) {
        let record_ids = Vec::from_iter(std::iter::from_fn(|| self.unsent_records.pop_first()).take(MAX_BATCH_LENGTH));
        let room_ids = record_ids.iter().map(|record_id| record_id.get_room_id());
        let publications =
            room_ids.map(|room_id| Publication { room_id, lifetime_s: get_lifetime_s(room_id) }).collect();
        let retransmit_interval_us = MIN_RETRANSMIT_INTERVAL_US;
        self.batches.push(Batch {
            batch_id,
            record_ids,
            publications,
            created_us: now_us,
            next_transmission_us: now_us,
            retransmit_interval_us,
        });
    }
}

pub(crate) struct Publisher {
    /// Only the owners that have unacknowledged records.
    queues: BTreeMap<MemberId, OwnerQueue>,
    next_batch_id: u64,
}

impl Publisher {
    /// `first_batch_id` is random, so that a late acknowledgement to an earlier run matches no batch.
    pub fn new(first_batch_id: u64) -> Self {
        Self { queues: BTreeMap::new(), next_batch_id: first_batch_id }
    }

    pub fn is_idle(&self) -> bool {
        self.queues.is_empty()
    }

    pub fn enqueue_record(&mut self, record_id: RecordId, owners: &[Member]) {
        for owner in owners {
            let create_queue = || OwnerQueue { owner: *owner, unsent_records: BTreeSet::new(), batches: Vec::new() };
            self.queues.entry(owner.id).or_insert_with(create_queue).unsent_records.insert(record_id);
        }
    }

    /// Call it once every record has been enqueued for its owners in `view`.
    pub fn remove_departed_owners(&mut self, view: &View) {
        self.queues.retain(|owner_id, _| !view.is_departed(*owner_id));
    }

    /// Returns the time since the batch was first sent, unless it was acknowledged before.
    pub fn handle_acknowledgement(&mut self, now_us: u64, owner_id: MemberId, batch_id: u64) -> Option<u64> {
        let queue = self.queues.get_mut(&owner_id)?;
        let batch = queue.batches.remove(queue.batches.iter().position(|batch| batch.batch_id == batch_id)?);
        if queue.batches.is_empty() && queue.unsent_records.is_empty() {
            self.queues.remove(&owner_id);
        }
        Some(now_us - batch.created_us)
    }

    /// Sends new batches and repeats those that are overdue.
    pub fn send_batches(&mut self, context: &mut Context, view: &View, get_lifetime_s: impl Fn(RoomId) -> u32) {
        for queue in self.queues.values_mut() {
            while !queue.unsent_records.is_empty() && queue.batches.len() < MAX_BATCH_COUNT {
                self.next_batch_id += 1;
                queue.add_batch(context.now_us, self.next_batch_id, &get_lifetime_s);
            }
            let now_us = context.now_us;
            for batch in queue.batches.iter_mut().filter(|batch| now_us >= batch.next_transmission_us) {
                batch.next_transmission_us = now_us + context.round_trip_us + batch.retransmit_interval_us;
                batch.retransmit_interval_us = (2 * batch.retransmit_interval_us).min(MAX_RETRANSMIT_INTERVAL_US);
                let (batch_id, publications) = (batch.batch_id, batch.publications.clone());
                let message = Message::Publication(PublicationMessage::Batch { batch_id, publications });
                if now_us > batch.created_us {
                    context.relay_request(view, &queue.owner, &message, true);
                }
                context.send_message(&queue.owner, message);
            }
        }
    }

    /// Returns the unacknowledged records, except for the server that is furthest behind and is not `required_server`.
    /// The records for that server have reached two other owners.
    pub fn iter_pending_records(&self, required_server: ServerId) -> impl Iterator<Item = RecordId> {
        let get_server = |queue: &OwnerQueue| queue.owner.id.node_id.server_id;
        let optional_queues = self.queues.values().filter(|queue| get_server(queue) != required_server);
        let ignored_server = optional_queues.max_by_key(|queue| queue.count_records()).map(get_server);
        let queues = self.queues.values().filter(move |queue| Some(get_server(queue)) != ignored_server);
        queues.flat_map(OwnerQueue::iter_records)
    }
}
