//! The messages between control planes, and the context through which they are sent.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::Range;

use arrayvec::ArrayVec;
use framelog_protocol::{
    BootId, Control, ControlError, Creation, LeaderPreference, Member, NodeId, RoomId, ServerAddress,
};
use serde::{Deserialize, Serialize};

use crate::copysets::CopysetMessage;
use crate::creation_queue::CreationQueue;
use crate::directory::MAX_HOLDER_COUNT;
use crate::duplicate_id::DuplicateIdMessage;
use crate::fragments::{IncompleteMessages, MessageFragment, split_message};
use crate::lost_rooms::{LossVerdict, PartialReplay};
use crate::membership::MembershipMessage;
use crate::operation::RoomCreation;
use crate::placement::Placement;
use crate::publisher::PublicationMessage;
use crate::registry::{RegistryLink, RegistryMessage};
use crate::relay::{RelayMessage, Routes};
use crate::room_batches::{Batch, BatchKind};
use crate::{Host, MAX_MESSAGE_BYTES, NodeLoad, RoomInfo, UnavailableReason};

pub(crate) const REPLAY_PIECE_BYTES: usize = 1024;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    Membership(MembershipMessage),
    Copyset(CopysetMessage),
    Request(CallId, Request),
    Reply(CallId, Reply),
    Publication(PublicationMessage),
    DuplicateId(DuplicateIdMessage),
    Archive(framelog_archive::Message),
    Relay(RelayMessage),
    Fragment(MessageFragment),
    Registry(RegistryMessage),
}

/// A peer address, with the boot id of the node that is expected there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Destination {
    peer_address: SocketAddr,
    pub boot_id: BootId,
}

impl From<&Member> for Destination {
    fn from(member: &Member) -> Self {
        Self { peer_address: member.peer_address, boot_id: member.id.boot_id }
    }
}

impl From<SocketAddr> for Destination {
    fn from(peer_address: SocketAddr) -> Self {
        Self { peer_address, boot_id: BootId::UNKNOWN }
    }
}

/// Identifies one request and its retransmissions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CallId {
    pub operation_id: u64,
    pub call_index: u32,
}

/// The destination of a reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Caller {
    pub destination: Destination,
    pub call_id: CallId,
}

/// Requests are retransmitted until they are answered, so each is idempotent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    /// With the cost of the new room.
    SuggestPlacement(u32),
    CreateRoom(Box<RoomOrder>),
    /// To the first leader of a room that is not going to be registered. It has no reply.
    AbandonRoom(RoomId),
    FindHolders(RoomId),
    DescribeRoom {
        room_id: RoomId,
        should_end: bool,
    },
    ReadReplay {
        room_id: RoomId,
        offset: u64,
    },
    GetLoad,
    DescribeNode {
        /// The boot that the request is for, and whether it is to drain. Any other boot ignores the whole message.
        drain_request: Option<(BootId, bool)>,
    },
    /// To the room's leader.
    ControlRoom(RoomId, Control),
    DescribeRooms(BatchKind, Vec<RoomId>),
    ReadEntries {
        room_id: RoomId,
        indices: Range<u32>,
        delay_ms: u32,
    },
}

/// Tells a first leader to start the log of a room.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RoomOrder {
    pub room_id: RoomId,
    pub creation: Creation,
    /// The serialization of `creation` omits these two.
    pub leader_preference: Option<LeaderPreference>,
    pub namespace: Box<str>,
    pub leader_boot_id: BootId,
    /// The receiver first. With `None`, it chooses its followers, and refuses unless it is healthy.
    pub members: Option<[Member; 3]>,
    /// That of the [`Placement`].
    pub is_reserve_released: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Reply {
    /// The request was received and its final reply follows.
    InProgress,
    Done,
    Refused(UnavailableReason),
    Suggested(Box<Placement>),
    /// Entry 0 is committed.
    Created {
        token_addresses: Vec<ServerAddress>,
    },
    /// `is_settled` is false while holders may still be publishing to the owner. The last two fields describe its member list.
    Holders {
        node_ids: ArrayVec<NodeId, MAX_HOLDER_COUNT>,
        is_settled: bool,
        view_fingerprint: u64,
        alive_node_count: u32,
    },
    Room {
        info: Box<RoomInfo>,
        replay_size: Option<u64>,
        is_current: bool,
        has_hung_disk: bool,
    },
    /// The sender has a replica with `verdict`, or a partial replay and no replica that has gone on since.
    Lost {
        verdict: Option<LossVerdict>,
        replay: Option<PartialReplay>,
        /// The length of a prefix that cannot be archived, or 0.
        abandoned_length: u32,
    },
    ReplayPiece(Vec<u8>),
    UnknownRoom,
    /// The room's archive file cannot be read, or its replica does not know yet what is committed.
    Unreadable,
    Load(NodeLoad),
    Node {
        capacity: crate::NodeCapacity,
        server_report: String,
    },
    /// The result of [`Host::control_room`]. A frame comes with the state that shows the change.
    Controlled(Result<Option<(u32, Box<RoomInfo>)>, ControlError>),
    Batch(Batch),
    /// The result of [`Host::read_visible_entries`].
    Entries {
        visible_length: u32,
        stream: Vec<u8>,
    },
}

/// The sending state that outlives a [`Context`].
#[derive(Default)]
pub(crate) struct Outbox {
    /// Messages from the local node to itself.
    pub loopback: VecDeque<Message>,
    pub routes: Routes,
    pub registry: RegistryLink,
    /// Each request with the namespace of its calls to the registry.
    pub creation_queue: CreationQueue<(RoomCreation, Option<framelog_metadata::Namespace>)>,
    pub incomplete_messages: IncompleteMessages,
    pub sent_total: u64,
}

/// What one call into the control plane may use besides its own state.
pub(crate) struct Context<'a> {
    pub now_us: u64,
    pub local: Member,
    /// The measured round trip to distant nodes, by which every wait for a reply is extended.
    pub round_trip_us: u64,
    /// Live rooms need the node's CPU or link.
    pub is_busy: bool,
    pub host: &'a mut dyn Host,
    pub outbox: &'a mut Outbox,
}

impl Context<'_> {
    pub fn send_message(&mut self, destination: impl Into<Destination>, message: Message) {
        let Destination { peer_address, boot_id } = destination.into();
        if peer_address == self.local.peer_address {
            return self.outbox.loopback.push_back(message);
        }
        match postcard::to_slice(&message, &mut [0; MAX_MESSAGE_BYTES]) {
            Ok(bytes) => self.host.send_message(peer_address, boot_id, bytes),
            Err(_) => {
                let fragments = split_message(&message, self.outbox.sent_total as u32);
                let destination = Destination { peer_address, boot_id };
                fragments.into_iter().for_each(|fragment| self.send_message(destination, fragment));
            }
        }
        self.outbox.sent_total += 1;
        self.relay_reply(peer_address, &message);
    }

    pub fn send_reply(&mut self, caller: Caller, reply: Reply) {
        self.send_message(caller.destination, Message::Reply(caller.call_id, reply));
    }
}
