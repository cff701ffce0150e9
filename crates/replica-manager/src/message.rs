//! What nodes tell each other about the copies of their rooms. Each request is repeated until it is answered.

use framelog_cluster::ReplicaPriority;
use framelog_protocol::{DecodeError, Member, MemberId, Reader, RoomId, SeatSet, Writer};

const SUSPICION: u8 = 0;
const RESERVATION_REQUEST: u8 = 1;
const RESERVATION_REPLY: u8 = 2;
const DRAIN_CONFIRMATION: u8 = 5;
const PREFIX_PROGRESS: u8 = 6;
const UNREACHED_REPLICA: u8 = 8;
const DRAIN_POSTPONEMENT: u8 = 9;
const PREFIX_FAILURE: u8 = 10;
const PLAYERS_IN_CONTACT: u8 = 11;

/// A leader's question whether the recipient can take a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReservationRequest {
    pub room_id: RoomId,
    pub cost: u32,
    /// Never `Creation`.
    pub priority: ReplicaPriority,
    /// The follower that stays, which the recipient must be able to reach.
    pub follower: Member,
}

impl ReservationRequest {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (room_id, cost, priority_code) = (RoomId(reader.read_u64()?), reader.read_u32()?, reader.read_u8()?);
        let follower = Member::decode(reader)?;
        let priority = match priority_code {
            0 => ReplicaPriority::Rebalancing,
            1 => ReplicaPriority::Repair,
            2 => ReplicaPriority::LeaderPreference,
            3 => ReplicaPriority::MissingZone,
            _ => return Err(DecodeError::Invalid("replica priority")),
        };
        Ok(Self { room_id, cost, priority, follower })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RepairMessage {
    /// The sender suspects this member, with which it shares a room.
    Suspicion(MemberId),
    ReservationRequest(ReservationRequest),
    ReservationReply {
        room_id: RoomId,
        is_granted: bool,
    },
    /// The sender leads this room, which has two other copies that count, and is moving no replica of the recipient.
    DrainConfirmation {
        room_id: RoomId,
    },
    /// The sender is moving a replica of the recipient, which voids its confirmations.
    DrainPostponement,
    /// The sender follows the recipient, and has stored its prefix except for `missing_count` entries.
    PrefixProgress {
        room_id: RoomId,
        missing_count: u32,
    },
    /// The sender follows the recipient, and has failed to write a part of its prefix.
    PrefixFailure {
        room_id: RoomId,
    },
    /// The sender hears none of the players who play in this room.
    UnreachedReplica {
        room_id: RoomId,
    },
    /// The sender hears the players of `seats`. The voters of a room tell each other that while one of them drains.
    PlayersInContact {
        room_id: RoomId,
        seats: SeatSet,
    },
}

impl RepairMessage {
    pub fn encode(&self, writer: &mut impl Writer) {
        match *self {
            Self::Suspicion(member_id) => {
                writer.write_u8(SUSPICION);
                member_id.encode(writer);
            }
            Self::ReservationRequest(request) => {
                writer.write_u8(RESERVATION_REQUEST);
                writer.write_u64(request.room_id.0);
                writer.write_u32(request.cost);
                writer.write_u8(match request.priority {
                    ReplicaPriority::Rebalancing | ReplicaPriority::Creation => 0,
                    ReplicaPriority::Repair => 1,
                    ReplicaPriority::LeaderPreference => 2,
                    ReplicaPriority::MissingZone => 3,
                });
                request.follower.encode(writer);
            }
            Self::ReservationReply { room_id, is_granted } => {
                writer.write_u8(RESERVATION_REPLY);
                writer.write_u64(room_id.0);
                writer.write_bool(is_granted);
            }
            Self::DrainConfirmation { room_id } => {
                writer.write_u8(DRAIN_CONFIRMATION);
                writer.write_u64(room_id.0);
            }
            Self::DrainPostponement => writer.write_u8(DRAIN_POSTPONEMENT),
            Self::PrefixFailure { room_id } => {
                writer.write_u8(PREFIX_FAILURE);
                writer.write_u64(room_id.0);
            }
            Self::UnreachedReplica { room_id } => {
                writer.write_u8(UNREACHED_REPLICA);
                writer.write_u64(room_id.0);
            }
            Self::PlayersInContact { room_id, seats } => {
                writer.write_u8(PLAYERS_IN_CONTACT);
                writer.write_u64(room_id.0);
                writer.write_u16(seats.0);
            }
            Self::PrefixProgress { room_id, missing_count } => {
                writer.write_u8(PREFIX_PROGRESS);
                writer.write_u64(room_id.0);
                writer.write_u32(missing_count);
            }
        }
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(match reader.read_u8()? {
            SUSPICION => Self::Suspicion(MemberId::decode(reader)?),
            RESERVATION_REQUEST => Self::ReservationRequest(ReservationRequest::decode(reader)?),
            RESERVATION_REPLY => {
                Self::ReservationReply { room_id: RoomId(reader.read_u64()?), is_granted: reader.read_bool()? }
            }
            DRAIN_CONFIRMATION => Self::DrainConfirmation { room_id: RoomId(reader.read_u64()?) },
            DRAIN_POSTPONEMENT => Self::DrainPostponement,
            PREFIX_FAILURE => Self::PrefixFailure { room_id: RoomId(reader.read_u64()?) },
            UNREACHED_REPLICA => Self::UnreachedReplica { room_id: RoomId(reader.read_u64()?) },
            PLAYERS_IN_CONTACT => {
                Self::PlayersInContact { room_id: RoomId(reader.read_u64()?), seats: SeatSet(reader.read_u16()?) }
            }
            PREFIX_PROGRESS => {
                Self::PrefixProgress { room_id: RoomId(reader.read_u64()?), missing_count: reader.read_u32()? }
            }
            _ => return Err(DecodeError::Invalid("repair message kind")),
        })
    }
}
