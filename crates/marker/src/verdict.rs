//! What a starting boot may claim about its disk.

use crate::marker::{Comparison, MarkedLog};
use crate::{Marker, RestoredLog};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The disk has every synced write of the previous boot, so this boot may vote for the earlier ones of its run.
    Verified,
    /// The disk lacks synced writes. It counts as no log, like an empty disk.
    Outdated,
    /// Nothing is known, as after a reboot. The disk counts as a log, but not as a voter.
    Unverified,
}

/// What the owner of one log tells its peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskProof {
    /// How many of the log's newest boots have lost no synced write, including the current one.
    pub verified_boot_count: usize,
    /// Whether the first of those boots found that synced writes were missing.
    pub is_outdated: bool,
    /// Whether the first of those boots found that the server had meanwhile run on a shorter copy of the disk. The disk
    /// then counts as a log only for the boots that it lists.
    pub is_diverged: bool,
    /// If the disk is that of an earlier run which began outdated: how many of the log's newest boots came after that loss,
    /// including the current one.
    pub boot_count_since_loss: Option<usize>,
}

impl DiskProof {
    pub const UNVERIFIED: Self =
        Self { verified_boot_count: 1, is_outdated: false, is_diverged: false, boot_count_since_loss: None };
}

#[derive(Debug)]
pub struct BootStart {
    pub verdict: Verdict,
    /// One for each log. They hold only once `marker` is stored.
    pub proofs: Vec<DiskProof>,
    /// It must be stored before the boot writes to any log.
    pub marker: Marker,
    /// The marker that `marker` must overwrite. No later boot may be verified by its earlier content.
    pub replaced_index: Option<usize>,
}

/// Compares a server's `logs` with the `markers` that its host has for that server id.
pub fn start_boot(markers: &[Marker], logs: &[RestoredLog]) -> BootStart {
    let comparisons = Vec::from_iter(markers.iter().map(|marker| marker.compare_disk(logs)));
    let find_index = |expected| comparisons.iter().position(|comparison| *comparison == expected);
    let complete_index = find_index(Comparison::Complete);
    let was_diverged = complete_index.is_some_and(|index| markers[index].is_diverged);
    // A fork's marker stays on the host, so it counts only until a run has begun beside it.
    let is_fork_known = was_diverged || complete_index.is_some_and(|index| markers[index].is_outdated);
    let is_match = |found: &&Comparison| match found {
        Comparison::Unrelated | Comparison::Superseded => false,
        Comparison::Forked => !is_fork_known,
        Comparison::Complete | Comparison::Incomplete | Comparison::Diverged => true,
    };
    let is_damaged = logs.iter().any(|log| log.is_corrupt || (log.boot_ids.is_empty() && log.last_sequence > 0));
    // A copy of a marker matches the backup that it was taken with, so only a proof outweighs a marker that shows a loss.
    let is_proven =
        markers.iter().zip(&comparisons).any(|(marker, found)| marker.is_proof && *found == Comparison::Complete);
    let is_incomplete = !is_proven && comparisons.contains(&Comparison::Incomplete);
    let (verdict, is_outdated) = match (complete_index, comparisons.iter().filter(is_match).count()) {
        (Some(index), 1) if markers[index].is_proof => (Verdict::Verified, markers[index].is_outdated),
        _ if is_damaged || is_incomplete => (Verdict::Outdated, true),
        (Some(_), 1) => (Verdict::Unverified, false),
        // Another run has continued from a copy of this disk, and may have acknowledged writes.
        (Some(index), _) => (Verdict::Unverified, markers[index].is_outdated),
        (None, _) => (Verdict::Unverified, false),
    };
    let is_diverged = was_diverged
        || comparisons.iter().filter(is_match).any(|found| matches!(found, Comparison::Diverged | Comparison::Forked));
    let predecessor = complete_index.filter(|_| verdict == Verdict::Verified).map(|index| &markers[index]);
    let mark_log = |log: &RestoredLog| MarkedLog::new(log, predecessor.and_then(|marker| marker.find_log(log.id)));
    let marker = Marker { logs: logs.iter().map(mark_log).collect(), is_outdated, is_diverged, is_proof: true };
    let outdated_run =
        complete_index.map(|index| &markers[index]).filter(|earlier| earlier.is_outdated && !is_outdated);
    let get_proof = |(log, marked): (&RestoredLog, &MarkedLog)| DiskProof {
        verified_boot_count: marked.verified_boot_count,
        is_outdated,
        is_diverged,
        boot_count_since_loss: outdated_run.map(|run| MarkedLog::new(log, run.find_log(log.id)).verified_boot_count),
    };
    BootStart {
        verdict,
        proofs: logs.iter().zip(&marker.logs).map(get_proof).collect(),
        marker,
        replaced_index: complete_index.or(find_index(Comparison::Superseded)),
    }
}
