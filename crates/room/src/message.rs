//! The soft state that the replicas of a room exchange beside the log.

mod session_report;

use arrayvec::ArrayVec;
use framelog_protocol::{
    DecodeError, History, InputRuns, Member, Reader, Refusal, SeatSet, SeatState, SeatStatus, SessionId, Upstream,
    Writer,
};
use framelog_replication::{ProvenPrefix, Replica};

pub(crate) use self::session_report::{SessionKey, SessionReport, SessionRole};
use crate::Host;
use crate::ages::Milestone;
use crate::checksum_handover::{DifferenceSummary, OpenReports};

const MAX_ROOM_MESSAGE_BYTES: usize = 1120;
/// What a relayed message has room for beside its fixed fields other than a receipt's epoch.
const MAX_RELAYED_BYTES: usize =
    MAX_ROOM_MESSAGE_BYTES - (Upstream::MAX_FIXED_BYTES - Upstream::RECEIPT_EPOCH_BYTES) - 13;
const _: () = assert!(MAX_RELAYED_BYTES > framelog_protocol::MAX_FRAME_INPUT_BYTES, "the largest input run must fit");
/// The lower values are those of [`Milestone`].
const SPECTATOR_DEADLINE_KIND: u8 = 64;
const RECORD_AGE_KIND: u8 = 65;
const DIFFERENCES_KIND: u8 = 66;
const OPEN_REPORTS_KIND: u8 = 67;
const LATE_FRAME_KIND: u8 = 68;
const HANDSHAKE_ALLOWANCE_KIND: u8 = 69;
const SESSION_KIND: u8 = 72;
const HISTORY_CHECK_HEADER: [u8; 4] = [3, 0, 0, 90];
const CHECK_DURATION_KIND: u8 = 91;
const PROVEN_PREFIX_HEADER: [u8; 4] = [3, 0, 0, 92];
const WITNESS_REQUEST_HEADER: [u8; 4] = [3, 0, 0, 93];
const VOTER_LEASE_HEADER: [u8; 4] = [3, 0, 0, 94];

/// The client's connection that a message came on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Sender {
    /// Empty for a spectator.
    pub seats: SeatSet,
    pub generation: u8,
    pub session_id: SessionId,
    /// The number of claims of the seats that the connection's replica knew of at the hello.
    pub claim_count: u8,
}

impl Sender {
    pub fn get_session_key(self) -> SessionKey {
        SessionKey { seats: self.seats, generation: self.generation, id: self.session_id }
    }

    /// Returns whether the latest claim of the seats in `history` is this session's.
    #[inline]
    pub fn is_holder(self, history: &History) -> bool {
        history
            .get_group_state(self.seats)
            .is_some_and(|state| state.session_id == Some(self.session_id) && state.generation == self.generation)
    }

    /// Like [`Self::is_holder`], for seats that are not closed. This implies that `history` does not refuse the session,
    /// so a steady message needs no other check.
    #[inline]
    pub fn holds_open_seats(self, history: &History) -> bool {
        self.is_holder(history)
            && history.get_group_state(self.seats).is_some_and(|state| state.status == SeatStatus::Claimed)
    }

    /// Returns whether this session would displace one that claimed the seats after this session's handshake. Its
    /// message may then be the delayed one of a dead app. A live app proves itself with a new handshake, at which a
    /// token of an earlier generation is refused.
    #[inline]
    pub fn is_stale_claim(self, history: &History) -> bool {
        !self.is_holder(history) && self.has_outdated_handshake(history)
    }

    #[cold]
    fn has_outdated_handshake(self, history: &History) -> bool {
        let is_displacing =
            |state: &SeatState| state.session_id != Some(self.session_id) && self.claim_count < state.claim_count;
        history.get_group_state(self.seats).is_some_and(|state| {
            self.generation < state.generation
                || (is_displacing(state)
                    && self.generation == state.generation
                    && !history.has_ended()
                    && self.get_refusal(history).is_none())
        })
    }

    #[inline]
    pub fn get_refusal(self, history: &History) -> Option<Refusal> {
        history.get_refusal(self.seats, self.generation, self.session_id)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ProgressReport {
    pub schedule_id: u8,
    pub room_time_us: i64,
    /// See [`AgreedFrames`](crate::agreed_frames::AgreedFrames). A report may end before it.
    pub agreed_frame_count: u32,
}

/// The reconnect window that a replica's latest contact with the player of `seats` started.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ContactReport {
    pub seats: SeatSet,
    pub end_room_time_us: u64,
    /// The time until the end on the sender's clock. It is zero if the sender has dated the contact only in room time.
    pub remaining_us: u64,
    /// The replica that had the contact knows no leader, and so cannot serve the player. A report may end before it.
    pub is_leaderless: bool,
    /// The sender passes on another replica's report. A report may end before it.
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
    /// From any replica. It is encoded as a contact without seats, which a server that lacks it ignores.
    Age { milestone: Milestone, age_ms: u32 },
    /// From any replica: the age of the last frame until which spectators may read the log. It is encoded like `Age`.
    SpectatorDeadline { age_ms: u32 },
    /// From a replica whose node has archived the room: the retention that has passed there. It is encoded like `Age`.
    RecordAge { age_s: u32 },
    /// From the leader: `frame` was committed late, `age_ms` ago. It starts like `Age`.
    LateFrame { frame: u32, age_ms: u32 },
    /// From the leader: the time that the absent browser of `seats` needs for its handshakes. It starts like `Age`.
    HandshakeAllowance { seats: SeatSet, allowance_ms: u16 },
    /// From the leader. It starts like `Age`.
    Differences(DifferenceSummary),
    /// From the leader. It starts like `Age`.
    OpenReports(OpenReports<'a>),
    /// From any replica. It is encoded like `Age`.
    Session(SessionReport),
    /// From the coordinator of a recovery into `epoch`, while it waits for the players. It is encoded like `Age`.
    HistoryCheck { epoch: u64 },
    /// The answer: for how long the sender has seen history checks run in this pause. It is encoded like `Age`.
    CheckDuration { duration_ms: u32 },
    /// Like `HistoryCheck`, in a recovery from two nodes. It starts like `Age`.
    WitnessRequest { epoch: u64, promise_age_ms: u32 },
    /// The answer of a running voter that rules out a release before those promises. It starts like `Age`.
    VoterLease { epoch: u64 },
    /// From a replica that has verified a receipt for a prefix which it lacks. It starts like `Age`.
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

    fn encode(&self, writer: &mut impl Writer) {
        match *self {
            Self::Progress(ProgressReport { schedule_id, room_time_us, agreed_frame_count }) => {
                writer.write_bytes(&[0, schedule_id]);
                writer.write_signed_varint(room_time_us);
                writer.write_varint(agreed_frame_count);
            }
            Self::Contact(ContactReport { seats, end_room_time_us, remaining_us, is_leaderless, is_forwarded }) => {
                writer.write_u8(3);
                writer.write_u16(seats.0);
                writer.write_varint(end_room_time_us);
                writer.write_varint(remaining_us);
                writer.write_bool(is_leaderless);
                writer.write_bool(is_forwarded);
            }
            Self::Age { milestone, age_ms } => {
                writer.write_bytes(&[3, 0, 0, milestone as u8]);
                writer.write_varint(age_ms);
            }
            Self::SpectatorDeadline { age_ms } => {
                writer.write_bytes(&[3, 0, 0, SPECTATOR_DEADLINE_KIND]);
                writer.write_varint(age_ms);
            }
            Self::LateFrame { frame, age_ms } => {
                writer.write_bytes(&[3, 0, 0, LATE_FRAME_KIND]);
                writer.write_varint(age_ms);
                writer.write_varint(frame);
            }
            Self::HandshakeAllowance { seats, allowance_ms } => {
                writer.write_bytes(&[3, 0, 0, HANDSHAKE_ALLOWANCE_KIND]);
                writer.write_varint(seats.0);
                writer.write_varint(allowance_ms);
            }
            Self::Differences(summary) => {
                writer.write_bytes(&[3, 0, 0, DIFFERENCES_KIND]);
                summary.encode(writer);
            }
            Self::OpenReports(reports) => {
                writer.write_bytes(&[3, 0, 0, OPEN_REPORTS_KIND]);
                reports.encode(writer);
            }
            Self::RecordAge { age_s } => {
                writer.write_bytes(&[3, 0, 0, RECORD_AGE_KIND]);
                writer.write_varint(age_s);
            }
            Self::Session(report) => {
                writer.write_bytes(&[3, 0, 0, SESSION_KIND]);
                report.encode(writer);
            }
            Self::CheckDuration { duration_ms } => {
                writer.write_bytes(&[3, 0, 0, CHECK_DURATION_KIND]);
                writer.write_varint(duration_ms);
            }
            Self::HistoryCheck { epoch } => {
                writer.write_bytes(&HISTORY_CHECK_HEADER);
                writer.write_varint(epoch);
            }
            Self::WitnessRequest { epoch, promise_age_ms } => {
                writer.write_bytes(&WITNESS_REQUEST_HEADER);
                writer.write_varint(epoch);
                writer.write_varint(promise_age_ms);
            }
            Self::VoterLease { epoch } => {
                writer.write_bytes(&VOTER_LEASE_HEADER);
                writer.write_varint(epoch);
            }
            Self::ProvenPrefix(ProvenPrefix { length, chain_hash, epoch }) => {
                writer.write_bytes(&PROVEN_PREFIX_HEADER);
                writer.write_varint(length);
                writer.write_u64(chain_hash);
                writer.write_varint(epoch);
            }
            Self::TakeoverRequest(ClientKind::Player) => writer.write_u8(8),
            Self::TakeoverRequest(ClientKind::Spectator) => writer.write_u8(9),
            Self::Relay { sender, mut upstream } => {
                writer.write_u8(2);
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
                upstream.checksums.take_if(|batch| batch.checksums.as_flattened().len() + epoch_bytes > spare_bytes);
                let checksum_bytes = upstream.checksums.map_or(0, |batch| batch.checksums.as_flattened().len());
                // The length of the actions takes up to two bytes.
                if checksum_bytes + epoch_bytes + upstream.actions.len() + 2 > spare_bytes {
                    upstream.actions = &[];
                }
                upstream.encode(writer);
            }
        }
    }

    pub fn decode(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        if let Some(body) = bytes.strip_prefix(&HISTORY_CHECK_HEADER) {
            return Ok(Self::HistoryCheck { epoch: Reader::new(body).read_varint()? });
        }
        if let Some(mut reader) = bytes.strip_prefix(&PROVEN_PREFIX_HEADER).map(Reader::new) {
            return Ok(Self::ProvenPrefix(ProvenPrefix {
                length: reader.read_varint()?,
                chain_hash: reader.read_u64()?,
                epoch: reader.read_varint()?,
            }));
        }
        if let Some(mut reader) = bytes.strip_prefix(&WITNESS_REQUEST_HEADER).map(Reader::new) {
            return Ok(Self::WitnessRequest { epoch: reader.read_varint()?, promise_age_ms: reader.read_varint()? });
        }
        if let Some(body) = bytes.strip_prefix(&VOTER_LEASE_HEADER) {
            return Ok(Self::VoterLease { epoch: Reader::new(body).read_varint()? });
        }
        let reader = &mut Reader::new(bytes);
        Ok(match reader.read_u8()? {
            0 => Self::Progress(ProgressReport {
                schedule_id: reader.read_u8()?,
                room_time_us: reader.read_signed_varint()?,
                agreed_frame_count: reader.read_if(!reader.is_empty(), Reader::read_varint)?.unwrap_or(0),
            }),
            3 if bytes.starts_with(&[3, 0, 0, DIFFERENCES_KIND]) => {
                Self::Differences(DifferenceSummary::decode(&mut Reader::new(&bytes[4..]))?)
            }
            3 if bytes.starts_with(&[3, 0, 0, OPEN_REPORTS_KIND]) => {
                Self::OpenReports(OpenReports::decode(&mut Reader::new(&bytes[4..]))?)
            }
            2 => Self::Relay {
                sender: Sender {
                    seats: SeatSet(reader.read_u16()?),
                    generation: reader.read_u8()?,
                    session_id: SessionId(reader.read_u64()?),
                    claim_count: reader.read_u8()?,
                },
                upstream: Upstream::decode(reader.read_remaining())?,
            },
            3 if reader.get_remaining().starts_with(&[0, 0, SESSION_KIND]) => {
                reader.read_array::<3>()?;
                Self::Session(SessionReport::decode(reader)?)
            }
            3 if reader.get_remaining().starts_with(&[0, 0]) => match (reader.read_array()?, reader.read_varint()?) {
                ([_, _, 0], age_ms) => Self::Age { milestone: Milestone::Creation, age_ms },
                ([_, _, 1], age_ms) => Self::Age { milestone: Milestone::LastFrame, age_ms },
                ([_, _, LATE_FRAME_KIND], age_ms) => Self::LateFrame { frame: reader.read_varint()?, age_ms },
                ([_, _, HANDSHAKE_ALLOWANCE_KIND], seat_bits) => {
                    Self::HandshakeAllowance { seats: SeatSet(seat_bits as u16), allowance_ms: reader.read_varint()? }
                }
                ([_, _, SPECTATOR_DEADLINE_KIND], age_ms) => Self::SpectatorDeadline { age_ms },
                ([_, _, CHECK_DURATION_KIND], duration_ms) => Self::CheckDuration { duration_ms },
                ([_, _, RECORD_AGE_KIND], age_s) => Self::RecordAge { age_s },
                _ => return Err(DecodeError::Invalid("milestone")),
            },
            3 => Self::Contact(ContactReport {
                seats: SeatSet(reader.read_u16()?),
                end_room_time_us: reader.read_varint()?,
                remaining_us: reader.read_varint()?,
                is_leaderless: !reader.is_empty() && reader.read_bool()?,
                is_forwarded: !reader.is_empty() && reader.read_bool()?,
            }),
            8 => Self::TakeoverRequest(ClientKind::Player),
            9 => Self::TakeoverRequest(ClientKind::Spectator),
            _ => return Err(DecodeError::Invalid("room message kind")),
        })
    }
}

#[cfg(test)]
mod tests {
    use framelog_protocol::{ChecksumBatch, Receipt};

    use super::*;

    #[test]
    fn a_relayed_message_with_the_largest_fields_keeps_its_receipt_and_fits() {
        let sender = Sender { seats: SeatSet(1), generation: 0, session_id: SessionId(1), claim_count: 1 };
        let receipt = Receipt { length: u32::MAX, hash: 1, tag: 2, epoch: u64::MAX };
        let checksums =
            ChecksumBatch { first_frame: u32::MAX, skipped_mask: u64::MAX, checksums: &[[3; 4]; 40], is_final: true };
        for input_bytes in 800..1100 {
            let mut upstream = Upstream {
                acknowledged_length: u32::MAX,
                epoch: u64::MAX,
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
            let Ok(RoomMessage::Relay { upstream, .. }) = RoomMessage::decode(&bytes) else { panic!("no relay") };
            assert_eq!(upstream.get_receipt(), Some(receipt));
        }
    }
}
