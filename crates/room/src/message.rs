//! The soft state that the replicas of a room exchange beside the log.

mod session_report;

use arrayvec::ArrayVec;
use framelog_protocol::{DecodeError, InputRuns, Member, Reader, SeatSet, SessionId, Upstream, Writer};
use framelog_replication::{ProvenPrefix, Replica};

pub(crate) use self::session_report::{SessionKey, SessionReport, SessionRole};
use crate::Host;
use crate::ages::Milestone;
use crate::checksum_handover::{DifferenceSummary, OpenReports};
pub(crate) use crate::sender::Sender;

const MAX_ROOM_MESSAGE_BYTES: usize = 1120;
/// What a relayed message has room for beside its fixed fields other than a receipt's epoch.
const MAX_RELAYED_BYTES: usize =
    MAX_ROOM_MESSAGE_BYTES - (Upstream::MAX_FIXED_BYTES - Upstream::RECEIPT_EPOCH_BYTES) - 13;
const _: () = assert!(MAX_RELAYED_BYTES > framelog_protocol::MAX_FRAME_INPUT_BYTES, "the largest input run must fit");

/// The first byte of a message.
#[derive(Clone, Copy, Debug, strum::FromRepr)]
#[repr(u8)]
pub(crate) enum RoomMessageKind {
    Progress = 0,
    Relay = 1,
    Contact = 2,
    CreationAge = 3,
    LastFrameAge = 4,
    SpectatorDeadline = 5,
    RecordAge = 6,
    HandshakeMargin = 8,
    Differences = 9,
    OpenReports = 10,
    Session = 11,
    ProvenPrefix = 12,
    PlayerTakeoverRequest = 13,
    SpectatorTakeoverRequest = 14,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ProgressReport {
    pub schedule_id: u8,
    pub room_time_us: i64,
    /// See [`AgreedFrames`](crate::agreed_frames::AgreedFrames).
    pub agreed_frame_count: u32,
}

/// The reconnect window that a replica's latest contact with the player of `seats` started.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ContactReport {
    pub seats: SeatSet,
    pub end_room_time_us: u64,
    /// The time until the end on the sender's clock. It is zero if the sender has dated the contact only in room time.
    pub remaining_us: u64,
    /// The replica that had the contact knows no leader, and so cannot serve the player.
    pub is_leaderless: bool,
    /// The sender passes on another replica's report.
    pub is_forwarded: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ClientKind {
    Player,
    Spectator,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RoomMessage<'a> {
    /// From the leader.
    Progress(ProgressReport),
    /// From a follower, or a leader that is handing over: a message from a client that may not reach the leader.
    Relay { sender: Sender, upstream: Upstream<'a> },
    /// From any replica.
    Contact(ContactReport),
    /// From any replica.
    Age { milestone: Milestone, age_ms: u32 },
    /// From any replica: the age of the last frame until which spectators may read the log.
    SpectatorDeadline { age_ms: u32 },
    /// From a replica whose node has archived the room: the retention that has passed there.
    RecordAge { age_s: u32 },
    /// From the leader: the time that the absent browser of `seats` needs for its handshakes.
    HandshakeMargin { seats: SeatSet, margin_ms: u16 },
    /// From the leader.
    Differences(DifferenceSummary),
    /// From the leader.
    OpenReports(OpenReports<'a>),
    /// From any replica.
    Session(SessionReport),
    /// From a replica that has verified a receipt for a prefix which it lacks.
    ProvenPrefix(ProvenPrefix),
    /// From a replica that may be unable to serve its clients of this kind.
    TakeoverRequest(ClientKind),
}

impl<'a> RoomMessage<'a> {
    pub fn send(&self, to: &Member, host: &mut impl Host) {
        let mut bytes = ArrayVec::<u8, MAX_ROOM_MESSAGE_BYTES>::new();
        self.encode(&mut bytes);
        host.send_room_message(to, &bytes);
    }

    /// Sends this message to every other node that `replica` is in contact with.
    pub fn broadcast(&self, replica: &Replica, host: &mut impl Host) {
        let local_id = host.get_local().id;
        replica.get_contacts().filter(|member| member.id != local_id).for_each(|member| self.send(member, host));
    }

    fn get_kind(&self) -> RoomMessageKind {
        match self {
            Self::Progress(_) => RoomMessageKind::Progress,
            Self::Relay { .. } => RoomMessageKind::Relay,
            Self::Contact(_) => RoomMessageKind::Contact,
            Self::Age { milestone: Milestone::Creation, .. } => RoomMessageKind::CreationAge,
            Self::Age { milestone: Milestone::LastFrame, .. } => RoomMessageKind::LastFrameAge,
            Self::SpectatorDeadline { .. } => RoomMessageKind::SpectatorDeadline,
            Self::RecordAge { .. } => RoomMessageKind::RecordAge,
            Self::HandshakeMargin { .. } => RoomMessageKind::HandshakeMargin,
            Self::Differences(_) => RoomMessageKind::Differences,
            Self::OpenReports(_) => RoomMessageKind::OpenReports,
            Self::Session(_) => RoomMessageKind::Session,
            Self::ProvenPrefix(_) => RoomMessageKind::ProvenPrefix,
            Self::TakeoverRequest(ClientKind::Player) => RoomMessageKind::PlayerTakeoverRequest,
            Self::TakeoverRequest(ClientKind::Spectator) => RoomMessageKind::SpectatorTakeoverRequest,
        }
    }

    fn encode(&self, writer: &mut impl Writer) {
        writer.write_u8(self.get_kind() as u8);
        match *self {
            Self::Progress(ProgressReport { schedule_id, room_time_us, agreed_frame_count }) => {
                writer.write_u8(schedule_id);
                writer.write_signed_varint(room_time_us);
                writer.write_varint(agreed_frame_count);
            }
            Self::Contact(ContactReport { seats, end_room_time_us, remaining_us, is_leaderless, is_forwarded }) => {
                writer.write_u16(seats.0);
                writer.write_varint(end_room_time_us);
                writer.write_varint(remaining_us);
                writer.write_bool(is_leaderless);
                writer.write_bool(is_forwarded);
            }
            Self::Age { age_ms, .. } | Self::SpectatorDeadline { age_ms } => writer.write_varint(age_ms),
            Self::RecordAge { age_s } => writer.write_varint(age_s),
            Self::HandshakeMargin { seats, margin_ms } => {
                writer.write_u16(seats.0);
                writer.write_varint(margin_ms);
            }
            Self::Differences(summary) => summary.encode(writer),
            Self::OpenReports(reports) => reports.encode(writer),
            Self::Session(report) => report.encode(writer),
            Self::ProvenPrefix(prefix) => prefix.encode(writer),
            Self::TakeoverRequest(_) => {}
            Self::Relay { sender, mut upstream } => {
                writer.write_u16(sender.seats.0);
                writer.write_u8(sender.generation);
                writer.write_u64(sender.session_id.0);
                writer.write_u8(sender.claim_count);
                // The leader ignores a run that is cut short, and the client repeats it.
                let cut_runs = |runs: InputRuns<'a>| InputRuns {
                    bytes: &runs.bytes[..runs.bytes.len().min(MAX_RELAYED_BYTES)],
                    ..runs
                };
                (upstream.inputs, upstream.gaps) = (upstream.inputs.map(cut_runs), None);
                let spare_bytes = MAX_RELAYED_BYTES - upstream.inputs.map_or(0, |runs| runs.bytes.len());
                // Without checksums, their fixed fields leave room for the epoch.
                let epoch_bytes = if upstream.receipt_epoch == 0 { 0 } else { Upstream::RECEIPT_EPOCH_BYTES };
                upstream.checksums.take_if(|batch| batch.count_variable_bytes() + epoch_bytes > spare_bytes);
                let checksum_bytes = upstream.checksums.map_or(0, |batch| batch.count_variable_bytes());
                // The length of the actions takes up to two bytes.
                if checksum_bytes + epoch_bytes + upstream.actions.len() + 2 > spare_bytes {
                    upstream.actions = &[];
                }
                upstream.encode(writer);
            }
        }
    }

    /// Returns `None` for a kind that this version does not have, so that a later version can add kinds.
    pub fn decode(bytes: &'a [u8]) -> Result<Option<Self>, DecodeError> {
        use RoomMessageKind as Kind;
        let reader = &mut Reader::new(bytes);
        let Some(kind) = Kind::from_repr(reader.read_u8()?) else { return Ok(None) };
        Ok(Some(match kind {
            Kind::Progress => Self::Progress(ProgressReport {
                schedule_id: reader.read_u8()?,
                room_time_us: reader.read_signed_varint()?,
                agreed_frame_count: reader.read_varint()?,
            }),
            Kind::Relay => Self::Relay {
                sender: Sender {
                    seats: SeatSet(reader.read_u16()?),
                    generation: reader.read_u8()?,
                    session_id: SessionId(reader.read_u64()?),
                    claim_count: reader.read_u8()?,
                },
                upstream: Upstream::decode(reader.read_remaining())?,
            },
            Kind::Contact => Self::Contact(ContactReport {
                seats: SeatSet(reader.read_u16()?),
                end_room_time_us: reader.read_varint()?,
                remaining_us: reader.read_varint()?,
                is_leaderless: reader.read_bool()?,
                is_forwarded: reader.read_bool()?,
            }),
            Kind::CreationAge => Self::Age { milestone: Milestone::Creation, age_ms: reader.read_varint()? },
            Kind::LastFrameAge => Self::Age { milestone: Milestone::LastFrame, age_ms: reader.read_varint()? },
            Kind::SpectatorDeadline => Self::SpectatorDeadline { age_ms: reader.read_varint()? },
            Kind::RecordAge => Self::RecordAge { age_s: reader.read_varint()? },
            Kind::HandshakeMargin => {
                Self::HandshakeMargin { seats: SeatSet(reader.read_u16()?), margin_ms: reader.read_varint()? }
            }
            Kind::Differences => Self::Differences(DifferenceSummary::decode(reader)?),
            Kind::OpenReports => Self::OpenReports(OpenReports::decode(reader)?),
            Kind::Session => Self::Session(SessionReport::decode(reader)?),
            Kind::ProvenPrefix => Self::ProvenPrefix(ProvenPrefix::decode(reader)?),
            Kind::PlayerTakeoverRequest => Self::TakeoverRequest(ClientKind::Player),
            Kind::SpectatorTakeoverRequest => Self::TakeoverRequest(ClientKind::Spectator),
        }))
    }
}

#[cfg(test)]
mod tests {
    use framelog_protocol::{ChecksumBatch, Receipt};

    use super::*;

    #[test]
    fn each_kind_decodes_to_its_message_and_an_unknown_kind_is_skipped() {
        let seats = SeatSet(0b101);
        let key = SessionKey { seats, generation: 1, id: SessionId(2) };
        let sender = Sender { seats, generation: 1, session_id: key.id, claim_count: 3 };
        let contact =
            ContactReport { seats, end_room_time_us: 1, remaining_us: 2, is_leaderless: true, is_forwarded: false };
        for message in [
            RoomMessage::Progress(ProgressReport { schedule_id: 1, room_time_us: -2, agreed_frame_count: 3 }),
            RoomMessage::Relay { sender, upstream: Upstream { acknowledged_length: 4, ..Upstream::default() } },
            RoomMessage::Contact(contact),
            RoomMessage::Age { milestone: Milestone::Creation, age_ms: 1 },
            RoomMessage::Age { milestone: Milestone::LastFrame, age_ms: 1 },
            RoomMessage::SpectatorDeadline { age_ms: 1 },
            RoomMessage::RecordAge { age_s: 1 },
            RoomMessage::HandshakeMargin { seats, margin_ms: 300 },
            RoomMessage::ProvenPrefix(ProvenPrefix { length: 1, chain_hash: 2, epoch: 3 }),
            RoomMessage::TakeoverRequest(ClientKind::Player),
            RoomMessage::TakeoverRequest(ClientKind::Spectator),
        ] {
            let mut bytes = Vec::new();
            message.encode(&mut bytes);
            assert_eq!(RoomMessage::decode(&bytes), Ok(Some(message)));
            assert_eq!(RoomMessage::decode(&bytes[..bytes.len() - 1]), Err(DecodeError::Truncated), "{message:?}");
        }
        assert_eq!(RoomMessage::decode(&[u8::MAX, 1]), Ok(None));
    }

    #[test]
    fn a_relayed_message_with_the_largest_fields_keeps_its_receipt_and_fits() {
        let sender = Sender { seats: SeatSet(1), generation: 0, session_id: SessionId(1), claim_count: 1 };
        let receipt = Receipt { length: u32::MAX, hash: 1, tag: 2, epoch: u64::MAX };
        let checksums = ChecksumBatch {
            first_frame: u32::MAX,
            skipped_mask: u64::MAX,
            checksums: &[[3; 4]; 20],
            high_halves: Some(&[[6; 4]; 20]),
            is_final: true,
        };
        for input_bytes in 800..1100 {
            let mut upstream = Upstream {
                acknowledged_length: u32::MAX,
                path_response: Some(1),
                checksums: Some(checksums),
                inputs: Some(InputRuns { first_frame: 1 << 31, bytes: &[4; 1100][..input_bytes] }),
                actions: &[5; 20],
                ..Upstream::default()
            };
            upstream.set_unrequested_receipt(receipt);
            let mut bytes = Vec::new();
            RoomMessage::Relay { sender, upstream }.encode(&mut bytes);
            assert!(bytes.len() <= MAX_ROOM_MESSAGE_BYTES, "{} bytes for input_bytes = {input_bytes}", bytes.len());
            let Ok(Some(RoomMessage::Relay { upstream, .. })) = RoomMessage::decode(&bytes) else { panic!("no relay") };
            assert_eq!(upstream.get_receipt(), Some(receipt));
        }
    }
}
