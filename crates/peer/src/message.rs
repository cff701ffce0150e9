//! The plaintext of a peer datagram: a sequence of messages for any rooms that the two nodes share.
//!
//! Each message is a kind, a length and a body. A receiver skips the kinds that it does not know, and the bytes after the
//! fields that it knows, so servers can add both in a rolling upgrade.

use framelog_protocol::{BootId, DecodeError, Member, MemberId, Reader, RoomId, Writer, get_varint_size};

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
    /// It has no length: the rest of the datagram is ignored.
    Padding,
    /// A message of a later release.
    Unknown {
        kind: u8,
    },
}

impl Heartbeat {
    #[inline]
    fn encode(&self, writer: &mut impl Writer) {
        writer.write_flags([
            (self.condition.is_draining, 1),
            (self.condition.is_unhealthy, 2),
            (self.condition.has_hung_disk, 64),
            (self.is_monitoring, 4),
            (self.echo.is_some(), 8),
            (self.reports_loss, 16),
            (self.has_good_link, 32),
            (self.has_colocated_players, 128),
        ]);
        writer.write_u8(self.utilization);
        writer.write_u32(self.clock_us);
        writer.write_varint(self.sequence);
        writer.write_varint(self.received_sequence);
        if let Some(echo) = self.echo {
            writer.write_u64(echo.boot_id.0);
            writer.write_u32(echo.clock_us);
        }
    }

    #[inline]
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let flags: u32 = reader.read_varint()?;
        Ok(Self {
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
}

#[inline]
fn write_message(kind: u8, body: &[u8], buffer: &mut Vec<u8>) {
    buffer.write_u8(kind);
    buffer.write_prefixed(body);
}

#[inline]
fn write_room_message(kind: u8, room_id: RoomId, bytes: &[u8], buffer: &mut Vec<u8>) {
    buffer.write_u8(kind);
    buffer.write_varint((size_of::<RoomId>() + bytes.len()) as u64);
    buffer.write_u64(room_id.0);
    buffer.write_bytes(bytes);
}

/// Writes a message whose body has a length of one byte, without a copy of the body.
#[inline]
fn write_short_message(kind: u8, buffer: &mut Vec<u8>, write_body: impl FnOnce(&mut Vec<u8>)) {
    buffer.write_bytes(&[kind, 0]);
    let body_start = buffer.len();
    write_body(buffer);
    let body_bytes = buffer.len() - body_start;
    debug_assert_eq!(get_varint_size(body_bytes as u64), 1, "a message of kind {kind} has {body_bytes} bytes");
    buffer[body_start - 1] = body_bytes as u8;
}

impl<'a> PeerMessage<'a> {
    #[inline]
    pub fn encode(&self, buffer: &mut Vec<u8>) {
        match *self {
            Self::Heartbeat(heartbeat) => write_short_message(HEARTBEAT, buffer, |body| heartbeat.encode(body)),
            Self::LinkEnds { sender, receiver_boot_id } => {
                let mut body = Vec::new();
                sender.encode(&mut body);
                body.write_u64(receiver_boot_id.0);
                write_message(LINK_ENDS, &body, buffer);
            }
            Self::Target(member_id) => write_short_message(TARGET, buffer, |body| member_id.encode(body)),
            Self::Log(room_id, bytes) => write_room_message(LOG, room_id, bytes, buffer),
            Self::Room(room_id, bytes) => write_room_message(ROOM, room_id, bytes, buffer),
            Self::History(room_id, bytes) => write_room_message(HISTORY, room_id, bytes, buffer),
            Self::AppendBatch(bytes) => write_message(APPEND_BATCH, bytes, buffer),
            Self::BatchAcknowledgement(bytes) => write_message(BATCH_ACKNOWLEDGEMENT, bytes, buffer),
            Self::Cluster(bytes) => write_message(CLUSTER, bytes, buffer),
            Self::Repair(bytes) => write_message(REPAIR, bytes, buffer),
            Self::Hello(datagram) => write_message(HELLO, datagram, buffer),
            Self::Padding => buffer.write_u8(PADDING),
            Self::Unknown { kind } => write_message(kind, &[], buffer),
        }
    }

    #[inline]
    pub fn decode(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let kind = reader.read_u8()?;
        if kind == PADDING {
            reader.read_remaining();
            return Ok(Self::Padding);
        }
        let body = &mut Reader::new(reader.read_prefixed()?);
        Ok(match kind {
            HEARTBEAT => Self::Heartbeat(Heartbeat::decode(body)?),
            LINK_ENDS => Self::LinkEnds { sender: Member::decode(body)?, receiver_boot_id: BootId(body.read_u64()?) },
            APPEND_BATCH => Self::AppendBatch(body.read_remaining()),
            BATCH_ACKNOWLEDGEMENT => Self::BatchAcknowledgement(body.read_remaining()),
            TARGET => Self::Target(MemberId::decode(body)?),
            LOG => Self::Log(RoomId(body.read_u64()?), body.read_remaining()),
            ROOM => Self::Room(RoomId(body.read_u64()?), body.read_remaining()),
            HISTORY => Self::History(RoomId(body.read_u64()?), body.read_remaining()),
            CLUSTER => Self::Cluster(body.read_remaining()),
            REPAIR => Self::Repair(body.read_remaining()),
            HELLO => Self::Hello(body.read_remaining()),
            _ => Self::Unknown { kind },
        })
    }
}

#[cfg(test)]
mod tests {
    use framelog_protocol::{NodeId, ServerId};

    use super::*;

    #[test]
    fn unknown_kinds_and_added_fields_are_skipped() {
        let node_id = NodeId { server_id: ServerId(3), thread_index: 1 };
        let member_id = MemberId { node_id, boot_id: BootId(9) };
        let mut bytes = Vec::new();
        write_message(200, &[HEARTBEAT; 300], &mut bytes);
        write_short_message(TARGET, &mut bytes, |body| {
            member_id.encode(body);
            body.write_u32(7);
        });
        let last_message = PeerMessage::Room(RoomId(5), &[1, 2, 3]);
        last_message.encode(&mut bytes);
        let mut reader = Reader::new(&bytes);
        for expected in [PeerMessage::Unknown { kind: 200 }, PeerMessage::Target(member_id), last_message] {
            assert_eq!(PeerMessage::decode(&mut reader), Ok(expected));
        }
        assert!(reader.is_empty());
    }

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
