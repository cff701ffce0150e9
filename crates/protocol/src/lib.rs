//! Wire types, log entries, tokens and packet encryption shared by servers and clients. No I/O.
//!
//! A client opens one [`Channel`] to each replica of its room with a [`Hello`], then exchanges [`Upstream`] and
//! [`Downstream`] messages. Downstream messages carry spans of the room's log, which [`History`] decodes.

mod action;
mod address;
mod annotation;
mod cadence;
mod chain;
mod channel;
mod cipher;
mod codec;
mod control;
mod datagram_queue;
mod downstream;
mod entry;
mod features;
mod gap_report;
mod gateway_header;
mod gateway_ports;
mod handshake;
mod history;
mod history_checkpoint;
mod identity;
mod input_difference;
mod input_runs;
mod key_ring;
mod peer_link;
mod ping;
mod prefetch;
mod receipt;
mod repetition;
mod replay;
mod report;
mod segment;
mod settings;
mod snapshot;
mod supervision;
mod token;
mod upstream;
mod welcome_cookie;

pub use action::{Action, MAX_COMMAND_BYTES, MAX_OUTCOME_BYTES, SeatStats};
pub use address::{AddressList, BootstrapAddress, NamedAddress, ServerAddress};
pub use annotation::{Annotation, FrameTiming};
pub use cadence::{Cadence, SILENCE_GRACE_US, apply_frame_groups, count_predictable_frames};
pub use chain::{INITIAL_CHAIN_HASH, extend_chain_hash};
pub use channel::{Channel, ConnectionId, MAX_MESSAGE_BYTES, PacketKind, UPSTREAM_OVERHEAD_BYTES, WIRE_VERSION};
pub use cipher::OpenError;
pub use codec::{DecodeError, Reader, Writer, get_varint_size};
pub use control::{Control, ControlError, ControlStep};
pub use datagram_queue::{DatagramQueue, MAX_DATAGRAM_BYTES};
pub use downstream::{Downstream, EntrySpan, Refusal, ReplicaList, ReplicaRole, StreamBuffer, Timing};
pub use entry::{
    Creation, Desync, End, EndReason, Entry, FrameDelta, INTERNAL_ENTRY_TAG, MAX_NAMESPACE_BYTES, SlotKind, SlotKinds,
    split_entries,
};
pub use features::{Feature, FeatureSet, UnknownFeature};
pub use gap_report::{GapRanges, GapReport};
pub use gateway_header::GatewayHeader;
pub use gateway_ports::GatewayPorts;
pub use handshake::{
    HELLO_BYTES, HandshakeNonce, Hello, HelloReply, decode_version_mismatch, encode_unknown_secret_notice,
    encode_version_mismatch,
};
pub use history::{
    COMMAND_BURST_BYTES, COMMAND_BYTES_PER_S, History, MAX_CLAIM_COUNT, MAX_SEAT_GENERATION, MissReason, Outcome,
    Phase, SeatState, SeatStatus, Slot,
};
pub use history_checkpoint::HistoryCheckpoint;
pub use identity::{BootId, Grant, Member, MemberId, NodeId, RoomId, SeatSet, ServerId, SessionId, Zone};
pub use input_runs::{InputRun, InputRuns, InputRunsWriter};
pub use key_ring::{HttpGrant, KeyId, KeyRing, KeyRingError, MIN_SECRET_BYTES};
pub use peer_link::{LinkId, MAX_PEER_MESSAGE_BYTES, PEER_WIRE_VERSION, PeerHeader, PeerOpener, PeerSealer};
pub use ping::{PING_BYTES, decode_pong, encode_ping, encode_pong};
pub use prefetch::*;
pub use receipt::{RECEIPT_OVERHEAD_BYTES, Receipt};
pub use repetition::{LossRunEstimator, MAX_LOSS_RUN_LENGTH, RepeatCredit};
pub use replay::{REPLAY_VERSION, Replay};
pub use report::{
    EventKind, LeaderChangeReason, LinkSample, MAX_CREATION_TEXT_BYTES, MAX_PLAYER_ID_BYTES, MatchReport,
    ReportAnnotation, SeatChange, SeatReport, TimelineEvent,
};
pub use segment::Segment;
pub use settings::*;
pub use snapshot::{ChunkRequest, MAX_SNAPSHOT_STATE_BYTES, SnapshotDigest, SnapshotDownload, SnapshotKey, Transfer};
pub use supervision::{
    MAX_PAUSED_MS, SUPERVISION_INTERVAL_MS, Supervision, VERDICT_TIMEOUT_MS, Verdict, VerdictSource,
};
pub use token::{ClientKey, TOKEN_VERSION, Token};
pub use upstream::{Checksum, ChecksumBatch, LinkState, LossLevel, PrefixReport, Upstream};
pub use welcome_cookie::WelcomeCookie;
