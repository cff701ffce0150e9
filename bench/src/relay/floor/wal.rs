//! The floor's WAL: a thread that writes groups of batches to a preallocated file, with direct I/O and `fdatasync`.

use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use anyhow::Result;

/// As in release 96f8036 under load.
const SYNC_INTERVAL: Duration = Duration::from_micros(2500);
const FILE_BYTES: usize = 32 << 20;
const BLOCK_BYTES: usize = 4096;

#[derive(Default)]
struct Group {
    bytes: Vec<u8>,
    /// The server index and the number of each batch.
    batches: Vec<(usize, u32)>,
}

pub struct Wal {
    open_group: Group,
    is_writing: bool,
    next_sync_time: Instant,
    requests: Sender<Group>,
    synced_groups: Receiver<Group>,
}

impl Wal {
    pub fn create(path: &Path) -> Result<Self> {
        std::fs::write(path, vec![0; FILE_BYTES])?;
        let file = File::options().write(true).custom_flags(libc::O_DIRECT).open(path)?;
        file.sync_all()?;
        let ((requests, groups), (results, synced_groups)) = (channel(), channel());
        let run = move || run_writer(&file, groups, results).expect("the floor's WAL failed");
        std::thread::Builder::new().name("wal".into()).spawn(run)?;
        Ok(Self {
            open_group: Group::default(),
            is_writing: false,
            next_sync_time: Instant::now(),
            requests,
            synced_groups,
        })
    }

    pub fn add_batch(&mut self, server_index: usize, batch_number: u32, bytes: &[u8]) {
        self.open_group.bytes.extend_from_slice(bytes);
        self.open_group.batches.push((server_index, batch_number));
    }

    /// Starts a sync if one is due. Returns the server index and number of each batch that has become durable.
    pub fn advance(&mut self, now: Instant) -> Result<Vec<(usize, u32)>> {
        let synced_group = self.synced_groups.try_recv().ok();
        self.is_writing &= synced_group.is_none();
        if !self.is_writing && now >= self.next_sync_time && !self.open_group.batches.is_empty() {
            (self.is_writing, self.next_sync_time) = (true, now + SYNC_INTERVAL);
            self.requests.send(std::mem::take(&mut self.open_group))?;
        }
        Ok(synced_group.unwrap_or_default().batches)
    }
}

fn run_writer(file: &File, groups: Receiver<Group>, results: Sender<Group>) -> Result<()> {
    framelog_net::request_short_time_slice();
    let (mut buffer, mut offset) = (vec![0_u8; FILE_BYTES + BLOCK_BYTES], 0);
    let buffer_start = buffer.as_ptr().align_offset(BLOCK_BYTES);
    for group in groups {
        let blocks = &mut buffer[buffer_start..][..group.bytes.len().next_multiple_of(BLOCK_BYTES)];
        blocks[..group.bytes.len()].copy_from_slice(&group.bytes);
        if offset + blocks.len() > FILE_BYTES {
            offset = 0;
        }
        file.write_all_at(blocks, offset as u64)?;
        file.sync_data()?;
        offset += blocks.len();
        results.send(group)?;
    }
    Ok(())
}
