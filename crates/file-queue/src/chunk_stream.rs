//! Bytes that are too many to hold at once, read in chunks inside file jobs.

use std::{fmt, io};

use framelog_fs::FileSystem;

type ReadChunk = Box<dyn FnMut(&dyn FileSystem) -> io::Result<Option<Vec<u8>>> + Send>;

pub struct ChunkStream {
    byte_count: u64,
    read_chunk: ReadChunk,
}

impl ChunkStream {
    /// `read_chunk` returns `byte_count` bytes in all, and then `None`.
    pub fn new(
        byte_count: u64,
        read_chunk: impl FnMut(&dyn FileSystem) -> io::Result<Option<Vec<u8>>> + Send + 'static,
    ) -> Self {
        Self { byte_count, read_chunk: Box::new(read_chunk) }
    }

    /// Returns a stream with the one chunk `bytes`.
    pub fn from_bytes(bytes: Vec<u8>) -> Self {
        let (byte_count, mut chunk) = (bytes.len() as u64, Some(bytes));
        Self::new(byte_count, move |_| Ok(chunk.take()))
    }

    /// Returns the size of all chunks, read or not.
    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    /// Returns the next chunk, or `None` at the end. After an error the stream is unusable.
    pub fn read_chunk(&mut self, file_system: &dyn FileSystem) -> io::Result<Option<Vec<u8>>> {
        (self.read_chunk)(file_system)
    }
}

impl fmt::Debug for ChunkStream {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("ChunkStream").field("byte_count", &self.byte_count).finish_non_exhaustive()
    }
}
