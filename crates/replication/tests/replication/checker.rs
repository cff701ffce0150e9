//! The safety invariants: a ballot has one leader, all replicas commit prefixes of one history, and later leaders have it.

use std::collections::BTreeMap;

use framelog_protocol::MemberId;
use framelog_replication::{Ballot, ProvenPrefix, Replica};

use crate::flushed_runs::FlushedRuns;

#[derive(Clone, Debug, Default, Hash)]
pub struct Checker {
    /// The leader of each ballot, and how many entries preceded its first one.
    leaders: BTreeMap<Ballot, (MemberId, u32)>,
    /// For each entry that any replica has committed, its ballot and the chain hash after it.
    history: Vec<(Ballot, u64)>,
    pub flushed_runs: FlushedRuns,
    /// The first invariant that failed.
    pub violation: Option<&'static str>,
}

impl Checker {
    pub fn require(&mut self, condition: bool, violation: &'static str) {
        if !condition {
            self.violation.get_or_insert(violation);
        }
    }

    /// Returns the longest commit length that any replica has had.
    pub fn get_commit_length(&self) -> u32 {
        self.history.len() as u32
    }

    /// Returns what the receipt of a player who has every committed entry proves.
    pub fn get_committed_prefix(&self) -> ProvenPrefix {
        let (ballot, chain_hash) = self.history.last().copied().unwrap_or_default();
        ProvenPrefix { length: self.get_commit_length(), chain_hash, epoch: ballot.epoch }
    }

    pub fn check_replica(&mut self, member_id: MemberId, replica: &Replica) {
        if replica.is_leader() {
            let leader = (member_id, replica.get_log().get_length() - 1);
            let (leader_id, _) = *self.leaders.entry(replica.get_ballot()).or_insert(leader);
            self.require(leader_id == member_id, "one ballot had two leaders");
        }
        let (log, commit_length) = (replica.get_log(), replica.get_commit_length());
        if let Some(state) = log.get_checkpoint_state() {
            let is_matching = log.get_hash(log.get_tail_start()).is_some_and(|hash| **state == hash.to_le_bytes());
            self.require(is_matching && log.get_tail_start() <= commit_length, "a checkpoint is not of its log");
        }
        if commit_length > log.get_length() {
            return self.require(false, "the commit length exceeds the log");
        }
        let get_entry_id = |length| {
            (log.get_ballot(length), self.flushed_runs.get_hash(log, length).expect("the length is within the log"))
        };
        let shared_length = commit_length.min(self.get_commit_length());
        let is_prefix = shared_length == 0 || self.history[shared_length as usize - 1] == get_entry_id(shared_length);
        self.history.extend((shared_length + 1..=commit_length).map(get_entry_id));
        self.require(is_prefix, "two different entries were committed at one index");
        let Some(&(committed_ballot, _)) = self.history.last() else { return };
        let lacks_entries = |(ballot, (_, length)): (&Ballot, &(MemberId, u32))| {
            *ballot > committed_ballot && *length < self.get_commit_length()
        };
        self.require(
            !self.leaders.iter().any(lacks_entries),
            "a leader lacked entries that an earlier ballot has committed",
        );
    }
}
