//! Readers of the formats that earlier releases stored, or gave to backends.

pub(crate) mod earlier_cluster;
pub(crate) mod feed_cursor_v1;
pub(crate) mod result_v1_to_v2;
pub(crate) mod result_v3;
pub(crate) mod upgrade_time;
