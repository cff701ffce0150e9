use framelog_protocol::RoomId;

/// File I/O that the driver performs in order, off the event loop, on one file per room and node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ArchiveRequest {
    /// Replace the room's file atomically, then call [`crate::Cluster::handle_archive_written`].
    Write { room_id: RoomId, bytes: Vec<u8> },
    /// Read up to `byte_count` bytes, fewer at the end of the file, then call [`crate::Cluster::handle_archive_read`].
    Read { read_id: u64, room_id: RoomId, offset: u64, byte_count: usize },
    /// Delete the room's file if it exists.
    Delete { room_id: RoomId },
}
