//! The messages between servers. No byte from the network reaches the protobuf parser of the `raft` crate.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use framelog_protocol::{BootId, ServerId};
use raft::eraftpb::{self, MessageType};
use serde::{Deserialize, Serialize};

use crate::api::{ReadinessObstacle, Request, RequestId, RequestResult, Waits};
use crate::configuration::{Peer, View};
use crate::identity::{Affiliation, ForgottenDisk};
use crate::ids::{ClusterId, DiskId, Epoch, LineageId, Position, RunId};
use crate::log::LogEntry;
use crate::members::{MemberPage, MemberRow, SweepState, TableVersion};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sender {
    pub cluster_id: Option<ClusterId>,
    pub server_id: ServerId,
    pub disk_id: DiskId,
    #[serde(with = "postcard::fixint::le")]
    pub boot_id: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    Greeting(Greeting),
    FindLeader,
    Hint {
        view: View,
        leader: Option<Leadership>,
    },
    Report(Report),
    ReportReply(ReportReply),
    ReadMembers(TableVersion),
    Members(MemberPage),
    Requests {
        has_reported_rooms: bool,
        requests: Vec<(RequestId, Request)>,
    },
    Responses {
        boot_id: BootId,
        results: Vec<(RequestId, RequestResult)>,
    },
    Raft(RaftMessage),
    /// The follower has later entries of the leader's term, and lacks these.
    Gap {
        run_id: RunId,
        indices: std::ops::Range<u64>,
    },
    /// The sender's state includes this entry. A receiver that lacks it asks for the state.
    Offer(Position),
    /// The receiver has the chunks below `first_index`.
    RequestChunks {
        transfer_id: u64,
        first_index: u32,
        indices: Vec<u32>,
    },
    Chunk(Chunk),
    /// Answered with [`Self::Status`].
    Inquiry,
    /// Answered with [`Self::Status`], once the promise and `forgotten_disks` are durable.
    Prepare {
        epoch: Epoch,
        forgotten_disks: Vec<ForgottenDisk>,
    },
    Status(VoterStatus),
    /// Answered with [`Self::ForgetStored`].
    Forget(Vec<ForgottenDisk>),
    ForgetStored(Vec<ForgottenDisk>),
    /// An operator at `origin_id` is about to forget `server_ids`. Answered with [`Self::ProbeReply`].
    Probe {
        origin_id: ServerId,
        server_ids: BTreeSet<ServerId>,
    },
    ProbeReply {
        view: View,
        has_leader: bool,
    },
    /// A server of a probe was heard.
    Objection {
        server_id: ServerId,
        is_relayed: bool,
    },
    /// Its padding is empty or fills a datagram, and its reply has the same.
    SizeProbe {
        is_reply: bool,
        padding: Vec<u8>,
    },
}

/// The only message between servers that do not share a cluster id.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Greeting {
    /// The seed address to which the greeting, or the one that it answers, was sent.
    pub seed_address: SocketAddr,
    pub is_reply: bool,
    pub peer: Peer,
    pub has_earlier_data: bool,
    pub affiliation: Affiliation,
    pub round: u32,
    /// The servers that an operator's command names.
    pub lost_server_ids: BTreeSet<ServerId>,
    pub view: View,
    /// The first of the sender's seeds.
    pub seed_addresses: Vec<SocketAddr>,
    /// The size of the cluster, as far as the sender knows.
    pub server_count: usize,
    pub has_member_table: bool,
}

/// Later leaders compare greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Leadership {
    pub epoch: Epoch,
    pub term: u64,
    pub server_id: ServerId,
}

/// What every server tells the leader once a second.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub peer: Peer,
    pub promise: Epoch,
    /// That of a view which overlooks the server's own.
    pub competing_epoch: Option<Epoch>,
    pub view_position: Position,
    pub member_version: TableVersion,
    pub is_ready: bool,
    pub is_draining: bool,
    /// The disk hangs.
    pub is_impaired: bool,
    pub is_full: bool,
    /// The leader has left a request unanswered twice.
    pub has_overdue_request: bool,
    /// The host's latest answer, and the member table that it knew.
    pub survey: (TableVersion, Waits),
    /// Those that the member table does not show yet.
    pub forgotten_disks: Vec<ForgottenDisk>,
    /// The first of [`crate::identity::Identity::omitted_members`].
    pub omitted_members: Vec<MemberRow>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ReportReply {
    pub boot_id: BootId,
    pub leader: Leadership,
    /// `None` unless it is later than the reported one.
    pub view: Option<View>,
    pub members: MemberPage,
    /// `None` until this boot is registered.
    pub sweep: Option<(LineageId, SweepState)>,
    /// Changes with each `ExpireResults`, and is 0 before the first.
    pub expiry_token: u32,
    pub has_starting_servers: bool,
    pub is_ready: bool,
    pub readiness_obstacle: Option<ReadinessObstacle>,
    pub is_vote_released: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Chunk {
    pub transfer_id: u64,
    /// That of the snapshot, which determines its chunks.
    pub position: Position,
    /// Chunk 0 is the snapshot's header.
    pub index: u32,
    pub is_last: bool,
    pub bytes: Vec<u8>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct VoterStatus {
    pub peer: Peer,
    pub is_outdated: bool,
    pub promise: Epoch,
    pub view: View,
    /// The end of the log, if the server has one.
    pub position: Option<Position>,
    /// The server answers a [`Message::Prepare`], so `promise` is durable.
    pub is_promise: bool,
}

/// The kinds of Raft messages that cross the network. A kind's code is its index.
const RAFT_KINDS: [MessageType; 9] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgTimeoutNow,
];

/// The fields have the meanings of the `raft` crate.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RaftMessage {
    pub epoch: Epoch,
    pub sender_run_id: RunId,
    pub receiver_run_id: RunId,
    kind: u8,
    term: u64,
    log_term: u64,
    index: u64,
    commit: u64,
    commit_term: u64,
    /// The hint of a rejection.
    rejection: Option<u64>,
    context: Vec<u8>,
    entries: Vec<LogEntry>,
}

impl RaftMessage {
    pub fn from_raft(epoch: Epoch, message: &eraftpb::Message) -> Option<Self> {
        Some(Self {
            epoch,
            sender_run_id: RunId(message.from),
            receiver_run_id: RunId(message.to),
            kind: RAFT_KINDS.iter().position(|kind| *kind == message.msg_type)? as u8,
            term: message.term,
            log_term: message.log_term,
            index: message.index,
            commit: message.commit,
            commit_term: message.commit_term,
            rejection: message.reject.then_some(message.reject_hint),
            context: message.context.to_vec(),
            entries: message.entries.iter().map(LogEntry::from_raft).collect(),
        })
    }

    /// Returns whether both are acknowledgements, and this one makes `earlier` redundant.
    pub fn supersedes(&self, earlier: &Self) -> bool {
        let get_key =
            |message: &Self| (message.epoch, message.receiver_run_id, message.term, message.kind, message.rejection);
        let is_acknowledgement =
            RAFT_KINDS[usize::from(self.kind)] == MessageType::MsgAppendResponse && self.rejection.is_none();
        is_acknowledgement && get_key(self) == get_key(earlier) && self.index >= earlier.index
    }

    pub fn into_raft(self) -> Option<eraftpb::Message> {
        // The library takes a message without a term for a local one.
        let first_index = self.index.checked_add(1).filter(|index| *index < 1 << 63 && self.term > 0)?;
        Some(eraftpb::Message {
            msg_type: *RAFT_KINDS.get(usize::from(self.kind))?,
            from: self.sender_run_id.0,
            to: self.receiver_run_id.0,
            term: self.term,
            log_term: self.log_term,
            index: self.index,
            commit: self.commit,
            commit_term: self.commit_term,
            reject: self.rejection.is_some(),
            reject_hint: self.rejection.unwrap_or(0),
            context: self.context.into(),
            entries: (first_index..).zip(self.entries).map(|(index, entry)| entry.into_raft(index)).collect(),
            ..eraftpb::Message::default()
        })
    }
}
