//! A follower's short appends, kept outside its replica so that an append loads no replica into the cache.
//!
//! A buffer accepts only what [`Replica::handle_short_append`] would accept, and writes the same record to the WAL. Applying it
//! leaves the replica as those calls would have. See journal/performance/dense-path.md.

use arrayvec::ArrayVec;
use framelog_protocol::{MemberId, Reader, split_entries};

use super::{Replica, RoleState};
use crate::record::write_entries;
use crate::segment::Segment;
use crate::{Handle, Host, ReceivedAppend};

/// About 15 frames of four players. With the other fields and the room's, a buffer then fills three cache lines.
const CAPACITY_BYTES: usize = 108;

/// The entries that follow a replica's log. They are acknowledged, so [`Replica::apply_buffer`] must precede every other
/// call of that replica that changes it or sends a message.
#[derive(Clone, Debug, Hash)]
pub struct AppendBuffer {
    handle: Handle,
    leader_id: MemberId,
    /// The WAL batch with the newest entry. All entries before `last_append_start` are durable.
    write_sequence: u64,
    last_append_start: u32,
    length: u32,
    commit_length: u32,
    bytes: ArrayVec<u8, CAPACITY_BYTES>,
}

impl AppendBuffer {
    #[inline]
    pub fn get_commit_length(&self) -> u32 {
        self.commit_length
    }

    /// Iterates over the payloads of the entries that follow the replica's log.
    pub fn iter_payloads(&self) -> impl Iterator<Item = &[u8]> {
        split_entries(&self.bytes).map(|payload| payload.expect("a buffer holds whole entries"))
    }

    /// Takes the entries of `append` if they directly follow the durable ones, fit, and all pass `accepts_payload`. Otherwise it
    /// changes nothing and returns false, and `append` is for the replica.
    #[inline]
    pub fn push_append(
        &mut self,
        sender_id: MemberId,
        append: &ReceivedAppend,
        accepts_payload: impl Fn(&[u8]) -> bool,
        host: &mut impl Host,
    ) -> bool {
        let Ok(mut segment) = Segment::decode(&mut Reader::new(append.segment_bytes)) else { return false };
        let is_accepted = (self.handle, self.leader_id) == (append.handle, sender_id)
            && segment.start == self.length
            && segment.end > segment.start
            && segment.control.is_none()
            && self.write_sequence <= host.get_synced_sequence()
            && split_entries(segment.bytes).all(|payload| payload.is_ok_and(&accepts_payload))
            && self.bytes.try_extend_from_slice(segment.bytes).is_ok();
        if is_accepted {
            segment.commit_length = segment.commit_length.max(self.commit_length);
            self.write_sequence = write_entries(&segment, host);
            (self.last_append_start, self.length) = (segment.start, segment.end);
            self.commit_length = segment.commit_length;
        }
        is_accepted
    }

    /// Returns whether an append of the size of `append` fits.
    #[inline]
    pub fn has_capacity(&self, append: &ReceivedAppend) -> bool {
        append.segment_bytes.len() <= self.bytes.remaining_capacity()
    }
}

impl Replica {
    /// Returns an empty buffer for the next appends, if this is a follower to which they would only add entries. The buffer
    /// must take none from [`Self::get_next_deadline_us`] on.
    #[inline]
    pub fn create_buffer(&self) -> Option<AppendBuffer> {
        let RoleState::Follower(follower) = &self.role else { return None };
        let length = self.log.get_length();
        let is_steady = self.state.has_joined
            && self.has_prefix()
            && self.log.get_last_position().ballot == self.state.ballot
            && self.log.has_capacity(CAPACITY_BYTES)
            && self.storage.is_promise_durable();
        Some(AppendBuffer {
            handle: follower.get_handle_if_acknowledged(length).filter(|_| is_steady)?,
            leader_id: follower.leader.id,
            write_sequence: self.storage.find_write_sequence(length)?,
            last_append_start: 0,
            length,
            commit_length: self.commit_length,
            bytes: ArrayVec::new(),
        })
    }

    /// Adds the entries of `buffer` to the log. The replica must be unchanged since [`Self::create_buffer`].
    pub fn apply_buffer(&mut self, buffer: &AppendBuffer) {
        let AppendBuffer { length: end, commit_length, ref bytes, .. } = *buffer;
        let RoleState::Follower(follower) = &mut self.role else { unreachable!("only a follower has a buffer") };
        if bytes.is_empty() {
            return;
        }
        let segment = Segment { start: self.log.get_length(), end, commit_length, control: None, bytes };
        self.log.merge(&segment, self.commit_length);
        assert_eq!(self.log.get_length(), end, "the log has changed since its buffer was created");
        follower.record_buffered_appends(end);
        self.storage.replace_writes(buffer.last_append_start, buffer.write_sequence, end);
        self.commit_length = commit_length;
    }
}
