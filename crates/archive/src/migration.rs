//! Readers of the formats that earlier releases stored.

pub(crate) mod replay_file_v1;
