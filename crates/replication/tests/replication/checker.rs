//! The safety invariants, and the player who receives entries and acts as the witness.

use std::collections::BTreeMap;

use framelog_protocol::{INITIAL_CHAIN_HASH, MemberId};
use framelog_replication::{Ballot, Log, ProvenPrefix, RecoveryRule, Replica, WitnessReport};

use crate::flushed_runs::FlushedRuns;

/// Identifies a log prefix: the ballot of its last entry and its chain hash.
type PrefixId = (Ballot, u64);

fn get_prefix_id(log: &Log, flushed_runs: &FlushedRuns, length: usize) -> Option<PrefixId> {
    Some((log.get_ballot(length as u32), flushed_runs.get_hash(log, length as u32)?))
}

/// Everything committed in one epoch.
#[derive(Clone, Debug, Default, Hash)]
struct EpochHistory {
    prefixes: Vec<PrefixId>,
    /// The epoch of the newest recovery by witnesses in this history, or 0.
    witnessed_epoch: u64,
}

#[derive(Clone, Debug, Hash)]
pub struct Player {
    pub length: u32,
    chain_hash: u64,
    /// The epoch in which the last entries received were committed.
    history_epoch: u64,
    pub highest_epoch: u64,
}

impl Default for Player {
    fn default() -> Self {
        Self { length: 0, chain_hash: INITIAL_CHAIN_HASH, history_epoch: 0, highest_epoch: 0 }
    }
}

impl Player {
    pub fn get_prefix(&self) -> ProvenPrefix {
        ProvenPrefix { length: self.length, chain_hash: self.chain_hash, epoch: self.history_epoch }
    }

    pub fn can_receive(&self, replica: &Replica) -> bool {
        replica.get_committed_epoch() >= self.highest_epoch && replica.get_commit_length() > self.length
    }

    /// Returns the length whose receipt the leader `replica` awaits, if the player has received it.
    pub fn find_receipt(&self, replica: &Replica) -> Option<u32> {
        let length = replica.get_awaited_receipt()?;
        (self.length >= length
            && replica.get_commit_length() >= length
            && replica.get_committed_epoch() >= self.highest_epoch)
            .then_some(length)
    }

    /// Returns whether testifying to `replica` would change anything.
    pub fn has_testimony(&self, replica: &Replica) -> bool {
        Some(self.highest_epoch) < replica.get_witness_request() || self.is_contained_in(replica)
    }

    pub fn is_contained_in(&self, replica: &Replica) -> bool {
        replica.get_log().get_hash(self.length) == Some(self.chain_hash)
    }

    pub fn testify(&mut self, proposed_epoch: u64) -> WitnessReport {
        self.highest_epoch = self.highest_epoch.max(proposed_epoch);
        WitnessReport { length: self.length, chain_hash: self.chain_hash, highest_epoch: self.highest_epoch }
    }
}

#[derive(Clone, Debug, Default, Hash)]
pub struct Checker {
    leaders: BTreeMap<Ballot, MemberId>,
    histories: BTreeMap<u64, EpochHistory>,
    /// Entries proposed by a leader whose epoch was already superseded.
    superseded_entries: Vec<(u32, Ballot)>,
    pub player: Player,
    /// The longest prefix that anyone but `player` may have seen: its length, chain hash and committing epoch.
    observed: Option<(u32, u64, u64)>,
    pub flushed_runs: FlushedRuns,
    /// Whether any node has lost durable records.
    pub has_disk_fault: bool,
    /// Set by a test that leaves the fault model, in which even stable entries can be lost.
    pub has_two_old_disks: bool,
    /// The first invariant that failed.
    pub violation: Option<&'static str>,
}

impl Checker {
    pub fn require(&mut self, condition: bool, violation: &'static str) {
        if !condition {
            self.violation.get_or_insert(violation);
        }
    }

    /// Gives the player the committed entries of `replica`, unless it discards them.
    pub fn deliver_to_player(&mut self, replica: &Replica) {
        if !self.player.can_receive(replica) {
            return;
        }
        let (log, length, epoch) = (replica.get_log(), replica.get_commit_length(), replica.get_committed_epoch());
        let is_extension = self.flushed_runs.get_hash(log, self.player.length) == Some(self.player.chain_hash);
        self.require(is_extension, "a replica served a history that differs from the player's");
        let chain_hash = log.get_hash(length).expect("the commit length is within the log");
        let history_epoch = self.find_committing_epoch(replica).unwrap_or(epoch);
        self.player = Player { length, chain_hash, history_epoch, highest_epoch: epoch };
        self.check_histories();
    }

    /// Notes that someone has seen the first `length` committed entries of `replica`, which no recovery may then discard.
    pub fn observe(&mut self, replica: &Replica, length: u32) {
        let Some(chain_hash) = self.flushed_runs.get_hash(replica.get_log(), length).filter(|_| length > 0) else {
            return;
        };
        let epoch = self.find_committing_epoch(replica).unwrap_or(replica.get_committed_epoch());
        let observation = (length, chain_hash, epoch);
        self.require(self.is_kept(observation), "a recovery lost entries that were observed");
        if self.observed.is_none_or(|(observed_length, ..)| observed_length < length) {
            self.observed = Some(observation);
        }
    }

    /// Returns whether every epoch from `epoch` on has the prefix of `length` entries with `chain_hash`.
    fn is_kept(&self, (length, chain_hash, epoch): (u32, u64, u64)) -> bool {
        let has_prefix = |history: &EpochHistory| {
            history.prefixes.get(length as usize - 1).is_some_and(|(_, hash)| *hash == chain_hash)
        };
        length == 0 || self.histories.range(epoch..).all(|(_, history)| has_prefix(history))
    }

    pub fn note_proposal(&mut self, length: u32, ballot: Ballot) {
        if self.histories.last_key_value().is_some_and(|(epoch, _)| *epoch > ballot.epoch) {
            self.superseded_entries.push((length, ballot));
        }
    }

    /// Returns the first epoch known to have committed the replica's committed prefix. That can be later than the
    /// epoch of its last entry.
    fn find_committing_epoch(&self, replica: &Replica) -> Option<u64> {
        let length = replica.get_commit_length() as usize;
        let prefix_id = get_prefix_id(replica.get_log(), &self.flushed_runs, length)?;
        let mut histories = self.histories.range(replica.get_committed_epoch()..);
        histories.find(|(_, history)| history.prefixes.get(length - 1) == Some(&prefix_id)).map(|(epoch, _)| *epoch)
    }

    /// Spectators, the room API and the history file may use the stable prefix of any replica at any time.
    pub fn check_replica(&mut self, member_id: MemberId, replica: &Replica) {
        self.check_committed_prefix(member_id, replica);
        self.require(replica.get_stable_length() <= replica.get_commit_length(), "an uncommitted entry is stable");
        if !self.has_two_old_disks {
            self.observe(replica, replica.get_stable_length());
        }
    }

    fn check_committed_prefix(&mut self, member_id: MemberId, replica: &Replica) {
        if replica.is_leader() {
            let leader_id = *self.leaders.entry(replica.get_ballot()).or_insert(member_id);
            self.require(leader_id == member_id, "one ballot had two leaders");
        }
        let (log, length, epoch) =
            (replica.get_log(), replica.get_commit_length() as usize, replica.get_committed_epoch());
        let prefix_id = get_prefix_id(log, &self.flushed_runs, length);
        self.require(prefix_id.is_some(), "the commit length exceeds the log");
        if let Some(state) = log.get_checkpoint_state() {
            let is_matching = log.get_hash(log.get_tail_start()).is_some_and(|hash| **state == hash.to_le_bytes());
            self.require(is_matching && log.get_tail_start() as usize <= length, "a checkpoint is not of its log");
        }
        if length == 0 || prefix_id.is_none() || self.find_committing_epoch(replica).is_some() {
            return;
        }
        let history = self.histories.entry(epoch).or_default();
        let known_length = history.prefixes.len();
        let is_extension = known_length < length
            && history
                .prefixes
                .last()
                .is_none_or(|last| Some(*last) == get_prefix_id(log, &self.flushed_runs, known_length));
        history
            .prefixes
            .extend((known_length + 1..=length).filter_map(|length| get_prefix_id(log, &self.flushed_runs, length)));
        let witnessed = replica.get_recoveries().find(|recovery| recovery.rule == RecoveryRule::Witnesses);
        history.witnessed_epoch = witnessed.map_or(0, |recovery| recovery.epoch);
        let is_committed = |&(length, ballot): &(u32, Ballot)| {
            history.prefixes.get(length as usize - 1).is_some_and(|prefix| prefix.0 == ballot)
        };
        let is_split = self.superseded_entries.iter().any(is_committed);
        self.require(!is_split, "a superseded epoch went on committing");
        self.require(is_extension, "two different entries were committed at one index");
        self.check_histories();
    }

    /// A later epoch keeps all that anyone has seen. It keeps every other committed entry too, unless a disk was old
    /// and the room recovered by witnesses.
    fn check_histories(&mut self) {
        let mut keeps_committed = true;
        for (&epoch, history) in &self.histories {
            for (&earlier_epoch, earlier) in self.histories.range(..epoch) {
                let may_lose = self.has_disk_fault && history.witnessed_epoch > earlier_epoch;
                keeps_committed &=
                    may_lose || history.prefixes.get(earlier.prefixes.len() - 1) == earlier.prefixes.last();
            }
        }
        let keeps_received = self.is_kept((self.player.length, self.player.chain_hash, self.player.history_epoch));
        let keeps_observed = self.observed.is_none_or(|observation| self.is_kept(observation));
        self.require(keeps_received, "a recovery lost entries that the player had received");
        self.require(keeps_observed, "a recovery lost entries that were observed");
        self.require(keeps_committed, "a recovery lost committed entries");
    }
}
