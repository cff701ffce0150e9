//! A session's two parts in joining from a snapshot: it retains its own for others, and downloads one at its start.

mod join;
mod store;

pub(crate) use self::join::{JoinStatus, SnapshotJoin};
pub(crate) use self::store::{SnapshotStore, decode_snapshot};

#[derive(Debug, Default)]
pub(crate) struct Snapshots {
    pub store: SnapshotStore,
    /// Present until the session has a snapshot, or replays from frame 0.
    pub join: Option<SnapshotJoin>,
}
