//! The conditions in which a node cannot go on, so that its process must exit.

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NodeFailure {
    #[error("this process was restored from a memory snapshot: a peer has heard a later state of it")]
    MemoryRollback,
    #[error("the disk is too slow: the backlog of the WAL exceeds its limit")]
    SlowDisk,
    #[error("an operator has declared this server's disk destroyed; start it with an empty --data-directory")]
    ForgottenDisk,
}
