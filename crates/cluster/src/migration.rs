//! Readers of the formats that earlier releases stored, or gave to backends.

pub(crate) mod feed_cursor_v1;
pub(crate) mod member_file_v1_to_v5;
pub(crate) mod result_v1_to_v2;
