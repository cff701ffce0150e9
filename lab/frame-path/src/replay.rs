//! Gives one node its recorded turns again, with no client or other node in its caches.

use std::hint::black_box;

use anyhow::{Result, ensure};

use crate::measured_node::MeasuredNode;
use crate::recording::NodeRecording;
use crate::stages::StageDurations;

const CACHE_LINE_BYTES: usize = 64;
/// More than an L2 cache holds.
const KERNEL_MEMORY_BYTES: usize = 4 << 20;
/// The memory that the kernel is assumed to touch for each datagram that it sends or receives.
const EVICTED_BYTES_PER_DATAGRAM: usize = 2048;

/// A node that has had its warm-up turns.
pub struct Replay<'a> {
    recording: &'a NodeRecording,
    node: MeasuredNode,
    kernel_memory: Vec<u8>,
    kernel_offset: usize,
}

impl<'a> Replay<'a> {
    pub fn new(recording: &'a NodeRecording) -> Self {
        let mut node = MeasuredNode::new(recording.node_index, recording.room_capacity);
        recording.warmup_turns.iter().for_each(|input| _ = node.run_turn(input));
        Self { recording, node, kernel_memory: vec![1; KERNEL_MEMORY_BYTES], kernel_offset: 0 }
    }

    /// Returns the stages' durations in each measured turn. It fails if the node's output differs from the recording's.
    pub fn measure_turns(&mut self) -> Result<Vec<StageDurations>> {
        let mut durations = Vec::with_capacity(self.recording.measured_turns.len());
        for input in &self.recording.measured_turns {
            durations.push(self.node.run_turn(input).1);
            let output = self.node.get_output_mut();
            let queues =
                [&input.peer_datagrams, &input.client_datagrams, &output.peer_datagrams, &output.client_datagrams];
            let datagram_count = queues.into_iter().map(|queue| queue.len()).sum();
            self.evict_cache_lines(datagram_count);
        }
        ensure!(
            self.node.output_hash == self.recording.output_hash,
            "node {} is not deterministic: its output in the replay differs from the recording",
            self.recording.node_index
        );
        Ok(durations)
    }

    fn evict_cache_lines(&mut self, datagram_count: usize) {
        for _ in 0..datagram_count * EVICTED_BYTES_PER_DATAGRAM / CACHE_LINE_BYTES {
            black_box(self.kernel_memory[self.kernel_offset]);
            self.kernel_offset = (self.kernel_offset + CACHE_LINE_BYTES) % KERNEL_MEMORY_BYTES;
        }
    }
}
