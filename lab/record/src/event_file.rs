//! The file with one shard's events: a header, then checksummed blocks of `postcard`-encoded entries.

use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::JoinHandle;

use anyhow::{Context, bail, ensure};
use xxhash_rust::xxh3::xxh3_64;

use crate::RECORD_FORMAT_VERSION;
use crate::recorder::Entry;

const MAGIC: &[u8; 8] = b"FLRECORD";
/// A block is written once it has this many bytes.
const BLOCK_BYTES: usize = 256 << 10;
const MAX_BLOCK_BYTES: usize = 2 * BLOCK_BYTES;
/// The load generator waits for the disk only when this many blocks are queued.
const MAX_QUEUED_BLOCK_COUNT: usize = 256;

pub(crate) fn get_event_file_path(directory: &Path, shard_index: usize) -> PathBuf {
    directory.join(format!("shard-{shard_index}.events"))
}

/// Writes on its own thread, so that a slow disk does not delay the load generator's ticks.
pub(crate) struct EventWriter {
    block: Vec<u8>,
    previous_time_us: u64,
    sender: SyncSender<Vec<u8>>,
    thread: JoinHandle<io::Result<()>>,
}

impl EventWriter {
    /// Fails if the file exists: a record is never overwritten.
    pub fn create(directory: &Path, shard_index: usize) -> io::Result<Self> {
        let path = get_event_file_path(directory, shard_index);
        let file = std::fs::create_dir_all(directory).and_then(|()| File::create_new(&path));
        let add_path =
            move |error: io::Error| io::Error::new(error.kind(), format!("cannot write {}: {error}", path.display()));
        let mut file = file.map_err(&add_path)?;
        let (sender, receiver) = sync_channel::<Vec<u8>>(MAX_QUEUED_BLOCK_COUNT);
        let write_blocks = move || {
            file.write_all(MAGIC)?;
            file.write_all(&RECORD_FORMAT_VERSION.to_le_bytes())?;
            for block in receiver {
                file.write_all(&(block.len() as u32).to_le_bytes())?;
                file.write_all(&xxh3_64(&block).to_le_bytes())?;
                file.write_all(&block)?;
            }
            file.sync_all()
        };
        let thread =
            std::thread::Builder::new().name("record-writer".into()).spawn(move || write_blocks().map_err(add_path))?;
        Ok(Self { block: Vec::new(), previous_time_us: 0, sender, thread })
    }

    pub fn write_entry(&mut self, now_us: u64, entry: &Entry) {
        let elapsed_us = now_us.wrapping_sub(std::mem::replace(&mut self.previous_time_us, now_us)) as i64;
        postcard::to_io(&(elapsed_us, entry), &mut self.block).expect("writing to a Vec cannot fail");
        if self.block.len() >= BLOCK_BYTES {
            self.send_block();
        }
    }

    fn send_block(&mut self) {
        // Sending fails only after a write error, which `finish` reports.
        let _ = self.sender.send(std::mem::replace(&mut self.block, Vec::with_capacity(MAX_BLOCK_BYTES)));
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.send_block();
        drop(self.sender);
        self.thread.join().expect("the writer thread does not panic")
    }
}

/// Passes each entry of the file and its time to `handle_entry`, up to and including [`Entry::Finish`].
pub(crate) fn read_event_file(
    path: &Path,
    mut handle_entry: impl FnMut(u64, Entry) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut file = BufReader::new(File::open(path)?);
    ensure!(read_array(&mut file)? == *MAGIC, "it is not an event file");
    let version = u32::from_le_bytes(read_array(&mut file)?);
    ensure!(
        (1..=RECORD_FORMAT_VERSION).contains(&version),
        "its format version is {version}; this build reads versions 1 to {RECORD_FORMAT_VERSION}"
    );
    let (mut block, mut now_us) = (Vec::new(), 0u64);
    for block_index in 0u64.. {
        let byte_count = u32::from_le_bytes(read_array(&mut file)?) as usize;
        let checksum = u64::from_le_bytes(read_array(&mut file)?);
        ensure!(byte_count <= MAX_BLOCK_BYTES, "block {block_index} is corrupt: it claims {byte_count} bytes");
        block.resize(byte_count, 0);
        read_exact(&mut file, &mut block)?;
        ensure!(xxh3_64(&block) == checksum, "block {block_index} is corrupt: its checksum does not match");
        let mut remaining = &block[..];
        while !remaining.is_empty() {
            let ((elapsed_us, entry), rest): ((i64, Entry), _) = postcard::take_from_bytes(remaining)
                .with_context(|| format!("block {block_index} holds an invalid entry"))?;
            (now_us, remaining) = (now_us.wrapping_add_signed(elapsed_us), rest);
            let is_last = matches!(entry, Entry::Finish);
            handle_entry(now_us, entry)?;
            if is_last {
                return Ok(());
            }
        }
    }
    unreachable!("a file has fewer than 2^64 blocks")
}

fn read_array<const N: usize>(file: &mut impl Read) -> anyhow::Result<[u8; N]> {
    let mut bytes = [0; N];
    read_exact(file, &mut bytes)?;
    Ok(bytes)
}

fn read_exact(file: &mut impl Read, bytes: &mut [u8]) -> anyhow::Result<()> {
    match file.read_exact(bytes) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
            bail!("it is truncated: the run did not finish writing it")
        }
        result => Ok(result?),
    }
}
