//! The primitive actions that a driver executes, and the record of what they did.

use super::Impairments;
use crate::{DiskState, Expectation};

/// What a restarted server finds on its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RestartDisk {
    pub state: DiskState,
    /// For [`DiskState::Snapshot`]: the [`ServerAction::SnapshotDisk`] to restore. If the server got none with this
    /// id, it had not run by then and its disk is empty.
    pub snapshot_id: usize,
}

/// One action on one server.
#[derive(Clone, Debug, PartialEq)]
pub struct FaultAction {
    pub server: usize,
    pub action: ServerAction,
}

#[derive(Clone, Debug, PartialEq)]
pub enum ServerAction {
    /// Change the disk as `disk` says and start the process. The servers below `Size::servers` run from time 0
    /// without this action.
    Start {
        disk: RestartDisk,
    },
    /// SIGKILL with the host up. It also ends a pause.
    Kill,
    /// The host goes silent. Unsynced writes are lost, or partly applied if the next start has a torn tail.
    PowerOff,
    /// SIGTERM. Report the exit to [`super::FaultPlan::handle_server_exit`].
    Terminate,
    Pause {
        freeze_monotonic_clock: bool,
    },
    Resume,
    /// Copy the data directory. The server may be running or down.
    SnapshotDisk {
        snapshot_id: usize,
    },
    /// Replace the server's impairments. The server may be down; they then apply from its next start.
    SetImpairments(Impairments),
    /// Move the wall clock.
    StepClock {
        step_us: i64,
    },
}

/// One injection of a fault. Each repeat and each batch has its own.
#[derive(Clone, Debug, PartialEq)]
pub struct FaultOccurrence {
    pub kind: &'static str,
    pub expect: Expectation,
    pub targets: Vec<usize>,
    pub start_us: u64,
    /// When the fault was lifted, or its last target was started again or removed.
    pub heal_us: Option<u64>,
    pub drops_client_packets: bool,
}
