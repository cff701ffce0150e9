//! The short appends of many rooms in one message, and the one acknowledgement that answers them all.
//!
//! ```text
//! batch           = number:varint append*
//! acknowledgement = number:varint rejected_index:u8*
//! ```
//!
//! An acknowledgement is sent once the accepted appends are durable, and says so of every append that it does not list.
//! A boot never uses a number twice. The caller must deliver both messages only to the boot that they are addressed to.

use std::collections::VecDeque;

use arrayvec::ArrayVec;
use framelog_protocol::{DecodeError, Member, MemberId, Reader, Writer};

use crate::{MAX_MESSAGE_BYTES, ReceivedAppend, SentAppend, ShortAppend};

/// A full batch leaves space for a heartbeat in its datagram.
const MAX_BATCH_BYTES: usize = MAX_MESSAGE_BYTES;
/// An append has at least 7 bytes.
const MAX_APPEND_COUNT: usize = MAX_BATCH_BYTES / 7;
/// About a second of a busy link. The leaders of a forgotten batch time out, as if it were lost.
const MAX_UNACKNOWLEDGED_COUNT: usize = 1024;
/// A batch that this many later ones have overtaken is forgotten.
const MAX_REORDERING_COUNT: usize = 16;

/// A smaller batch may wait until this long after the previous one to its peer. See journal/scale/small-batches.md.
const MIN_URGENT_APPEND_COUNT: usize = 6;
const SMALL_BATCH_INTERVAL_US: u64 = 2500;

const _: () = assert!(MAX_APPEND_COUNT <= u8::MAX as usize);

#[derive(Clone, Debug, Hash)]
struct PeerBatches {
    open_bytes: Vec<u8>,
    open_appends: Vec<SentAppend>,
    open_number: u64,
    /// Until when a small batch may wait.
    due_us: u64,
    /// Each with its number, oldest first.
    unacknowledged: VecDeque<(u64, Vec<SentAppend>)>,
    /// Whether a batch was sent since [`BatchSender::remove_idle_peers`].
    is_active: bool,
    member: Member,
}

impl PeerBatches {
    fn send_open_batch(&mut self, mut send: impl FnMut(&Member, &[u8])) {
        if !self.open_appends.is_empty() {
            send(&self.member, &self.open_bytes);
            self.close_batch();
        }
    }

    fn close_batch(&mut self) {
        self.unacknowledged.drain(..self.unacknowledged.len().saturating_sub(MAX_UNACKNOWLEDGED_COUNT));
        self.unacknowledged.push_back((self.open_number, self.open_appends.clone()));
        self.open_appends.clear();
        self.is_active = true;
    }
}

/// The batches of all rooms that one boot of a node leads. Each `send` argument transmits one batch.
#[derive(Clone, Debug, Default, Hash)]
pub struct BatchSender {
    /// One for each of `peers`. A node has few, so a scan is cheaper than a hash.
    peer_ids: Vec<MemberId>,
    peers: Vec<PeerBatches>,
    last_number: u64,
}

impl BatchSender {
    #[inline]
    fn find_peer_index(&self, member_id: MemberId) -> Option<usize> {
        self.peer_ids.iter().position(|id| id.boot_id == member_id.boot_id && id.node_id == member_id.node_id)
    }

    #[cold]
    fn add_peer(&mut self, member: &Member) -> usize {
        self.peer_ids.push(member.id);
        self.peers.push(PeerBatches {
            open_bytes: Vec::new(),
            open_appends: Vec::new(),
            open_number: 0,
            due_us: 0,
            unacknowledged: VecDeque::new(),
            is_active: true,
            member: *member,
        });
        self.peers.len() - 1
    }

    /// Adds `append`, of the local room in `slot_index`, to the open batch for `recipient`.
    #[inline]
    pub fn add_append(
        &mut self,
        recipient: &Member,
        slot_index: u32,
        append: &ShortAppend,
        mut send: impl FnMut(&Member, &[u8]),
    ) {
        let peer_index = self.find_peer_index(recipient.id).unwrap_or_else(|| self.add_peer(recipient));
        let peer = &mut self.peers[peer_index];
        loop {
            if peer.open_appends.is_empty() {
                self.last_number += 1;
                peer.open_number = self.last_number;
                peer.open_bytes.clear();
                peer.open_bytes.write_varint(peer.open_number);
            }
            let old_length = peer.open_bytes.len();
            append.encode(&mut peer.open_bytes);
            if peer.open_bytes.len() <= MAX_BATCH_BYTES || peer.open_appends.is_empty() {
                break;
            }
            peer.open_bytes.truncate(old_length);
            peer.send_open_batch(&mut send);
        }
        let ShortAppend { handle, segment } = *append;
        peer.open_appends.push(SentAppend {
            slot_index,
            handle,
            length: segment.end,
            commit_length: segment.commit_length,
            is_rejected: false,
        });
    }

    /// Offers each open batch to `try_send`, which may refuse it only if its last argument, `may_wait`, is true. Returns
    /// when the first refused batch is due.
    pub fn flush(&mut self, now_us: u64, mut try_send: impl FnMut(&Member, &[u8], bool) -> bool) -> Option<u64> {
        let flush_peer = |peer: &mut PeerBatches| {
            let may_wait = now_us < peer.due_us && peer.open_appends.len() < MIN_URGENT_APPEND_COUNT;
            if !try_send(&peer.member, &peer.open_bytes, may_wait) {
                return Some(peer.due_us);
            }
            peer.close_batch();
            peer.due_us = now_us + SMALL_BATCH_INTERVAL_US;
            None
        };
        self.peers.iter_mut().filter(|peer| !peer.open_appends.is_empty()).filter_map(flush_peer).min()
    }

    /// Sends the open batch for `recipient_id`, so that a later message does not overtake it.
    pub fn flush_peer(&mut self, recipient_id: MemberId, send: impl FnMut(&Member, &[u8])) {
        if let Some(index) = self.find_peer_index(recipient_id) {
            self.peers[index].send_open_batch(send);
        }
    }

    /// Returns the appends that the acknowledgement in `bytes` answers, or none if their batch is unknown. Pass each to
    /// [`Replica::handle_append_result`](crate::Replica::handle_append_result).
    pub fn handle_acknowledgement(
        &mut self,
        sender_id: MemberId,
        bytes: &[u8],
    ) -> Result<Vec<SentAppend>, DecodeError> {
        let mut reader = Reader::new(bytes);
        let number: u64 = reader.read_varint()?;
        let Some(peer_index) = self.find_peer_index(sender_id) else { return Ok(Vec::new()) };
        let batches = &mut self.peers[peer_index].unacknowledged;
        let Ok(index) = batches.binary_search_by_key(&number, |batch| batch.0) else { return Ok(Vec::new()) };
        let (_, mut appends) = batches.remove(index).expect("index is that of a batch");
        batches.drain(..index.saturating_sub(MAX_REORDERING_COUNT));
        for &index in reader.read_remaining() {
            let append = appends.get_mut(usize::from(index)).ok_or(DecodeError::Invalid("rejected append index"))?;
            append.is_rejected = true;
        }
        Ok(appends)
    }

    /// Forgets the peers that got no batch since the previous call.
    pub fn remove_idle_peers(&mut self) {
        self.peers.retain_mut(|peer| std::mem::take(&mut peer.is_active) || !peer.open_appends.is_empty());
        self.peer_ids = self.peers.iter().map(|peer| peer.member.id).collect();
    }
}

/// A received batch.
#[derive(Debug)]
pub struct AppendBatch<'a> {
    number: u64,
    appends: ArrayVec<ReceivedAppend<'a>, MAX_APPEND_COUNT>,
}

impl<'a> AppendBatch<'a> {
    #[inline(always)]
    pub fn decode(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(bytes);
        let mut batch = Self { number: reader.read_varint()?, appends: ArrayVec::new() };
        while !reader.is_empty() {
            let append = ReceivedAppend::decode(&mut reader)?;
            batch.appends.try_push(append).map_err(|_| DecodeError::Invalid("append count of a batch"))?;
        }
        Ok(batch)
    }

    pub fn get_appends(&self) -> &[ReceivedAppend<'a>] {
        &self.appends
    }

    /// Passes each append to `handle_append`, which returns whether a replica has accepted it. Returns the acknowledgement.
    #[inline]
    pub fn apply(&self, mut handle_append: impl FnMut(&ReceivedAppend) -> bool) -> Vec<u8> {
        let mut acknowledgement = Vec::new();
        acknowledgement.write_varint(self.number);
        for (index, append) in (0..).zip(&self.appends) {
            if !handle_append(append) {
                acknowledgement.push(index);
            }
        }
        acknowledgement
    }
}

/// The acknowledgements that wait for a WAL sync, each with its WAL sequence and its recipient.
#[derive(Clone, Debug, Default, Hash)]
pub struct AcknowledgementQueue(VecDeque<(u64, Member, Vec<u8>)>);

impl AcknowledgementQueue {
    /// `wal_sequence` is that of the newest record after [`AppendBatch::apply`] has returned `acknowledgement`.
    pub fn push(&mut self, wal_sequence: u64, recipient: &Member, acknowledgement: Vec<u8>) {
        self.0.push_back((wal_sequence, *recipient, acknowledgement));
    }

    /// Passes the acknowledgements whose appends are durable to `send`.
    pub fn send_durable(&mut self, synced_sequence: u64, mut send: impl FnMut(&Member, &[u8])) {
        let durable_count = self.0.partition_point(|(wal_sequence, ..)| *wal_sequence <= synced_sequence);
        self.0.drain(..durable_count).for_each(|(_, recipient, bytes)| send(&recipient, &bytes));
    }
}

#[cfg(test)]
mod tests {
    use framelog_protocol::{BootId, NodeId, ServerId, Zone};

    use super::*;
    use crate::HandleIssuer;
    use crate::segment::Segment;

    fn create_peer() -> Member {
        let id = MemberId { node_id: NodeId { server_id: ServerId(1), thread_index: 0 }, boot_id: BootId(1) };
        let address = ([127, 0, 0, 1], 7000).into();
        Member { id, zone: Zone::new(), peer_address: address, client_address: address.into() }
    }

    fn add_appends(sender: &mut BatchSender, append_count: u32, mut send: impl FnMut(&Member, &[u8])) {
        let segment = &Segment { start: 1, end: 2, commit_length: 1, control: None, bytes: &[1, 7] };
        for slot_index in 0..append_count {
            let handle = HandleIssuer::default().issue_handle(slot_index).unwrap();
            sender.add_append(&create_peer(), slot_index, &ShortAppend { handle, segment }, &mut send);
        }
    }

    #[test]
    fn rejections_reach_their_rooms_across_full_and_reordered_batches_and_only_once() {
        let (mut sender, mut batches, mut results) = (BatchSender::default(), Vec::new(), Vec::new());
        add_appends(&mut sender, 500, |_, bytes| batches.push(bytes.to_vec()));
        sender.flush_peer(create_peer().id, |_, bytes| batches.push(bytes.to_vec()));
        assert!(batches.len() == 4 && batches.iter().all(|batch| batch.len() <= MAX_BATCH_BYTES));
        for batch in batches.iter().rev().chain(&batches) {
            let bytes = AppendBatch::decode(batch).unwrap().apply(|append| append.handle.get_slot_index() % 3 > 0);
            let appends = sender.handle_acknowledgement(create_peer().id, &bytes).unwrap();
            results.extend(appends.iter().map(|append| (append.slot_index, append.is_rejected)));
        }
        results.sort_unstable();
        assert!(results.into_iter().eq((0..500).map(|index| (index, index % 3 == 0))));
    }

    #[test]
    fn only_a_small_batch_soon_after_another_may_wait() {
        let mut sender = BatchSender::default();
        let deadlines_us =
            [(0, 1), (1000, 1), (2000, 4), (2100, 1), (3000, 1), (4600, 0), (9000, 1)].map(|(now_us, append_count)| {
                add_appends(&mut sender, append_count, |_, _| unreachable!());
                sender.flush(now_us, |_, _, may_wait| !may_wait)
            });
        assert_eq!(deadlines_us, [None, Some(2500), Some(2500), None, Some(4600), None, None]);
    }
}
