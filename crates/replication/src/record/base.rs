//! Finds a room's newest complete snapshot among its records, so that a restart need not write it again.

/// The records from the batch `sequence` on hold a state, and the log up to `length` without a gap.
#[derive(Clone, Copy, Debug)]
struct Candidate {
    sequence: u64,
    length: u32,
}

#[derive(Debug, Default)]
pub(super) struct BaseFinder {
    /// The batch of the newest state of a replica, unless a tombstone follows it.
    pub state_sequence: Option<u64>,
    candidate: Option<Candidate>,
    pub base_sequence: Option<u64>,
}

impl BaseFinder {
    /// Notes a record that needs no earlier entry, and gives the log `length`: a checkpoint, or 0 before entry 0.
    pub fn start_log(&mut self, length: u32) {
        self.candidate = self.state_sequence.map(|sequence| Candidate { sequence, length });
    }

    /// Notes the entries `start..end`. If `is_truncated`, they have replaced the end of the log.
    pub fn add_entries(&mut self, start: u32, end: u32, is_truncated: bool) {
        if let Some(candidate) = self.candidate.as_mut().filter(|candidate| start <= candidate.length) {
            candidate.length = if is_truncated { end } else { candidate.length.max(end) };
        }
    }

    /// Notes the record that ends a snapshot, when the log has `length` entries.
    pub fn finish_snapshot(&mut self, length: u32) {
        if let Some(candidate) = self.candidate.take_if(|candidate| candidate.length == length) {
            self.base_sequence = Some(candidate.sequence);
        }
    }

    pub fn discard_log(&mut self) {
        (self.state_sequence, self.candidate) = (None, None);
    }
}
