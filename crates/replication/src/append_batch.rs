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

const _: () = assert!(MAX_APPEND_COUNT <= u8::MAX as usize);

#[derive(Clone, Debug, Hash)]
struct PeerBatches {
    open_bytes: Vec<u8>,
    open_appends: Vec<SentAppend>,
    open_number: u64,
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
            self.unacknowledged.drain(..self.unacknowledged.len().saturating_sub(MAX_UNACKNOWLEDGED_COUNT));
            self.unacknowledged.push_back((self.open_number, self.open_appends.clone()));
            self.open_appends.clear();
            self.is_active = true;
        }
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
        let ShortAppend { handle, segment, unstable_count } = *append;
        peer.open_appends.push(SentAppend {
            slot_index,
            handle,
            length: segment.end,
            commit_length: segment.commit_length,
            stable_length: segment.commit_length - unstable_count,
            is_rejected: false,
        });
    }

    pub fn flush(&mut self, mut send: impl FnMut(&Member, &[u8])) {
        self.peers.iter_mut().for_each(|peer| peer.send_open_batch(&mut send));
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
