//! The time that one datagram takes in one direction. See journal/placement/measured-admission.md.

/// In a smaller batch, the system call and cold caches outweigh the datagrams.
const MIN_MEASURED_BATCH_COUNT: usize = 16;
/// Each batch moves the estimate by this share of it, but by at least the minimum.
const COST_STEP_SHARE: f32 = 1.0 / 64.0;
const MIN_COST_STEP_NS: f32 = 50.0;
/// An estimate that is too high admits too few rooms for another measured batch, so it expires after this many windows.
const MAX_UNMEASURED_WINDOW_COUNT: u32 = 50;

/// Follows the median of the batches, so that neither a pause nor a preemption distorts it.
#[derive(Debug, Default)]
pub(super) struct DatagramCost {
    /// Zero until it is measured.
    cost_ns: f32,
    /// The windows that have ended since the last batch of `MIN_MEASURED_BATCH_COUNT` datagrams.
    unmeasured_window_count: u32,
}

impl DatagramCost {
    pub fn get_cost_ns(&self) -> f32 {
        self.cost_ns
    }

    pub fn record_batch(&mut self, datagram_count: usize, duration_us: u64) {
        if datagram_count == 0 {
            return;
        }
        let sample_ns = duration_us as f32 * 1e3 / datagram_count as f32;
        if datagram_count >= MIN_MEASURED_BATCH_COUNT {
            self.unmeasured_window_count = 0;
        } else if 2.0 * sample_ns >= self.cost_ns {
            // A smaller batch overstates the cost, so it counts only if it refutes the estimate.
            return;
        }
        let step_ns = (self.cost_ns * COST_STEP_SHARE).max(MIN_COST_STEP_NS);
        self.cost_ns += (sample_ns - self.cost_ns).clamp(-step_ns, step_ns);
    }

    pub fn finish_window(&mut self) {
        self.unmeasured_window_count = self.unmeasured_window_count.saturating_add(1);
        if self.unmeasured_window_count > MAX_UNMEASURED_WINDOW_COUNT {
            self.cost_ns = 0.0;
        }
    }
}
