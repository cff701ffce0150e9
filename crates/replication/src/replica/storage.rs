//! Writing a replica to the WAL, and tracking what is durable.

use arrayvec::ArrayVec;

use super::{Replica, RoleState};
use crate::deletion::UNDATED_ADMISSION_TIME;
use crate::message::Message;
use crate::record::{RecordType, write_checkpoint, write_commit_length, write_entries, write_state};
use crate::{Ballot, Host, MAX_NOTES_BYTES, Tombstone};

#[derive(Clone, Copy, Debug, Hash)]
#[repr(C, packed(4))]
struct PendingWrite {
    sequence: u64,
    /// The log length that is durable once batch `sequence` is.
    length: u32,
}

#[derive(Clone, Copy, Debug, Hash)]
struct SnapshotCursor {
    first_sequence: u64,
    written_length: u32,
}

#[derive(Clone, Debug, Hash)]
pub(super) struct Storage {
    durable_length: u32,
    /// One for the sync in progress and one for the next. Any further batch extends the last element.
    pending_writes: ArrayVec<PendingWrite, 2>,
    /// The batch with the promise of the current epoch, or 0 once it is durable.
    promise_sequence: u64,
    snapshot: Option<Box<SnapshotCursor>>,
}

impl Storage {
    pub fn new(durable_length: u32) -> Self {
        Self { durable_length, pending_writes: ArrayVec::new(), promise_sequence: 0, snapshot: None }
    }

    #[inline]
    pub fn get_durable_length(&self) -> u32 {
        self.durable_length
    }

    pub fn is_promise_durable(&self) -> bool {
        self.promise_sequence == 0
    }

    #[inline]
    pub fn update(&mut self, synced_sequence: u64) {
        while let Some(&write) = self.pending_writes.first().filter(|write| write.sequence <= synced_sequence) {
            self.durable_length = write.length;
            self.pending_writes.swap_remove(0);
        }
        if self.promise_sequence <= synced_sequence {
            self.promise_sequence = 0;
        }
    }

    #[inline]
    fn add_write(&mut self, write: PendingWrite) {
        if self.pending_writes.is_full()
            || self.pending_writes.last().is_some_and(|last| last.sequence == write.sequence)
        {
            self.pending_writes.pop();
        }
        self.pending_writes.push(write);
    }

    /// Returns the batch whose sync makes the whole log of `length` entries durable, or 0 if it is. Returns `None` if
    /// two batches are pending, because a further write may then replace the second.
    #[inline]
    pub fn find_write_sequence(&self, length: u32) -> Option<u64> {
        let durable_write = PendingWrite { sequence: 0, length: self.durable_length };
        let write = self.pending_writes.last().copied().unwrap_or(durable_write);
        (write.length == length && !self.pending_writes.is_full()).then_some(write.sequence)
    }

    /// Notes that `durable_length` entries are durable, and that the batch `sequence` has the others up to `length`.
    pub fn replace_writes(&mut self, durable_length: u32, sequence: u64, length: u32) {
        self.durable_length = durable_length;
        self.pending_writes.clear();
        self.pending_writes.push(PendingWrite { sequence, length });
    }

    pub fn truncate(&mut self, length: u32) {
        self.durable_length = self.durable_length.min(length);
        for write in &mut self.pending_writes {
            write.length = length.min(write.length);
        }
        if let Some(snapshot) = &mut self.snapshot {
            snapshot.written_length = snapshot.written_length.min(length);
        }
    }
}

impl Replica {
    /// Returns the number of entries that were on the local disk at the latest [`Self::advance`].
    pub fn get_durable_length(&self) -> u32 {
        self.storage.get_durable_length()
    }

    /// Returns whether [`Self::advance`] has something to do after a WAL sync.
    #[inline]
    pub fn is_waiting_for_sync(&self) -> bool {
        let needs_durable_length = match &self.role {
            RoleState::Follower(follower) => follower.has_unacknowledged_entries(),
            // The leader's copy alone commits nothing, and the next acknowledgement reads the WAL's progress anyway.
            RoleState::Leader(leader) if !leader.needs_administration => {
                leader.peers.iter().any(|peer| peer.matched_length > self.storage.durable_length)
            }
            _ => true,
        };
        (needs_durable_length && !self.storage.pending_writes.is_empty()) || !self.storage.is_promise_durable()
    }

    /// Returns the first WAL batch whose sync changes anything, if [`Self::is_waiting_for_sync`].
    #[inline]
    pub fn get_awaited_sequence(&self) -> u64 {
        let Storage { pending_writes, promise_sequence, .. } = &self.storage;
        let promise_sequence = Some(*promise_sequence).filter(|_| !self.storage.is_promise_durable());
        pending_writes.first().map(|write| write.sequence).into_iter().chain(promise_sequence).min().unwrap_or(0)
    }

    /// Writes the replica, with its checkpoint and its tail, to the WAL again: about `max_bytes` and at least one
    /// record in each call.
    ///
    /// The call that finishes returns the sequence of the snapshot's first batch. Once everything written so far is
    /// durable, the room needs no batch before that one. A crash before then loses nothing.
    pub fn write_snapshot(&mut self, max_bytes: usize, host: &mut impl Host) -> Option<u64> {
        let mut cursor = match self.storage.snapshot.take() {
            Some(cursor) => *cursor,
            None => {
                let first_sequence = self.write_state(host);
                self.write_attachments(host);
                self.write_checkpoint(host);
                SnapshotCursor { first_sequence, written_length: 0 }
            }
        };
        // A checkpoint that has moved since the previous call has its own record.
        cursor.written_length = cursor.written_length.max(self.log.get_tail_start());
        let mut byte_count = 0;
        while cursor.written_length < self.log.get_length() {
            if byte_count >= max_bytes.max(1) {
                self.storage.snapshot = Some(Box::new(cursor));
                return None;
            }
            let segment = self.log.get_segment(cursor.written_length, self.commit_length);
            write_entries(&segment, host);
            byte_count += segment.bytes.len();
            cursor.written_length = segment.end;
        }
        self.write_commit_length(host);
        Some(cursor.first_sequence)
    }

    /// Discards the log and writes a tombstone. The room's earlier batches are needed until that record is durable.
    ///
    /// Pass `is_ended` only if the entry that ends the room is committed: the other replicas retire on hearing it.
    /// Without it, retiring is safe at any time, and costs the room this copy of its log.
    pub fn retire(mut self, is_ended: bool, host: &mut impl Host) -> Tombstone {
        let is_ended = is_ended || matches!(self.role, RoleState::Removed { is_ended: true });
        // A removal has set the floor already: what the log has beyond it was never acknowledged as a voter.
        if is_ended || !self.is_removed() {
            self.state.floor = self.get_effective_position();
        }
        let is_undated = |(_, time)| time == UNDATED_ADMISSION_TIME;
        // A replica that has only voted does not know entry 0.
        self.state.is_undated |= (self.log.get_length() == 0 && !self.state.has_joined)
            || self.log.get_admission_times(host.get_local().id.node_id).any(is_undated);
        // No replica of an ended room remains to notify its former members.
        self.update_former_members(host);
        let tombstone = Tombstone::new(self.state, is_ended, self.former_members.filter(|_| is_ended));
        tombstone.write_snapshot(host);
        if let RoleState::Leader(leader) = &self.role {
            leader.peers.iter().for_each(|peer| Message::Status(tombstone.get_status(host)).send(&peer.member, host));
        }
        tombstone
    }

    /// Has the commit length survive a restart. Otherwise only the next entry's record has it.
    pub fn write_commit_length(&self, host: &mut impl Host) {
        write_commit_length(self.log.get_position(self.commit_length), host);
    }

    /// Keeps `notes`, at most [`MAX_NOTES_BYTES`], in this node's WAL for the room layer. They are not replicated, and so
    /// need no leader. Only a change is written.
    pub fn set_encoded_notes(&mut self, notes: &[u8], host: &mut impl Host) {
        assert!(notes.len() <= MAX_NOTES_BYTES, "notes of {} bytes exceed {MAX_NOTES_BYTES}", notes.len());
        if self.notes != notes && !self.is_removed() {
            notes.clone_into(&mut self.notes);
            self.write_state(host);
        }
    }

    /// Returns the latest notes that this node's disk has kept. They are empty at first.
    pub fn get_notes(&self) -> &[u8] {
        &self.notes
    }

    pub(super) fn write_state(&self, host: &mut impl Host) -> u64 {
        write_state(RecordType::ReplicaState, &self.state, None, &self.notes, host)
    }

    pub(super) fn write_checkpoint(&self, host: &mut impl Host) {
        if self.log.get_tail_start() > 0 {
            write_checkpoint(&self.log, host);
        }
    }

    /// Writes the checkpoint that has just replaced the whole log.
    pub(super) fn write_installed_checkpoint(&mut self, host: &mut impl Host) {
        let sequence = write_checkpoint(&self.log, host);
        self.storage.add_write(PendingWrite { sequence, length: self.log.get_length() });
    }

    /// Moves to a higher `ballot`. A new epoch is a promise that must survive a restart.
    pub(super) fn raise_ballot(&mut self, ballot: Ballot, host: &mut impl Host) {
        assert!(ballot > self.state.ballot, "{ballot:?} does not exceed {:?}", self.state.ballot);
        let is_new_epoch = ballot.epoch > self.state.ballot.epoch;
        self.state.ballot = ballot;
        self.voted_for = None;
        if is_new_epoch {
            self.storage.promise_sequence = self.write_state(host);
        }
    }

    /// Writes the entries from `start` on, which have just been appended.
    #[inline]
    pub(super) fn write_new_entries(&mut self, mut start: u32, host: &mut impl Host) {
        while start < self.log.get_length() {
            let segment = self.log.get_segment(start, self.commit_length);
            self.storage.add_write(PendingWrite { sequence: write_entries(&segment, host), length: segment.end });
            start = segment.end;
        }
    }
}
