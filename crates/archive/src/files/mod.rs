//! The files of an archive directory. Everything here blocks, so it runs at start-up or inside a file job.
//!
//! ```text
//! PACK.pack     replays, one after the other, in blocks that each end with a checksum
//! PACK.index    one entry for each complete replay in the pack, with the room's result
//! MILLIS.clock  an empty file whose name is the retention clock
//! ROOM.replay   a record of release 0.1.0, which start-up moves into a pack
//! ```

mod batch;
mod clock;
mod pack;
mod startup;

pub(crate) use batch::{Batch, CHUNK_BYTES, Fragment, decode_chunk, encode_chunk, open_replay_stream};
pub(crate) use clock::ClockFile;
pub(crate) use pack::{BLOCK_BYTES, Header, PackWriter, Record, can_open_packs, remove_pack};
pub use startup::ArchiveFiles;

pub(crate) fn build_data_error(message: impl Into<String>) -> std::io::Error {
    std::io::Error::new(std::io::ErrorKind::InvalidData, message.into())
}
