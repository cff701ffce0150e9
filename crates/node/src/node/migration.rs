//! What only the WALs of earlier releases need.

pub(super) mod batch_v3;
