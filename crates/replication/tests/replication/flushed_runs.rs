//! The counterpart of the nodes' history files: every run that any node has flushed, which any node can read.

use std::collections::BTreeMap;
use std::sync::Arc;

use framelog_protocol::{extend_chain_hash, split_entries};
use framelog_replication::{EntryRun, Host, Log};

use crate::world::World;

/// Keyed by the chain hash at the end of each run.
#[derive(Clone, Debug, Default, Hash)]
pub struct FlushedRuns(BTreeMap<u64, Arc<EntryRun>>);

impl FlushedRuns {
    /// Returns the run with entry `index` of the prefix of `log`.
    fn find_run(&self, log: &Log, index: u32) -> &EntryRun {
        let mut run = &self.0[&log.get_hash(log.get_tail_start()).expect("the checkpoint has a hash")];
        while index < run.get_start() {
            run = &self.0[&{ run.get_boundaries()[0].hash }];
        }
        run
    }

    /// Like [`Log::get_hash`], with the whole prefix loaded.
    pub fn get_hash(&self, log: &Log, length: u32) -> Option<u64> {
        if length >= log.get_tail_start() {
            return log.get_hash(length);
        }
        let run = self.find_run(log, length);
        let payloads = split_entries(run.get_stream()).flatten().take((length - run.get_start()) as usize);
        Some(payloads.fold(run.get_boundaries()[0].hash, extend_chain_hash))
    }
}

impl World {
    /// Has the node flush all entries that it may. The checkpoint's state is its chain hash.
    pub fn flush(&mut self, index: usize) {
        let Some(run) = self.find_replica(index).and_then(|replica| replica.copy_flushable_run(0)) else { return };
        self.checker.flushed_runs.0.entry(run.get_end_hash()).or_insert_with(|| Arc::new(run.clone()));
        self.call(index, |replica, _, host| {
            let generation = replica.get_log().get_prefix_generation().unwrap_or_else(|| host.get_random());
            assert!(replica.compact(&run, run.get_end_hash().to_le_bytes().into(), generation, host));
        });
    }

    /// Answers the node's latest request for entries. The run is evicted after one step.
    pub fn load_requested_entries(&mut self, index: usize) {
        let Some(entry_index) = self.get_node(index).host.requested_index else { return };
        self.update_node(index, |node| node.host.requested_index = None);
        let Some(log) = self.find_replica(index).map(|replica| replica.get_log()) else { return };
        if (log.get_verified_start().0..log.get_tail_start()).contains(&entry_index) {
            let run = self.checker.flushed_runs.find_run(log, entry_index).clone();
            let start = run.get_start();
            self.call(index, |replica, _, _| replica.cache_run(run));
            self.call(index, |replica, _, _| replica.evict_run(start));
        }
    }

    /// Gives the node one more run of its prefix, if it lacks any.
    pub fn fetch_run(&mut self, index: usize) {
        let Some(log) = self.find_replica(index).map(|replica| replica.get_log()) else { return };
        // Nodes flush at different lengths, so the runs that lead to the tail need not end at the verified start.
        if let (1.., end_hash) = log.get_verified_start() {
            let run = Arc::clone(&self.checker.flushed_runs.0[&end_hash]);
            self.call(index, |replica, _, _| {
                replica.report_missing_run(false);
                replica.confirm_stored_run(&run);
            });
        }
    }
}
