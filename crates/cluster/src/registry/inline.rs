//! A driver, its WAL and the disk marker on the caller's thread, for simulations and tests.

use std::io;
use std::sync::Arc;

use framelog_fs::{MemoryFileSystem, is_disk_full};
use framelog_marker::{DiskProof, HostMemory, RestoredLog};
use framelog_metadata::{Batch, Config};

use super::{RegistryCommand, RegistryDriver, RegistryEvent, RegistryOutput, RegistryWal};

pub struct InlineRegistry {
    pub driver: RegistryDriver,
    wal: RegistryWal,
    output: RegistryOutput,
    /// The batches of the sync in progress.
    syncing_batches: Vec<Batch>,
}

impl InlineRegistry {
    pub const DIRECTORY: &str = "/registry";

    /// Starts a server whose threads have restored `room_logs`, and returns the proof for each of those. It panics if
    /// the WAL cannot be opened.
    pub fn start(
        now_us: u64,
        config: Config,
        thread_count: u16,
        file_system: &MemoryFileSystem,
        memory: &mut HostMemory,
        mut room_logs: Vec<RestoredLog>,
    ) -> (Self, Vec<DiskProof>) {
        let (wal, stored) = RegistryWal::open(Arc::new(file_system.clone()), Self::DIRECTORY.as_ref())
            .unwrap_or_else(|error| panic!("server {} cannot open its registry: {error}", config.server_id.0));
        room_logs.push(stored.describe_log(config.boot_id));
        let mut proofs = memory.start_server(&room_logs);
        let proof = proofs.pop().expect("each log has a proof");
        let driver = RegistryDriver::new(now_us, config, thread_count, stored, proof);
        (Self { driver, wal, output: RegistryOutput::default(), syncing_batches: Vec::new() }, proofs)
    }

    /// Returns the events, each with the index of its thread.
    pub fn poll(&mut self, now_us: u64) -> Vec<(u16, RegistryEvent)> {
        self.driver.poll(now_us, &mut self.output);
        std::mem::take(&mut self.output.events)
    }

    /// Writes the new batches unless a sync is in progress, and returns whether it has started one.
    pub fn start_sync(&mut self) -> io::Result<bool> {
        if !self.syncing_batches.is_empty() || self.output.batches.is_empty() {
            return Ok(false);
        }
        self.syncing_batches.append(&mut self.output.batches);
        match self.wal.write_batches(&self.syncing_batches) {
            Err(error) if !is_disk_full(&error) => Err(error),
            _ => Ok(true),
        }
    }

    /// Returns false if the disk is full. The sync is then still in progress.
    pub fn complete_sync(&mut self, now_us: u64, memory: &mut HostMemory) -> io::Result<bool> {
        let sequence = match self.wal.sync_batches(&mut self.syncing_batches) {
            Err(error) if is_disk_full(&error) => return Ok(false),
            result => result?,
        };
        self.wal.update_marker(memory.get_current_marker());
        self.driver.handle_synced(now_us, sequence);
        self.wal.release_segments().map(|()| true)
    }

    /// Handles `commands` on a disk whose syncs take no time. Without `memory` they hang.
    pub fn run_step(
        &mut self,
        now_us: u64,
        commands: impl IntoIterator<Item = (u16, RegistryCommand)>,
        memory: Option<&mut HostMemory>,
    ) -> Vec<(u16, RegistryEvent)> {
        let mut is_due = now_us >= self.driver.get_deadline_us();
        for (thread_index, command) in commands {
            self.driver.handle_command(now_us, thread_index, command);
            is_due = true;
        }
        if is_due {
            self.driver.poll(now_us, &mut self.output);
        }
        self.syncing_batches.append(&mut self.output.batches);
        if let Some(memory) = memory.filter(|_| !self.syncing_batches.is_empty())
            && self.complete_sync(now_us, memory).is_ok_and(|is_synced| is_synced)
        {
            self.driver.poll(now_us, &mut self.output);
        }
        std::mem::take(&mut self.output.events)
    }
}
