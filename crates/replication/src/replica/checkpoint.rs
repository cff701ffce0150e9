//! Replacing old entries by a checkpoint: a replica's own after a flush, or the leader's in a catch-up.

use std::sync::Arc;

use framelog_protocol::{Member, Reader};

use super::{Replica, RoleState};
use crate::{Ballot, EntryRun, Fragment, Host, Log, PrefixStatus};

impl Replica {
    /// Copies the oldest committed blocks of the tail, if any remain after the newest `retained_bytes`.
    pub fn copy_flushable_run(&self, retained_bytes: usize) -> Option<EntryRun> {
        self.log.copy_tail_blocks(self.log.find_flush_length(self.commit_length, retained_bytes), usize::MAX)
    }

    /// Drops `run` from memory and from later WAL snapshots. It comes from [`Self::copy_flushable_run`] and is durable
    /// under `generation`, and `state` is the room layer's after it. Returns false if the log no longer starts with it.
    pub fn compact(&mut self, run: &EntryRun, state: Arc<[u8]>, generation: u64, host: &mut impl Host) -> bool {
        let is_current = self.log.get_tail_start() == run.get_start()
            && self.log.get_prefix_generation().is_none_or(|current| current == generation)
            && run.get_end() <= self.commit_length
            && self.log.get_hash(run.get_end()) == Some(run.get_end_hash())
            && !self.is_removed();
        if is_current {
            self.log.compact(run.get_end(), state, generation);
            self.write_checkpoint(host);
        }
        is_current
    }

    /// Answers [`Host::request_entries`]: makes `run`, a part of the prefix, readable until [`Self::evict_run`].
    pub fn cache_run(&mut self, run: EntryRun) {
        self.log.cache_run(run);
    }

    /// Drops the cached run that starts at `start`.
    pub fn evict_run(&mut self, start: u32) {
        self.log.evict_run(start);
    }

    /// Notes that this node stores `run`. It has no effect unless the run ends at [`Log::get_verified_start`].
    pub fn confirm_stored_run(&mut self, run: &EntryRun) {
        self.log.confirm_stored_run(run);
    }

    /// Notes that this node lacks the entries just before [`Log::get_verified_start`].
    pub fn report_missing_run(&mut self, is_refused_by_all: bool) {
        self.log.report_missing_run(is_refused_by_all);
    }

    /// Notes that the stored prefix is damaged.
    pub fn reset_prefix_verification(&mut self) {
        self.log.reset_prefix_verification();
    }

    /// Returns whether this node stores all entries before its checkpoint.
    #[inline]
    pub fn has_prefix(&self) -> bool {
        self.log.get_prefix_status() == PrefixStatus::Complete
    }

    /// Returns whether [`Self::has_prefix`] holds here and, if this replica leads, on every voter. It is also true if no
    /// member has the prefix, because waiting for it is then futile.
    pub fn is_prefix_replicated(&self) -> bool {
        let peers = if let RoleState::Leader(leader) = &self.role { leader.peers.as_slice() } else { &[] };
        self.log.get_prefix_status() == PrefixStatus::Unavailable
            || (self.has_prefix() && peers.iter().all(|peer| peer.half_mask == 0 || peer.has_prefix))
    }

    /// Returns whether this leader has the prefix, and its learner lacks it.
    pub fn is_awaiting_learner_prefix(&self) -> bool {
        let (RoleState::Leader(leader), Some((_, learner))) = (&self.role, self.get_replacement()) else {
            return false;
        };
        self.has_prefix() && leader.peers.iter().any(|peer| peer.member.id == learner.id && !peer.has_prefix)
    }

    /// Returns whether the learner may become a voter before it has the prefix. The voter that it replaces must be down, stuck
    /// or reported as defective, and a voter that stays must have the prefix.
    pub(super) fn may_promote_without_prefix(&self) -> bool {
        let (RoleState::Leader(leader), Some((old_id, learner))) = (&self.role, self.get_replacement()) else {
            return false;
        };
        let min_length = self.log.get_tail_start().max(1);
        let local_voter = (leader.local_half_mask != 0).then(|| (leader.get_local().id, self.has_prefix()));
        let current_peers = leader
            .peers
            .iter()
            .filter(|peer| peer.half_mask != 0 && !peer.is_suspected && peer.matched_length >= min_length);
        let is_urgent = leader.administration.replacement.as_ref().is_some_and(|replacement| replacement.is_urgent);
        let voters = current_peers.map(|peer| (peer.member.id, peer.has_prefix)).chain(local_voter);
        let mut current_voters = voters.filter(|(id, _)| !is_urgent || *id != old_id);
        learner.id.node_id == old_id.node_id
            || self.log.get_prefix_status() == PrefixStatus::Unavailable
            || (current_voters.clone().all(|(id, _)| id != old_id) && current_voters.any(|(_, has_prefix)| has_prefix))
    }

    /// Handles a fragment of the checkpoint of the leader of `ballot`, which is at least this replica's.
    pub(super) fn handle_checkpoint_fragment(
        &mut self,
        now_us: u64,
        sender: &Member,
        ballot: Ballot,
        fragment: Fragment,
        host: &mut impl Host,
    ) {
        if !self.follow_leader(now_us, sender, ballot, host) {
            return;
        }
        let Some(bytes) = self.incoming_checkpoint.get_or_insert_default().add_fragment(fragment) else { return };
        self.incoming_checkpoint = None;
        let checkpoint = Log::decode_checkpoint(&mut Reader::new(&bytes)).ok();
        let Some(checkpoint) = checkpoint.filter(|log| log.get_last_position().ballot <= ballot) else { return };
        let length = checkpoint.get_length();
        if !self.log.shares_prefix(&checkpoint, length) {
            if !self.log.shares_prefix(&checkpoint, self.commit_length) {
                return;
            }
            self.install_checkpoint(checkpoint, host);
        }
        self.acknowledge_match(length);
    }

    fn install_checkpoint(&mut self, mut checkpoint: Log, host: &mut impl Host) {
        let is_extension = self.log.shares_prefix(&checkpoint, self.log.get_tail_start());
        let generation = self.log.get_prefix_generation().filter(|_| is_extension);
        checkpoint.set_prefix_generation(generation.unwrap_or_else(|| host.get_random()));
        self.log = checkpoint;
        self.storage.truncate(0);
        self.commit_length = self.log.get_length();
        self.write_installed_checkpoint(host);
    }
}
