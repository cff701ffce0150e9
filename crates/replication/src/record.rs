//! The WAL records of one room, and their replay. The WAL that holds them has the format version.
//!
//! Replay of an entries record is the same merge as a follower's append: it skips what the log has and truncates only
//! on a conflict. A snapshot is therefore ordinary records from the checkpoint or entry 0 on, and a partial one
//! changes nothing.

mod base;

use framelog_protocol::{DecodeError, Reader, Writer};

use self::base::BaseFinder;
use crate::ballot::Position;
use crate::configuration::CommittedNodes;
use crate::former_members::FormerMembers;
use crate::message::Buffer;
use crate::persistent_state::PersistentState;
use crate::replica::Attachments;
use crate::segment::Segment;
use crate::status::read_variant;
use crate::{Host, Log, MAX_NOTES_BYTES, Replica, Tombstone};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RecordType {
    Entries,
    ReplicaState,
    Tombstone,
    EndedTombstone,
    Checkpoint,
    CommitLength,
    Attachment,
}

/// Returns whether `record` holds entries. No such record is the first of a replica, a snapshot or a tombstone.
#[inline]
pub fn is_entries_record(record: &[u8]) -> bool {
    record.first() == Some(&(RecordType::Entries as u8))
}

#[inline]
pub(crate) fn write_entries(segment: &Segment, host: &mut impl Host) -> u64 {
    let mut buffer = Buffer::new();
    buffer.write_u8(RecordType::Entries as u8);
    segment.encode(&mut buffer);
    host.write_record(&buffer.0)
}

/// This one record may exceed `MAX_MESSAGE_BYTES`.
pub(crate) fn write_checkpoint(log: &Log, host: &mut impl Host) -> u64 {
    let mut buffer = vec![RecordType::Checkpoint as u8];
    buffer.write_u64(log.get_prefix_generation().expect("the log has a checkpoint"));
    log.encode_checkpoint(&mut buffer);
    host.write_record(&buffer)
}

pub(crate) fn write_commit_length(position: Position, host: &mut impl Host) {
    let mut buffer = Buffer::new();
    buffer.write_u8(RecordType::CommitLength as u8);
    position.encode(&mut buffer);
    host.write_record(&buffer.0);
}

pub(crate) fn write_attachment(attachment: &[u8], host: &mut impl Host) {
    host.write_record(&[&[RecordType::Attachment as u8], attachment].concat());
}

pub(crate) fn write_state(
    record_type: RecordType,
    state: &PersistentState,
    former_members: Option<&FormerMembers>,
    notes: &[u8],
    host: &mut impl Host,
) -> u64 {
    let mut buffer = Buffer::new();
    buffer.write_u8(record_type as u8);
    state.encode(&mut buffer);
    former_members.inspect(|former_members| former_members.encode(&mut buffer));
    // Only a tombstone has former members, and only a replica has notes.
    if !notes.is_empty() {
        CommittedNodes::encode_optional(None, &mut buffer);
        buffer.write_bytes(notes);
    }
    host.write_record(&buffer.0)
}

/// What a node keeps of a room.
#[derive(Debug)]
pub enum RoomState {
    Replica(Box<Replica>),
    Tombstone(Tombstone),
}

/// Rebuilds one room from its records. The oldest may have been deleted and the newest lost.
#[derive(Debug, Default)]
pub struct Restorer {
    state: Option<(RecordType, PersistentState)>,
    former_members: Option<Box<FormerMembers>>,
    notes: Vec<u8>,
    attachments: Attachments,
    log: Log,
    commit_length: u32,
    /// That of the newest record of a commit length. The entries up to it may be in deleted batches, and in a later snapshot.
    commit_position: Position,
    /// The log that the tombstone of a removed replica has replaced.
    removed_log: Option<Box<Log>>,
    /// The batch of the next records.
    sequence: u64,
    base_finder: BaseFinder,
}

impl Restorer {
    /// Notes that the next records are in the batch `sequence`.
    pub fn set_sequence(&mut self, sequence: u64) {
        self.sequence = sequence;
    }

    /// Returns the first batch of the newest complete snapshot, if there is one. The room needs no earlier batch.
    pub fn get_base_sequence(&self) -> Option<u64> {
        self.base_finder.base_sequence
    }

    /// Returns the length in the newest record of a commit length so far.
    pub fn get_recorded_commit_length(&self) -> u32 {
        self.commit_position.length
    }

    /// Returns the log from before the tombstone of a removed replica, if its records are left. Its tail may not have
    /// reached the history files.
    pub fn take_removed_log(&mut self) -> Option<Log> {
        self.removed_log.take().map(|log| *log)
    }

    /// Applies the room's next record.
    pub fn apply_record(&mut self, bytes: &[u8]) -> Result<(), DecodeError> {
        self.apply_record_up_to(bytes, u32::MAX)
    }

    /// Applies a record of a release up to 0.2, whose recovery by witnesses could discard committed entries other than entry 0.
    /// Only checkpoints and the stable lengths, which it stored in the records of a commit length, are final.
    pub fn apply_legacy_record(&mut self, bytes: &[u8]) -> Result<(), DecodeError> {
        self.apply_record_up_to(bytes, 1)
    }

    /// Applies a record. One of entries raises the commit length to at most `max_commit_length`.
    fn apply_record_up_to(&mut self, bytes: &[u8], max_commit_length: u32) -> Result<(), DecodeError> {
        use RecordType::{Attachment, Checkpoint, CommitLength, EndedTombstone, Entries, ReplicaState, Tombstone};
        let mut reader = Reader::new(bytes);
        let record_types = [Entries, ReplicaState, Tombstone, EndedTombstone, Checkpoint, CommitLength, Attachment];
        match read_variant(&mut reader, &record_types, "record type")? {
            Checkpoint => self.apply_checkpoint(reader.read_u64()?, Log::decode_checkpoint(&mut reader)?),
            Attachment => self.attachments.push(&bytes[1..]),
            CommitLength => {
                self.commit_position = Position::decode(&mut reader)?;
                self.base_finder.finish_snapshot(self.log.get_length());
            }
            Entries => {
                let segment = Segment::decode(&mut reader)?;
                // A gap means that earlier batches were deleted, so a later snapshot repeats these entries.
                if let Some(merge) = self.log.merge(&segment, 0) {
                    if segment.start == 0 && self.log.get_tail_start() == 0 {
                        self.base_finder.start_log(0);
                    }
                    self.base_finder.add_entries(segment.start, segment.end, merge.is_truncated);
                    if merge.is_truncated {
                        self.commit_length = self.commit_length.min(merge.first_new_index);
                    }
                    self.commit_length = self.commit_length.max(segment.commit_length.min(max_commit_length));
                }
            }
            record_type => {
                let state = PersistentState::decode(&mut reader)?;
                if record_type == ReplicaState {
                    (self.base_finder.state_sequence, self.removed_log) = (Some(self.sequence), None);
                } else {
                    self.discard_log(record_type == EndedTombstone);
                }
                self.state = Some((record_type, state));
                self.former_members = FormerMembers::decode(&mut reader)?;
                self.notes = reader.read_remaining().to_vec();
                if self.notes.len() > MAX_NOTES_BYTES {
                    return Err(DecodeError::Invalid("size of the notes"));
                }
            }
        }
        Ok(())
    }

    fn discard_log(&mut self, is_ended: bool) {
        let Self { log, removed_log, sequence, mut base_finder, .. } = std::mem::take(self);
        base_finder.discard_log();
        let removed_log = if log.get_length() > 0 { Some(Box::new(log)) } else { removed_log };
        *self = Self { removed_log: removed_log.filter(|_| !is_ended), sequence, base_finder, ..Self::default() };
    }

    fn apply_checkpoint(&mut self, generation: u64, checkpoint: Log) {
        let length = checkpoint.get_length();
        self.base_finder.start_log(length);
        if self.log.get_tail_start() <= length && self.log.shares_prefix(&checkpoint, length) {
            let state = checkpoint.get_checkpoint_state().expect("a checkpoint has a state");
            self.log.compact(length, state.clone(), generation);
            self.commit_length = self.commit_length.max(length);
        } else {
            (self.log, self.commit_length) = (checkpoint, length);
            self.log.set_prefix_generation(generation);
        }
        self.log.reset_prefix_verification();
    }

    /// Returns the room's state, or `None` if only fragments of a deleted room were left. A replica is no voter, since
    /// the node has a new boot id. Advance it, and it contacts the members it knew.
    pub fn finish(self, now_us: u64) -> Option<RoomState> {
        let (record_type, state) = self.state?;
        Some(match record_type {
            RecordType::ReplicaState => {
                let recorded_length =
                    if self.log.contains(self.commit_position) { self.commit_position.length } else { 0 };
                let mut replica =
                    Replica::restore(now_us, state, self.notes, self.log, self.commit_length.max(recorded_length));
                replica.restore_attachments(self.attachments);
                RoomState::Replica(Box::new(replica))
            }
            _ => RoomState::Tombstone(Tombstone::new(
                state,
                record_type == RecordType::EndedTombstone,
                self.former_members,
            )),
        })
    }
}
