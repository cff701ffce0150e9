//! The messages between the replicas of one room. The peer datagram that carries them has the format version.

use arrayvec::ArrayVec;
use framelog_protocol::{DecodeError, Member, Reader, Writer};

use crate::ballot::Position;
use crate::configuration::CommittedNodes;
use crate::deletion::Admission;
use crate::segment::Segment;
use crate::status::Status;
use crate::{Ballot, Envelope, Fragment, Handle, Host, MAX_MESSAGE_BYTES};

const APPEND: u8 = 0;
const APPEND_AFTER_OLDER_BALLOT: u8 = 1;
const ACKNOWLEDGE: u8 = 2;
const REJECT: u8 = 3;
const POLL: u8 = 4;
const STATUS: u8 = 5;
const REQUEST_VOTE: u8 = 6;
const TRANSFER: u8 = 7;
const REMOVAL: u8 = 8;
const ACKNOWLEDGE_REMOVAL: u8 = 9;
const CHECKPOINT: u8 = 16;
const ACKNOWLEDGE_WITHOUT_PREFIX: u8 = 17;
const FIRST_APPEND: u8 = 18;
const RECORD_ABSENCE: u8 = 19;

/// A stack buffer for one message or record.
pub(crate) struct Buffer(pub ArrayVec<u8, MAX_MESSAGE_BYTES>);

impl Buffer {
    #[inline]
    pub fn new() -> Self {
        Self(ArrayVec::new())
    }
}

impl Writer for Buffer {
    #[inline]
    fn write_bytes(&mut self, bytes: &[u8]) {
        self.0.try_extend_from_slice(bytes).expect("an encoding fits MAX_MESSAGE_BYTES");
    }

    #[inline]
    fn write_u8(&mut self, value: u8) {
        self.0.push(value);
    }
}

#[derive(Clone, Debug)]
pub(crate) enum Message<'a> {
    /// Entries from the leader of `ballot`. `previous_ballot` is that of the entry before them.
    Append {
        ballot: Ballot,
        previous_ballot: Ballot,
        segment: Segment<'a>,
        /// It is sent only with entry 0.
        admission: Admission,
    },
    /// The first `length` entries of the leader of `ballot` are durable at the sender.
    Acknowledge {
        ballot: Ballot,
        length: u32,
        commit_length: u32,
        /// See [`Replica::has_prefix`](crate::Replica::has_prefix).
        has_prefix: bool,
        /// What the leader may use for short appends to the sender.
        handle: Option<Handle>,
    },
    /// A part of the checkpoint of the leader of `ballot`. The answer to the whole is an acknowledgement.
    Checkpoint {
        ballot: Ballot,
        fragment: Fragment<'a>,
        admission: Admission,
    },
    /// The append at `start` did not match. The sender's log contains `hint` and cannot match beyond it.
    Reject {
        ballot: Ballot,
        start: u32,
        hint: Position,
    },
    /// Asks for the recipient's status. It changes no state, so it serves as Raft's pre-vote.
    Poll(Status),
    Status(Status),
    /// Asks for a vote, or with term 0 for the promise of a recovery epoch. The answer is a status.
    RequestVote {
        ballot: Ballot,
        position: Position,
        is_transfer: bool,
    },
    /// The leader, whose log ends at `position`, tells the recipient to start an election now.
    Transfer {
        position: Position,
    },
    /// Tells a former member that a configuration without it is committed.
    Removal(CommittedNodes),
    /// The sender supports no log that is worse than the `position` of a removal.
    AcknowledgeRemoval {
        position: Position,
    },
    /// Tells a voter without the room to store that fact, unless it has deleted a tombstone since `admission_time`.
    RecordAbsence {
        admission_time: u64,
    },
}

impl<'a> Message<'a> {
    /// Returns the admission of a message that can start a log.
    pub fn get_admission(&self) -> Option<Admission> {
        match self {
            Self::Append { segment, admission, .. } if segment.start == 0 => Some(*admission),
            Self::Checkpoint { admission, .. } => Some(*admission),
            _ => None,
        }
    }

    #[inline(always)]
    pub fn send(&self, recipient: &Member, host: &mut impl Host) {
        let mut buffer = Buffer::new();
        self.encode(&mut buffer);
        host.send(recipient, &buffer.0);
    }

    #[inline(always)]
    fn encode(&self, writer: &mut impl Writer) {
        match self {
            Self::Append { ballot, segment, admission, .. } if segment.start == 0 => {
                writer.write_u8(FIRST_APPEND);
                ballot.encode(writer);
                admission.encode(writer);
                segment.encode(writer);
            }
            Self::Append { ballot, previous_ballot, segment, .. } => {
                writer.write_u8(if previous_ballot == ballot { APPEND } else { APPEND_AFTER_OLDER_BALLOT });
                ballot.encode(writer);
                if previous_ballot != ballot {
                    previous_ballot.encode(writer);
                }
                segment.encode(writer);
            }
            Self::Checkpoint { ballot, fragment, admission } => {
                writer.write_u8(CHECKPOINT);
                ballot.encode(writer);
                admission.encode(writer);
                fragment.encode(writer);
            }
            Self::Acknowledge { ballot, length, commit_length, has_prefix, handle } => {
                writer.write_u8(if *has_prefix { ACKNOWLEDGE } else { ACKNOWLEDGE_WITHOUT_PREFIX });
                ballot.encode(writer);
                writer.write_varint(*length);
                writer.write_varint(*commit_length);
                handle.inspect(|handle| handle.encode(writer));
            }
            Self::Reject { ballot, start, hint } => {
                writer.write_u8(REJECT);
                ballot.encode(writer);
                writer.write_varint(*start);
                hint.encode(writer);
            }
            Self::Poll(status) => {
                writer.write_u8(POLL);
                status.encode(writer);
            }
            Self::Status(status) => {
                writer.write_u8(STATUS);
                status.encode(writer);
            }
            Self::RequestVote { ballot, position, is_transfer } => {
                writer.write_u8(REQUEST_VOTE);
                ballot.encode(writer);
                position.encode(writer);
                writer.write_bool(*is_transfer);
            }
            Self::Transfer { position } => {
                writer.write_u8(TRANSFER);
                position.encode(writer);
            }
            Self::Removal(removal) => {
                writer.write_u8(REMOVAL);
                CommittedNodes::encode_optional(Some(removal), writer);
            }
            Self::AcknowledgeRemoval { position } => {
                writer.write_u8(ACKNOWLEDGE_REMOVAL);
                position.encode(writer);
            }
            Self::RecordAbsence { admission_time } => {
                writer.write_u8(RECORD_ABSENCE);
                writer.write_varint(*admission_time);
            }
        }
    }

    /// Returns the message in `envelope`, or `None` if it is malformed or is a reply to another boot of this node.
    #[inline(always)]
    pub fn open(envelope: &Envelope<'a>) -> Option<Self> {
        let mut message = Self::decode(&mut Reader::new(envelope.bytes)).ok()?;
        if !envelope.is_for_this_boot {
            match &mut message {
                Self::Poll(status) => status.vote = crate::status::Vote::None,
                Self::Append { .. } | Self::Checkpoint { .. } | Self::RequestVote { .. } | Self::Removal(_) => {}
                _ => return None,
            }
        }
        Some(message)
    }

    #[inline(always)]
    fn decode(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        Ok(match reader.read_u8()? {
            tag @ (APPEND | APPEND_AFTER_OLDER_BALLOT | FIRST_APPEND) => {
                let ballot = Ballot::decode(reader)?;
                let (previous_ballot, admission) = match tag {
                    APPEND => (ballot, Admission::default()),
                    FIRST_APPEND => (Ballot::default(), Admission::decode(reader)?),
                    _ => (Ballot::decode(reader)?, Admission::default()),
                };
                let segment = Segment::decode(reader)?;
                if previous_ballot > ballot || segment.control.as_ref().is_some_and(|control| control.ballot > ballot) {
                    return Err(DecodeError::Invalid("entry ballot: it exceeds the leader's"));
                }
                Self::Append { ballot, previous_ballot, segment, admission }
            }
            CHECKPOINT => Self::Checkpoint {
                ballot: Ballot::decode(reader)?,
                admission: Admission::decode(reader)?,
                fragment: Fragment::decode(reader)?,
            },
            tag @ (ACKNOWLEDGE | ACKNOWLEDGE_WITHOUT_PREFIX) => Self::Acknowledge {
                has_prefix: tag == ACKNOWLEDGE,
                ballot: Ballot::decode(reader)?,
                length: reader.read_varint()?,
                commit_length: reader.read_varint()?,
                handle: reader.read_if(!reader.is_empty(), Handle::decode)?,
            },
            REJECT => Self::Reject {
                ballot: Ballot::decode(reader)?,
                start: reader.read_varint()?,
                hint: Position::decode(reader)?,
            },
            POLL => Self::Poll(Status::decode(reader)?),
            STATUS => Self::Status(Status::decode(reader)?),
            REQUEST_VOTE => Self::RequestVote {
                ballot: Ballot::decode(reader)?,
                position: Position::decode(reader)?,
                is_transfer: reader.read_bool()?,
            },
            TRANSFER => Self::Transfer { position: Position::decode(reader)? },
            REMOVAL => {
                Self::Removal(CommittedNodes::decode_optional(reader)?.ok_or(DecodeError::Invalid("node count"))?)
            }
            ACKNOWLEDGE_REMOVAL => Self::AcknowledgeRemoval { position: Position::decode(reader)? },
            RECORD_ABSENCE => Self::RecordAbsence { admission_time: reader.read_varint()? },
            _ => return Err(DecodeError::Invalid("replication message type")),
        })
    }
}
