//! The plaintext of a peer datagram: a sequence of messages for any rooms that the two nodes share.

use framelog_protocol::{BootId, DecodeError, Member, MemberId, Reader, RoomId, Writer};

const HEARTBEAT: u8 = 0;
const TARGET: u8 = 1;
const LOG: u8 = 2;
const ROOM: u8 = 3;
const CLUSTER: u8 = 4;
const PADDING: u8 = 5;
const REPAIR: u8 = 6;
const HISTORY: u8 = 8;
const HELLO: u8 = 9;
const APPEND_BATCH: u8 = 10;
const BATCH_ACKNOWLEDGEMENT: u8 = 11;
const LINK_ENDS: u8 = 15;

/// What a node says about its own fitness to hold rooms.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Condition {
    pub is_draining: bool,
    pub is_unhealthy: bool,
    pub has_hung_disk: bool,
}

impl Condition {
    pub fn is_fit(self) -> bool {
        self == Self::default()
    }
}

/// Proof that the sender hears the receiver, from which the receiver also gets the round trip.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Echo {
    pub boot_id: BootId,
    /// The `clock_us` of the receiver's latest heartbeat, plus the time since it arrived.
    pub clock_us: u32,
}

/// The first message of each round of datagrams, and the only one when there is nothing else to send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Heartbeat {
    pub condition: Condition,
    /// The sender shares rooms with the receiver, and needs its heartbeats.
    pub is_monitoring: bool,
    /// The sender misses many of the receiver's datagrams.
    pub reports_loss: bool,
    /// The sender's link to some peer is neither slow nor lossy.
    pub has_good_link: bool,
    /// Players run on the sender's machine.
    pub has_colocated_players: bool,
    /// The sender's load, in two-hundredths of its capacity.
    pub utilization: u8,
    /// The low bits of the sender's clock.
    pub clock_us: u32,
    pub echo: Option<Echo>,
    /// How many heartbeats this boot of the sender has sent, to all its peers.
    pub sequence: u64,
    /// The highest `sequence` that the sender has had from this boot of the receiver, or 0.
    pub received_sequence: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerMessage<'a> {
    /// Precedes each heartbeat until the receiver is known to have had it on this link.
    LinkEnds {
        sender: Member,
        receiver_boot_id: BootId,
    },
    Heartbeat(Heartbeat),
    /// The member that the following messages about rooms in this datagram are for. At first that is the link's receiver.
    Target(MemberId),
    AppendBatch(&'a [u8]),
    BatchAcknowledgement(&'a [u8]),
    Log(RoomId, &'a [u8]),
    Room(RoomId, &'a [u8]),
    History(RoomId, &'a [u8]),
    Cluster(&'a [u8]),
    Repair(&'a [u8]),
    /// A player's hello datagram that reached a node without the room.
    Hello(&'a [u8]),
    /// The rest of the datagram is ignored.
    Padding,
}

#[inline]
fn write_tagged_bytes(tag: u8, bytes: &[u8], writer: &mut impl Writer) {
    writer.write_u8(tag);
    writer.write_prefixed(bytes);
}

impl<'a> PeerMessage<'a> {
    #[inline]
    pub fn encode(&self, writer: &mut impl Writer) {
        match *self {
            Self::Heartbeat(Heartbeat {
                condition,
                is_monitoring,
                reports_loss,
                has_good_link,
                has_colocated_players,
                utilization,
                clock_us,
                echo,
                sequence,
                received_sequence,
            }) => {
                writer.write_u8(HEARTBEAT);
                writer.write_flags([
                    (condition.is_draining, 1),
                    (condition.is_unhealthy, 2),
                    (condition.has_hung_disk, 64),
                    (is_monitoring, 4),
                    (echo.is_some(), 8),
                    (reports_loss, 16),
                    (has_good_link, 32),
                    (has_colocated_players, 128),
                ]);
                writer.write_u8(utilization);
                writer.write_u32(clock_us);
                writer.write_varint(sequence);
                writer.write_varint(received_sequence);
                if let Some(echo) = echo {
                    writer.write_u64(echo.boot_id.0);
                    writer.write_u32(echo.clock_us);
                }
            }
            Self::LinkEnds { sender, receiver_boot_id } => {
                writer.write_u8(LINK_ENDS);
                sender.encode(writer);
                writer.write_u64(receiver_boot_id.0);
            }
            Self::Target(member_id) => {
                writer.write_u8(TARGET);
                member_id.encode(writer);
            }
            Self::Log(room_id, bytes) | Self::Room(room_id, bytes) | Self::History(room_id, bytes) => {
                writer.write_u8(match self {
                    Self::Log(..) => LOG,
                    Self::Room(..) => ROOM,
                    _ => HISTORY,
                });
                writer.write_u64(room_id.0);
                writer.write_prefixed(bytes);
            }
            Self::AppendBatch(bytes) => write_tagged_bytes(APPEND_BATCH, bytes, writer),
            Self::BatchAcknowledgement(bytes) => write_tagged_bytes(BATCH_ACKNOWLEDGEMENT, bytes, writer),
            Self::Cluster(bytes) => write_tagged_bytes(CLUSTER, bytes, writer),
            Self::Repair(bytes) => write_tagged_bytes(REPAIR, bytes, writer),
            Self::Hello(datagram) => write_tagged_bytes(HELLO, datagram, writer),
            Self::Padding => writer.write_u8(PADDING),
        }
    }

    #[inline]
    pub fn decode(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        Ok(match reader.read_u8()? {
            HEARTBEAT => {
                let flags: u32 = reader.read_varint()?;
                Self::Heartbeat(Heartbeat {
                    condition: Condition {
                        is_draining: flags & 1 != 0,
                        is_unhealthy: flags & 2 != 0,
                        has_hung_disk: flags & 64 != 0,
                    },
                    is_monitoring: flags & 4 != 0,
                    reports_loss: flags & 16 != 0,
                    has_good_link: flags & 32 != 0,
                    has_colocated_players: flags & 128 != 0,
                    utilization: reader.read_u8()?,
                    clock_us: reader.read_u32()?,
                    sequence: reader.read_varint()?,
                    received_sequence: reader.read_varint()?,
                    echo: reader.read_if(flags & 8 != 0, |reader| {
                        Ok(Echo { boot_id: BootId(reader.read_u64()?), clock_us: reader.read_u32()? })
                    })?,
                })
            }
            LINK_ENDS => {
                Self::LinkEnds { sender: Member::decode(reader)?, receiver_boot_id: BootId(reader.read_u64()?) }
            }
            APPEND_BATCH => Self::AppendBatch(reader.read_prefixed()?),
            BATCH_ACKNOWLEDGEMENT => Self::BatchAcknowledgement(reader.read_prefixed()?),
            TARGET => Self::Target(MemberId::decode(reader)?),
            LOG => Self::Log(RoomId(reader.read_u64()?), reader.read_prefixed()?),
            ROOM => Self::Room(RoomId(reader.read_u64()?), reader.read_prefixed()?),
            HISTORY => Self::History(RoomId(reader.read_u64()?), reader.read_prefixed()?),
            CLUSTER => Self::Cluster(reader.read_prefixed()?),
            REPAIR => Self::Repair(reader.read_prefixed()?),
            HELLO => Self::Hello(reader.read_prefixed()?),
            PADDING => {
                reader.read_remaining();
                Self::Padding
            }
            _ => return Err(DecodeError::Invalid("peer message kind")),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_heartbeat_decodes_with_every_combination_of_flags() {
        for bits in 0..1 << 8 {
            let is_set = |index: u32| bits >> index & 1 == 1;
            let message = PeerMessage::Heartbeat(Heartbeat {
                condition: Condition { is_draining: is_set(0), is_unhealthy: is_set(1), has_hung_disk: is_set(2) },
                is_monitoring: is_set(3),
                reports_loss: is_set(4),
                has_good_link: is_set(5),
                has_colocated_players: is_set(7),
                utilization: 100,
                clock_us: 1,
                echo: is_set(6).then_some(Echo { boot_id: BootId(9), clock_us: 2 }),
                sequence: 300,
                received_sequence: 200,
            });
            let mut bytes = Vec::new();
            message.encode(&mut bytes);
            assert_eq!(PeerMessage::decode(&mut Reader::new(&bytes)), Ok(message));
        }
    }
}
