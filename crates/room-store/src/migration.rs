//! What only the WALs of earlier releases need.

pub(crate) mod batch_v3;
