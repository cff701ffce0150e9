//! The soft state that the replicas of a room exchange beside the log.

use framelog_protocol::{DecodeError, InputRuns, Reader, SeatSet, SessionId, Upstream, Writer};

pub(crate) const MAX_ROOM_MESSAGE_BYTES: usize = 1120;
/// What a relayed message has room for beside its fixed fields. The largest single input run fits.
const MAX_RELAYED_BYTES: usize = MAX_ROOM_MESSAGE_BYTES - Upstream::MAX_FIXED_BYTES - 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RoomMessage<'a> {
    /// From the leader: the schedule, so that a successor inherits it, and what spectators may see.
    Progress { schedule_id: u8, room_time_us: i64, player_acknowledged_length: u32 },
    /// From a follower with spectators, which needs `Progress` often.
    Subscribe,
    /// From any replica: it has heard the player, whose reconnect window lasts for `remaining_us` more. It is encoded
    /// as a `Subscribe` with a body, because a server that does not know a kind discards the rest of the datagram.
    Contact { seats: SeatSet, remaining_us: u64 },
    /// From any replica: its disk shows that it heard the player when `frame_count` frames were confirmed. It is encoded
    /// as a `Contact` with a further field.
    RestoredContact { seats: SeatSet, frame_count: u32 },
    /// From a follower, or a leader that is handing over: a message from a client that may not reach the leader, with
    /// its connection's `claim_count`.
    Relay { seats: SeatSet, session_id: SessionId, claim_count: u8, upstream: Upstream<'a> },
}

impl<'a> RoomMessage<'a> {
    pub fn encode(&self, writer: &mut impl Writer) {
        match *self {
            Self::Progress { schedule_id, room_time_us, player_acknowledged_length } => {
                writer.write_bytes(&[0, schedule_id]);
                writer.write_signed_varint(room_time_us);
                writer.write_varint(player_acknowledged_length);
            }
            Self::Subscribe => writer.write_u8(1),
            Self::Contact { seats, remaining_us } => {
                writer.write_u8(1);
                writer.write_u16(seats.0);
                writer.write_varint(remaining_us);
            }
            Self::RestoredContact { seats, frame_count } => {
                Self::Contact { seats, remaining_us: 0 }.encode(writer);
                writer.write_varint(frame_count);
            }
            Self::Relay { seats, session_id, claim_count, mut upstream } => {
                writer.write_u8(2);
                writer.write_u16(seats.0);
                writer.write_u64(session_id.0);
                writer.write_u8(claim_count);
                // The leader ignores a run that is cut short, and the client repeats it.
                let cut_runs = |runs: InputRuns<'a>| InputRuns {
                    bytes: &runs.bytes[..runs.bytes.len().min(MAX_RELAYED_BYTES)],
                    ..runs
                };
                upstream.inputs = upstream.inputs.map(cut_runs);
                let spare_bytes = MAX_RELAYED_BYTES - upstream.inputs.map_or(0, |runs| runs.bytes.len());
                upstream.checksums.take_if(|batch| batch.checksums.as_flattened().len() > spare_bytes);
                upstream.encode(writer);
            }
        }
    }

    pub fn decode(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let reader = &mut Reader::new(bytes);
        Ok(match reader.read_u8()? {
            0 => Self::Progress {
                schedule_id: reader.read_u8()?,
                room_time_us: reader.read_signed_varint()?,
                player_acknowledged_length: reader.read_varint()?,
            },
            1 if reader.is_empty() => Self::Subscribe,
            1 => {
                let (seats, remaining_us) = (SeatSet(reader.read_u16()?), reader.read_varint()?);
                if reader.is_empty() {
                    Self::Contact { seats, remaining_us }
                } else {
                    Self::RestoredContact { seats, frame_count: reader.read_varint()? }
                }
            }
            2 => Self::Relay {
                seats: SeatSet(reader.read_u16()?),
                session_id: SessionId(reader.read_u64()?),
                claim_count: reader.read_u8()?,
                upstream: Upstream::decode(reader.read_remaining())?,
            },
            _ => return Err(DecodeError::Invalid("room message kind")),
        })
    }
}
