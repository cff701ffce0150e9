//! Readers of the formats that earlier releases stored.

pub(crate) mod index_entry_v2;
pub(crate) mod replay_file_v1;
