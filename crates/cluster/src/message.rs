//! The messages between control planes, and the context through which they are sent.

use std::collections::VecDeque;
use std::net::SocketAddr;

use arrayvec::ArrayVec;
use framelog_protocol::{BootId, Control, ControlError, Creation, LeaderPreference, Member, NodeId, RoomId};
use serde::{Deserialize, Serialize};

use crate::completeness::CompletenessMessage;
use crate::copysets::CopysetMessage;
use crate::directory::{Ballot, KeyBinding, KeyEvidence, MAX_HOLDER_COUNT};
use crate::duplicate_id::DuplicateIdMessage;
use crate::feed_cursor::{ReadPositions, RunId};
use crate::handover_receipt::ReceiptMessage;
use crate::lost_rooms::{LossVerdict, PartialReplay};
use crate::membership::MembershipMessage;
use crate::placement::Placement;
use crate::publisher::PublicationMessage;
use crate::relay::{RelayMessage, Routes};
use crate::result_log::ResultBatch;
use crate::room_listing::{RoomBatch, RoomBatchRequest};
use crate::voters::VoterMessage;
use crate::{Host, MAX_MESSAGE_BYTES, NodeLoad, RoomInfo, UnavailableReason};

pub(crate) const REPLAY_PIECE_BYTES: usize = 1024;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    Membership(MembershipMessage),
    Copyset(CopysetMessage),
    Request(CallId, Request),
    Reply(CallId, Reply),
    Publication(PublicationMessage),
    Completeness(CompletenessMessage),
    DuplicateId(DuplicateIdMessage),
    Archive(framelog_archive::Message),
    Relay(RelayMessage),
    Receipt(ReceiptMessage),
    Voter(VoterMessage),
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
    /// To a directory owner: find or create the room of this idempotency hash.
    /// Only the named boot acts on it. A later one would preempt the coordinator that has replaced it.
    Coordinate(Creation, Option<LeaderPreference>, framelog_protocol::BootId),
    /// Paxos phase 1 for an idempotency hash. The reply also suggests a placement for a room of `cost`.
    Prepare {
        idempotency_hash: u128,
        ballot: Ballot,
        cost: u32,
    },
    /// To every node: promise `ballot` too, and report what it knows of this idempotency hash.
    SearchKey {
        idempotency_hash: u128,
        ballot: Ballot,
    },
    /// Paxos phase 2.
    Accept {
        ballot: Ballot,
        binding: KeyBinding,
        /// The receiver stands in for a silent owner, and keeps the binding as long as an owner does.
        is_substitute: bool,
        /// The coordinator has asked several first leaders, or has found several rooms.
        is_contested: bool,
    },
    /// Phase 2 has succeeded. It has no reply: a node that misses it only makes a repeated request slower.
    MarkChosen(KeyBinding),
    /// To the first leader: mint a room id and start its log.
    CreateRoom {
        creation: Creation,
        leader_preference: Option<LeaderPreference>,
        /// The receiver first. With `None`, it chooses its followers, and refuses unless it is healthy.
        members: Option<Box<[Member; 3]>>,
        /// Identifies the runs that the coordinator listed before it found the idempotency hash unbound.
        acceptors_hash: u64,
    },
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
    /// To the room's leader.
    ControlRoom(RoomId, Control),
    ListRooms(RoomBatchRequest),
    ReadResults(Box<ReadPositions>),
}

impl Request {
    pub fn is_vote(&self) -> bool {
        matches!(self, Self::Prepare { .. } | Self::SearchKey { .. } | Self::Accept { .. })
    }
}

/// How far an owner's promise can be relied on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct OwnerDetails {
    /// The shard's owners in the sender's view if the sender is *established*: it has all of the shard's records.
    pub established_owners: ArrayVec<NodeId, 3>,
    /// The sender was an established owner before it heard of any room for the hash.
    pub has_full_history: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SearchDetails {
    /// Two different rooms are enough to show that the hash has several.
    pub room_ids: ArrayVec<RoomId, 2>,
    pub proposal_age_us: u64,
    /// That of the [`Request::CreateRoom`] for which the sender has recently minted a room for the hash.
    pub acceptors_hash: Option<u64>,
    pub is_catching_up: bool,
    /// The nodes in the sender's member list that may have unpublished rooms, and those that count toward a majority.
    pub node_count: u32,
    pub voter_count: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Reply {
    /// The request was received and its final reply follows.
    InProgress,
    Done,
    Refused(UnavailableReason),
    Bound(KeyBinding),
    Promised {
        accepted: Option<(Ballot, KeyBinding)>,
        placement: Result<Box<Placement>, UnavailableReason>,
        details: OwnerDetails,
    },
    /// The fields repeat what the sender said in the first phase, because nodes may have joined since.
    Accepted {
        is_established: bool,
        node_count: u32,
        /// The sender has finished no round since it started or was cut off, so the majority may not await it.
        may_be_released: bool,
    },
    Preempted(Ballot),
    Searched(KeyEvidence, SearchDetails),
    /// `is_complete` is false while the owner may not have received all publications. The last two fields
    /// describe its member list.
    Holders {
        node_ids: ArrayVec<NodeId, MAX_HOLDER_COUNT>,
        is_complete: bool,
        /// A node that has failed or does not answer may hold rooms that no owner lists.
        has_unconfirmed_nodes: bool,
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
    },
    ReplayPiece(Vec<u8>),
    UnknownRoom,
    /// The room's archive file cannot be read, or its replica does not know yet what is committed.
    Unreadable,
    Load(NodeLoad),
    /// The result of [`Host::control_room`]. A frame comes with the state that shows the change.
    Controlled(Result<Option<(u32, Box<RoomInfo>)>, ControlError>),
    Scanned {
        run_id: RunId,
        /// That of the sender's view, or `None` while a room may be on a node that it does not list as running.
        running_fingerprint: Option<u64>,
        batch: Batch,
    },
}

/// One node's next entries for a page.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Batch {
    Rooms(RoomBatch),
    Results(ResultBatch),
}

/// The sending state that outlives a [`Context`].
#[derive(Default)]
pub(crate) struct Outbox {
    /// Messages from the local node to itself.
    pub loopback: VecDeque<Message>,
    pub routes: Routes,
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
            Err(error) => tracing::error!(%error, "a control message exceeds {MAX_MESSAGE_BYTES} bytes"),
        }
        self.outbox.sent_total += 1;
        self.relay_reply(peer_address, &message);
    }

    pub fn send_reply(&mut self, caller: Caller, reply: Reply) {
        self.send_message(caller.destination, Message::Reply(caller.call_id, reply));
    }
}

#[cfg(test)]
mod size_tests {
    use framelog_protocol::*;

    use super::{Reply, *};
    use crate::{LocalRoom, OutcomeTally};

    #[test]
    fn replies_with_the_largest_metadata_and_outcome_fit_one_message() {
        let address = "[2001:db8::1]:65535".parse().unwrap();
        let id = MemberId {
            node_id: NodeId { server_id: ServerId(u32::MAX), thread_index: u16::MAX },
            boot_id: BootId(u64::MAX),
        };
        let member = Member {
            id,
            zone: Zone::from(&"z".repeat(32)).unwrap(),
            peer_address: address,
            client_address: address.into(),
        };
        let settings = RoomSettings::new(MAX_SEAT_COUNT, MAX_TICK_HZ, 64).with_features(FeatureSet::ALL);
        let creation =
            Creation { metadata: "m".repeat(MAX_METADATA_BYTES).into(), ..Creation::new(settings, u128::MAX) };
        let mut payload = Vec::new();
        Entry::Created(creation).encode(&mut payload);
        let history = &History::from_first_entry(&payload).unwrap();
        let room = LocalRoom { history, replicas: vec![member; 6], leader: Some(id), is_current: true };
        let binding = KeyBinding::new(RoomId(u64::MAX), &room);
        let (outcome, seats) =
            (Some(Outcome { frame: u32::MAX, text: "o".repeat(MAX_OUTCOME_BYTES) }), SeatSet(u16::MAX));
        let outcomes =
            Some(OutcomeTally { outcome, agreeing_seats: seats, differing_seats: seats, silent_seats: seats });
        let info = Box::new(RoomInfo { outcomes, ..RoomInfo::new(RoomId(u64::MAX), room) });
        let room_bytes = postcard::to_stdvec(&Reply::Room {
            info,
            replay_size: Some(u64::MAX),
            is_current: true,
            has_hung_disk: true,
        });
        // `Reply::Promised` has a binding, a placement, a ballot and three owners.
        let promise_bytes = postcard::to_stdvec(&(binding, [member; 3], u64::MAX, id, [id.node_id; 3]));
        for bytes in [room_bytes.unwrap(), promise_bytes.unwrap()] {
            // The margin covers the call id, a result and the remaining small fields.
            assert!(bytes.len() + 80 <= crate::MAX_MESSAGE_BYTES, "{} bytes", bytes.len());
        }
    }
}
