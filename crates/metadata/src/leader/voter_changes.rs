//! Moves the voters towards the plan: adds learners, waits until they have caught up, and swaps by joint consensus.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use framelog_protocol::ServerId;

use super::voter_plan::{Candidate, Fitness, MAX_VOTER_COUNT, plan_voters};
use crate::configuration::{Configuration, Peer};
use crate::context::Context;
use crate::replica::Replica;
use crate::timing::{ELECTION_TIMEOUT_US, LOSS_TIMEOUT_US, REPORT_INTERVAL_US, RETRY_INTERVAL_US};

/// Drains lower nine voters only once no further one has begun for this long, because all servers may be stopping.
const DRAIN_DELAY_US: u64 = 2 * REPORT_INTERVAL_US;
/// A learner may lag by this many passes, which must exceed its round trip.
const MAX_LAG_PASS_COUNT: usize = (REPORT_INTERVAL_US / RETRY_INTERVAL_US) as usize;

#[derive(Default)]
pub(super) struct VoterChanges {
    /// When the current learners were first awaited.
    awaited_since_us: Option<u64>,
    /// How often each server has failed to catch up. Others are tried first.
    failure_counts: BTreeMap<ServerId, u64>,
    /// The applied index at the previous pass. A follower that has it can take over at once.
    recent_index: u64,
    /// The same at the latest passes. A learner that has the oldest is caught up.
    recent_indices: VecDeque<u64>,
    /// The last index at the previous pass. A follower that has it has a fast disk.
    recent_last_index: u64,
    draining_ids: BTreeSet<ServerId>,
    /// When a server has last joined `draining_ids`.
    drain_started_us: u64,
    /// The last index at the latest transfer of the leadership. A transfer blocks new entries, so without a later one a
    /// dead follower would stay the most advanced, and be tried again and again.
    transfer_index: u64,
}

impl VoterChanges {
    /// Takes one step, and returns whether none is needed. `candidates` is `None` while they are unknown.
    pub fn advance_change(
        &mut self,
        context: &Context,
        replica: &mut Replica,
        candidates: Option<Vec<Candidate>>,
    ) -> bool {
        let recent_index = std::mem::replace(&mut self.recent_index, replica.get_applied_position().index);
        self.recent_indices.push_back(recent_index);
        self.recent_indices.drain(..self.recent_indices.len().saturating_sub(MAX_LAG_PASS_COUNT));
        let recent_last_index = std::mem::replace(&mut self.recent_last_index, replica.get_last_position().index);
        let (current, own_peer) = (replica.get_configuration().clone(), context.get_peer());
        // A leader applies only what is on its own disk.
        if context.writer.get_sync_delay_us(context.now_us) > ELECTION_TIMEOUT_US {
            let own_index = replica.get_matched_index(&own_peer);
            if self.transfer_leadership(replica, current.voters.iter(), recent_last_index.max(own_index + 1)).is_some()
            {
                return false;
            }
        }
        if !replica.can_change_configuration() {
            return false;
        }
        if current.is_joint() {
            if current.voters.contains(&own_peer) {
                replica.propose_configuration(&Configuration::from_voters(current.voters));
            } else {
                self.transfer_leadership(replica, current.voters.iter(), recent_index);
            }
            return false;
        }
        let Some(candidates) = candidates else { return false };
        let is_healthy =
            |peer: &&Peer| candidates.iter().any(|other| other.peer == **peer && other.fitness == Fitness::Healthy);
        if !is_healthy(&&own_peer)
            && self.transfer_leadership(replica, current.voters.iter().filter(is_healthy), recent_index).is_some()
        {
            return false;
        }

        let get_rank = |peer: &Peer| {
            let failure_count = self.failure_counts.get(&peer.server_id).copied().unwrap_or(0);
            let is_voter = current.voters.contains(peer) || current.has_voter_on(peer.server_id) && failure_count == 0;
            if is_voter { 0 } else { 2 * failure_count + 2 - u64::from(current.learners.contains(peer)) }
        };
        let voters = Some(plan_voters(&candidates, get_rank))
            .filter(|voters| voters.len() > 1)
            .unwrap_or(current.voters.clone());
        let draining = candidates.iter().filter(|candidate| candidate.fitness == Fitness::Draining);
        let draining_ids = BTreeSet::from_iter(draining.map(|candidate| candidate.peer.server_id));
        if !draining_ids.is_subset(&self.draining_ids) {
            self.drain_started_us = context.now_us;
        }
        self.draining_ids = draining_ids;
        let lowers_nine = current.voters.len() == MAX_VOTER_COUNT && voters.len() < MAX_VOTER_COUNT;
        if lowers_nine && context.now_us < self.drain_started_us + DRAIN_DELAY_US {
            return false;
        }
        let learners = Vec::from_iter(voters.iter().filter(|voter| !current.voters.contains(voter)).copied());
        let lagging = Vec::from_iter(
            learners.iter().filter(|learner| replica.get_matched_index(learner) < self.recent_indices[0].max(1)),
        );
        if learners != current.learners {
            self.awaited_since_us = None;
            replica.propose_configuration(&Configuration { learners, ..current });
        } else if voters == current.voters {
            // After a recovery a voter may still lack the log.
            return voters.iter().filter(is_healthy).all(|voter| replica.get_matched_index(voter) > 0);
        } else if lagging.is_empty() {
            replica.propose_configuration(&Configuration {
                voters,
                outgoing_voters: current.voters,
                learners: Vec::new(),
            });
        } else if context.now_us > *self.awaited_since_us.get_or_insert(context.now_us) + LOSS_TIMEOUT_US {
            self.awaited_since_us = None;
            lagging.iter().for_each(|learner| *self.failure_counts.entry(learner.server_id).or_default() += 1);
        }
        false
    }

    /// Starts a transfer to the most advanced of `peers`, unless that lacks `min_index` or every entry since the previous one.
    fn transfer_leadership<'a>(
        &mut self,
        replica: &mut Replica,
        peers: impl Iterator<Item = &'a Peer>,
        min_index: u64,
    ) -> Option<()> {
        let successor = peers.max_by_key(|peer| replica.get_matched_index(peer))?;
        (replica.get_matched_index(successor) >= min_index.max(self.transfer_index + 1)).then(|| {
            self.transfer_index = replica.get_last_position().index;
            replica.transfer_leadership(successor)
        })
    }
}
