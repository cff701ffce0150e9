//! The disk as the log sees it.

use std::io;

/// A set of append-only segments.
///
/// After a power loss, a segment holds everything appended before its last successful [`Storage::sync`], followed by
/// any bytes. A segment that was never synchronized may be absent.
pub trait Storage {
    /// Returns the ids of all segments, in any order.
    fn list_segments(&mut self) -> io::Result<Vec<u64>>;

    /// Returns the content of a segment, which may be followed by zero bytes.
    fn read_segment(&mut self, segment_id: u64) -> io::Result<Vec<u8>>;

    /// Appends `bytes` to a segment, and creates the segment if it does not exist.
    ///
    /// The log appends only to the newest segment, and only to one that it created since it was opened.
    fn append(&mut self, segment_id: u64, bytes: &[u8]) -> io::Result<()>;

    /// Makes the existence and the content of a segment durable.
    fn sync(&mut self, segment_id: u64) -> io::Result<()>;

    /// Deletes a segment durably: it does not come back after a power loss.
    fn remove_segment(&mut self, segment_id: u64) -> io::Result<()>;
}

impl<S: Storage + ?Sized> Storage for Box<S> {
    fn list_segments(&mut self) -> io::Result<Vec<u64>> {
        (**self).list_segments()
    }

    fn read_segment(&mut self, segment_id: u64) -> io::Result<Vec<u8>> {
        (**self).read_segment(segment_id)
    }

    fn append(&mut self, segment_id: u64, bytes: &[u8]) -> io::Result<()> {
        (**self).append(segment_id, bytes)
    }

    fn sync(&mut self, segment_id: u64) -> io::Result<()> {
        (**self).sync(segment_id)
    }

    fn remove_segment(&mut self, segment_id: u64) -> io::Result<()> {
        (**self).remove_segment(segment_id)
    }
}
