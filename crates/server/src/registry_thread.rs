//! The two threads of a server's part in the metadata group: one runs its driver, and one synchronizes its WAL.

use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, SyncSender, TrySendError, channel, sync_channel};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use framelog_cluster::{RegistryCommand, RegistryDriver, RegistryEvent, RegistryOutput, RegistryWal};
use framelog_fs::is_disk_full;
use framelog_metadata::Batch;
use framelog_net::Notifier;
use framelog_node::Node;
use framelog_wal::FULL_DISK_RETRY_INTERVAL;

use crate::event_loop::Clock;
use crate::marker_file::MarkerFile;
use crate::supervisor::Spawner;

const INPUT_QUEUE_CAPACITY: usize = 256;

enum Input {
    Commands { thread_index: u16, commands: Vec<RegistryCommand> },
    Synced { sequence: u64 },
    EventLoopEnded,
}

/// An event loop's end. It never blocks that loop.
pub(crate) struct RegistryHandle {
    thread_index: u16,
    inputs: SyncSender<Input>,
    /// What the full queue has refused.
    unsent_input: Option<Input>,
    events: Receiver<RegistryEvent>,
}

/// The driver's end.
pub(crate) struct RegistryChannel {
    input_sender: SyncSender<Input>,
    inputs: Receiver<Input>,
    event_loops: Vec<(Sender<RegistryEvent>, Arc<Notifier>)>,
}

/// Returns a handle for the event loop of each of `notifiers`.
pub(crate) fn create_registry_channel(
    notifiers: impl Iterator<Item = Arc<Notifier>>,
) -> (Vec<RegistryHandle>, RegistryChannel) {
    let (input_sender, inputs) = sync_channel(INPUT_QUEUE_CAPACITY);
    let connect_event_loop = |(thread_index, notifier)| {
        let (event_sender, events) = channel();
        let handle = RegistryHandle { thread_index, inputs: input_sender.clone(), unsent_input: None, events };
        (handle, (event_sender, notifier))
    };
    let (handles, event_loops) = (0..).zip(notifiers).map(connect_event_loop).unzip();
    (handles, RegistryChannel { input_sender, inputs, event_loops })
}

impl RegistryHandle {
    pub fn poll_event(&self) -> Option<RegistryEvent> {
        self.events.try_recv().ok()
    }

    pub fn send_commands(&mut self, node: &mut Node) {
        let take_input = || {
            let commands = node.take_registry_commands();
            (!commands.is_empty()).then_some(Input::Commands { thread_index: self.thread_index, commands })
        };
        if let Some(input) = self.unsent_input.take().or_else(take_input)
            && let Err(TrySendError::Full(input)) = self.inputs.try_send(input)
        {
            self.unsent_input = Some(input);
        }
    }
}

impl Drop for RegistryHandle {
    fn drop(&mut self) {
        // This fails only if the driver has ended or never started.
        _ = self.inputs.send(Input::EventLoopEnded);
    }
}

impl RegistryChannel {
    /// Starts the threads, which end after all event loops.
    pub fn start_threads(
        self,
        spawner: &Spawner,
        clock: Clock,
        (driver, wal): (RegistryDriver, RegistryWal),
        marker_file: Option<Arc<Mutex<MarkerFile>>>,
    ) -> Result<()> {
        let ((batch_sender, batches), inputs) = (channel(), self.input_sender.clone());
        spawner.spawn_thread("registry-wal".into(), move || write_batches(wal, marker_file, batches, inputs))?;
        spawner.spawn_thread("registry".into(), move || {
            self.run_driver(clock, driver, batch_sender);
            Ok(())
        })
    }

    fn run_driver(self, clock: Clock, mut driver: RegistryDriver, batch_sender: Sender<Batch>) {
        let (mut output, mut running_count) = (RegistryOutput::default(), self.event_loops.len());
        while running_count > 0 {
            driver.poll(clock.get_time_us(), &mut output);
            // A receiver that has ended reports that itself.
            output.batches.drain(..).for_each(|batch| _ = batch_sender.send(batch));
            let mut recipient_bits = 0_u64;
            for (thread_index, event) in output.events.drain(..) {
                _ = self.event_loops[usize::from(thread_index)].0.send(event);
                recipient_bits |= 1 << thread_index;
            }
            let recipients = self.event_loops.iter().enumerate().filter(|(index, _)| recipient_bits >> index & 1 == 1);
            recipients.for_each(|(_, (_, notifier))| notifier.notify());

            let timeout = Duration::from_micros(driver.get_deadline_us().saturating_sub(clock.get_time_us()));
            let first_input = match self.inputs.recv_timeout(timeout) {
                Err(RecvTimeoutError::Timeout) => continue,
                result => result.expect("this thread has a sender"),
            };
            let now_us = clock.get_time_us();
            for input in [first_input].into_iter().chain(self.inputs.try_iter().take(INPUT_QUEUE_CAPACITY)) {
                match input {
                    Input::Commands { thread_index, commands } => {
                        commands.into_iter().for_each(|command| driver.handle_command(now_us, thread_index, command))
                    }
                    Input::Synced { sequence } => driver.handle_synced(now_us, sequence),
                    Input::EventLoopEnded => running_count -= 1,
                }
            }
        }
    }
}

/// Waits while the disk is full, as the rooms' WAL does.
fn write_batches(
    mut wal: RegistryWal,
    marker_file: Option<Arc<Mutex<MarkerFile>>>,
    receiver: Receiver<Batch>,
    inputs: SyncSender<Input>,
) -> Result<()> {
    let mut batches = Vec::new();
    loop {
        let timeout = if batches.is_empty() { Duration::MAX } else { FULL_DISK_RETRY_INTERVAL };
        match receiver.recv_timeout(timeout) {
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
            result => batches.extend(result.into_iter().chain(receiver.try_iter())),
        }
        let sequence = match wal.sync_batches(&mut batches) {
            Err(error) if is_disk_full(&error) => continue,
            result => result.context("cannot write or synchronize the registry's WAL")?,
        };
        if let Some(file) = &marker_file {
            file.lock().expect("no writer panics with the lock").update_marker(|marker| wal.update_marker(marker))?;
        }
        // This fails only if the driver has ended.
        _ = inputs.send(Input::Synced { sequence });
        wal.release_segments().context("cannot delete a segment of the registry's WAL")?;
    }
}
