//! The client-side record of a run, the checker that holds it against framelog's promises, and the report.
//!
//! Each load generator shard feeds a [`Recorder`], which checks every frame as it arrives and reduces each finished
//! room to a summary. Once the fault [`Timeline`] is known, [`ShardRecord::evaluate`] checks the remaining promises and
//! collects the samples of all metrics. The results of all shards merge into one, from which [`Report::new`] judges the
//! scenario's gates. The checker shares no logic with the server or the client library.

mod evaluate;
mod event;
mod event_file;
mod hex_bytes;
mod histogram;
mod merge;
mod plan;
mod recorder;
mod report;
mod saved_record;
mod series;
mod stream;
mod summary;
mod timeline;
mod violation;

pub use evaluate::freezes::{CauseCounts, FreezeCause, FreezeResult, LinkClassResult, MatchCounts};
pub use evaluate::get_stall_limit_us;
pub use evaluate::incidents::{Incident, Incidents};
pub use evaluate::phases::{PhaseKind, PhaseSamples};
pub use evaluate::result::{LongStall, ShardResult};
pub use event::{
    AbsenceKind, BackendEvent, ClientEvent, ClientInfo, CreationReply, FrameInputs, RefusalReason, Role, RoomInfo,
};
pub use framelog_scenario::Expectation;
pub use histogram::Histogram;
pub use recorder::{ClientHandle, Recorder, RoomHandle};
pub use report::{DisturbanceReport, MAX_STALL_US, Metrics, MissedLimit, Report};
pub use saved_record::{SavedRecord, write_run_files};
pub use stream::MAX_UNRECORDED_JITTER_US;
pub use summary::ShardRecord;
pub use timeline::{FaultRecord, ServerRecord, Timeline};
pub use violation::{ViolationKind, ViolationList};

/// The version of the files in a record directory, and of the JSON Lines export. Earlier versions are read too.
pub const RECORD_FORMAT_VERSION: u32 = 2;
