//! One replicated log: Raft with three voters, plus recovery from restarts with old or empty disks. No I/O.
//!
//! A voter is a [`MemberId`](framelog_protocol::MemberId), which includes the boot id. A restarted node is therefore a
//! new member, and ordinary votes need no disk write. With proof that its disk is complete it can succeed its earlier boot
//! in a recovery. Without that proof, all three nodes must answer. A committed entry is final.
//!
//! The owner of a [`Replica`] passes a [`Host`] to each call, and calls [`Replica::advance`] after a proposal, after a
//! WAL sync if [`Replica::is_waiting_for_sync`], and at [`Replica::get_next_deadline_us`]. It calls
//! [`Replica::handle_liveness_change`] when it starts or stops suspecting one of [`Replica::get_contacts`].
//!
//! Positions in the log are lengths: `commit_length` entries are committed. `docs/internals/replication.md` has the
//! protocol.

mod append_batch;
mod ballot;
mod configuration;
mod deadline;
mod deletion;
mod entry_run;
mod former_members;
mod fragment;
mod host;
mod log;
mod loss;
mod message;
mod persistent_state;
mod quorum;
mod record;
mod replica;
mod segment;
mod short_append;
mod status;
mod timeouts;
mod tombstone;

pub use append_batch::{AcknowledgementQueue, AppendBatch, BatchSender};
pub use ballot::Ballot;
pub use deletion::DeletionWatermark;
pub use entry_run::{BLOCK_ENTRY_COUNT, Boundary, EntryRun};
pub use fragment::{Fragment, FragmentedValue, Reassembly, Receipt};
pub use host::{Envelope, Host};
pub use log::{Log, PrefixStatus};
pub use loss::{Loss, LossCause};
pub use quorum::RecoveryRule;
pub use record::{Restorer, RoomState, is_entries_record};
pub use replica::{AppendBuffer, MembershipError, ProposeError, ProvenPrefix, Recoverability, Recovery, Replica, Role};
pub use short_append::{Handle, HandleIssuer, ReceivedAppend, SentAppend, ShortAppend};
pub use timeouts::{MACHINE_PAUSE_TIMEOUT_US, MAX_ROUND_TRIP_US};
pub use tombstone::Tombstone;

/// The size limit of a message, and of a WAL record other than a checkpoint.
pub const MAX_MESSAGE_BYTES: usize = 1120;

/// The size limit of an entry's payload.
pub const MAX_PAYLOAD_BYTES: usize = 1060;

/// The size limit of entry 0's payload, which shares a message with the first configuration.
pub const MAX_FIRST_PAYLOAD_BYTES: usize = 720;

/// How many of its newest boots a WAL lists, and how many boots a status names at most.
pub const DISK_BOOT_COUNT: usize = 128;

/// The size limit of [`Replica::set_encoded_notes`].
pub const MAX_NOTES_BYTES: usize = 320;

/// The size limit of a log, including the length prefixes.
pub const MAX_LOG_BYTES: usize = 1 << 31;
