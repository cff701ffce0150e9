//! What one run of consecutive verified boots has synchronized, and how a disk compares with that.

use std::cmp::Ordering;

use framelog_protocol::BootId;

/// An older disk is not recognized. A crash loop with one start a second takes over an hour to exceed this.
const MAX_BOOT_COUNT: usize = 4096;

/// One of a server's sequences of batches. A thread's id is its index, and the ids from 65,536 on are for other logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogId(pub u32);

/// What a starting server has read of one log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RestoredLog {
    pub id: LogId,
    /// The boots that have written the log, oldest first.
    pub boot_ids: Vec<BootId>,
    /// The boot that is starting. Its first batch must add it to `boot_ids`.
    pub new_boot_id: BootId,
    /// The sequence of the oldest batch, or 1 for an empty log.
    pub first_sequence: u64,
    /// The sequence of the newest batch, or 0 for an empty log. All restored batches must be durable.
    pub last_sequence: u64,
    /// Whether batches after `last_sequence` were discarded for more than a torn write.
    pub is_corrupt: bool,
}

/// The state of all logs of a server, for one run of boots of which each found every synced write of its predecessor.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Marker {
    pub(crate) logs: Vec<MarkedLog>,
    /// Whether the first boot of the run found that synced writes were missing.
    pub(crate) is_outdated: bool,
    /// Whether the first boot of the run found that another run had continued a shorter copy of its disk.
    pub(crate) is_diverged: bool,
    /// Whether the run is known to have synchronized no more than `logs` name. Without that, they are only a lower bound.
    pub(crate) is_proof: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct MarkedLog {
    pub id: LogId,
    /// The boots of the log, oldest first. The last one wrote this marker, possibly before the disk listed it.
    pub boot_ids: Vec<BootId>,
    /// How many of the newest `boot_ids` belong to the run.
    pub verified_boot_count: usize,
    /// The newest batch that the first boot of the run restored.
    pub run_start_sequence: u64,
    /// The newest batch that the last boot restored.
    pub restored_sequence: u64,
    pub synced_sequence: u64,
    /// The oldest batch that may not be deleted.
    pub oldest_needed_sequence: u64,
}

/// How a disk compares with a marker. Of the results for several logs, the greatest holds for the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Comparison {
    /// The disk has every batch that the marker names, and no other boot has written it.
    Complete,
    /// The marker is of another disk.
    Unrelated,
    /// The marker is of a copy that shares only earlier boots with the disk. Either may have run last.
    Forked,
    /// The disk has since been written by a boot that did not take the marker over, as on another host.
    Superseded,
    /// The disk lacks batches that the marker names.
    Incomplete,
    /// The marker's run began on a shorter copy of the disk, and has not written the disk itself.
    Diverged,
}

impl Marker {
    /// Notes that the batches of `log_id` up to `synced_sequence` are durable, and that those below `release_sequence`
    /// may be deleted. Store the marker before either takes effect.
    pub fn record_sync(&mut self, log_id: LogId, synced_sequence: u64, release_sequence: u64) {
        let log = self.logs.iter_mut().find(|log| log.id == log_id).expect("the boot has started with this log");
        log.synced_sequence = log.synced_sequence.max(synced_sequence);
        log.oldest_needed_sequence = log.oldest_needed_sequence.max(release_sequence.min(log.synced_sequence));
    }

    /// Returns whether this marker can affect the verdict on `logs`.
    pub fn is_related(&self, logs: &[RestoredLog]) -> bool {
        self.compare_disk(logs) != Comparison::Unrelated
    }

    /// Notes that the server may have synchronized more than this marker names. It can then only expose an old disk.
    pub fn revoke_proof(&mut self) {
        self.is_proof = false;
    }

    /// A log that only one side has belongs to an added or a removed thread, and says nothing about the other logs.
    pub(crate) fn compare_disk(&self, logs: &[RestoredLog]) -> Comparison {
        let iter_pairs = || logs.iter().filter_map(|log| Some((self.find_log(log.id)?, log)));
        // An empty log would match the marker of every new server on the host.
        if !iter_pairs().any(|(marked, log)| marked.lists_last_boot(log) || marked.is_superseded(log)) {
            let has_shared_boot = iter_pairs().any(|(marked, log)| marked.shares_boot(log));
            return if has_shared_boot { Comparison::Forked } else { Comparison::Unrelated };
        }
        match iter_pairs()
            .map(|(marked, log)| marked.compare_log(log, self.is_proof))
            .max()
            .unwrap_or(Comparison::Unrelated)
        {
            Comparison::Incomplete => {
                let iter_orders = || iter_pairs().map(|(marked, log)| marked.compare_run_start(log));
                let is_original = iter_orders().all(|order| order.is_some_and(Ordering::is_ge))
                    && iter_orders().any(|order| order == Some(Ordering::Greater));
                if is_original { Comparison::Diverged } else { Comparison::Incomplete }
            }
            comparison => comparison,
        }
    }

    pub(crate) fn find_log(&self, log_id: LogId) -> Option<&MarkedLog> {
        self.logs.iter().find(|log| log.id == log_id)
    }
}

impl MarkedLog {
    /// Returns the entry for the boot that starts on `log`. `predecessor` must compare as complete with `log`.
    pub fn new(log: &RestoredLog, predecessor: Option<&Self>) -> Self {
        let (mut boot_ids, earlier_boot_count) = match predecessor {
            Some(marked) => {
                let unwritten_count = usize::from(marked.boot_ids.last() != log.boot_ids.last());
                let durable_ids = &marked.boot_ids[..marked.boot_ids.len() - unwritten_count];
                (durable_ids.to_vec(), marked.verified_boot_count.saturating_sub(unwritten_count))
            }
            None => (log.boot_ids.clone(), 0),
        };
        boot_ids.push(log.new_boot_id);
        boot_ids.drain(..boot_ids.len().saturating_sub(MAX_BOOT_COUNT));
        Self {
            id: log.id,
            verified_boot_count: boot_ids.len().min(earlier_boot_count + 1),
            boot_ids,
            run_start_sequence: predecessor
                .filter(|_| earlier_boot_count > 0)
                .map_or(log.last_sequence, |marked| marked.run_start_sequence),
            restored_sequence: log.last_sequence,
            synced_sequence: log.last_sequence,
            oldest_needed_sequence: log.first_sequence,
        }
    }

    fn lists_last_boot(&self, log: &RestoredLog) -> bool {
        log.boot_ids.last().is_some_and(|boot_id| self.boot_ids.contains(boot_id))
    }

    /// Both lists lose their oldest boots first, so they overlap only if one has the first boot of the other.
    fn shares_boot(&self, log: &RestoredLog) -> bool {
        let has_first_boot =
            |ids: &[BootId], other_ids: &[BootId]| other_ids.first().is_some_and(|id| ids.contains(id));
        has_first_boot(&self.boot_ids, &log.boot_ids) || has_first_boot(&log.boot_ids, &self.boot_ids)
    }

    fn is_superseded(&self, log: &RestoredLog) -> bool {
        !self.lists_last_boot(log) && self.boot_ids.last().is_some_and(|boot_id| log.boot_ids.contains(boot_id))
    }

    /// Compares the length of `log` with that on which the run began. Returns `None` if their last boots differ.
    fn compare_run_start(&self, log: &RestoredLog) -> Option<Ordering> {
        let boot_before_run = self.boot_ids.iter().nth_back(self.verified_boot_count)?;
        (log.boot_ids.last() == Some(boot_before_run)).then(|| log.last_sequence.cmp(&self.run_start_sequence))
    }

    fn compare_log(&self, log: &RestoredLog, is_proof: bool) -> Comparison {
        if self.is_superseded(log) {
            return Comparison::Superseded;
        }
        if !log.boot_ids.is_empty() && !self.lists_last_boot(log) {
            return Comparison::Unrelated;
        }
        // A copy that another boot has continued can have the same sequences, so the boot must match too.
        let (last_id, has_synced) = (log.boot_ids.last(), self.synced_sequence > self.restored_sequence);
        let has_boot = last_id == self.boot_ids.last() || !has_synced && last_id == self.boot_ids.iter().nth_back(1);
        // Without proof, the run may have released more batches since.
        let has_oldest_batch = !is_proof || log.first_sequence <= self.oldest_needed_sequence;
        let has_batches = has_oldest_batch && log.last_sequence >= self.synced_sequence;
        if has_boot && has_batches { Comparison::Complete } else { Comparison::Incomplete }
    }
}
