//! Changes the voters by joint consensus, without a log. Every node adopts the latest configuration that it hears of.
//!
//! A voter that sees a need first has a majority store a promise of its ballot, which tells it the latest configuration.
//! It then issues one with both lists. Once a majority of each has stored that, and no higher promise, it issues the
//! new list alone.

use std::io;
use std::path::Path;

use framelog_fs::FileSystem;
use framelog_protocol::{Member, ServerId};
use serde::{Deserialize, Serialize};

use super::file::{Content, VoterFile};
use super::plan::{MAX_VOTER_COUNT, plan_voters, select_candidates};
use super::{Configuration, DiskId, Peer, Report, StoredVote, Version, Voter};
use crate::NodeState;
use crate::directory::Ballot;
use crate::membership::{HANDOVER_DURATION_US, VOTER_LIFETIME_US};
use crate::message::{Context, Message};
use crate::unconfirmed_nodes::MINORITY_CREATION_DURATION_S;
use crate::view::{View, hash_member_id};

/// Besides a round trip. It doubles with each further request after the first few.
const REQUEST_INTERVAL_US: u64 = 40_000;
const FAST_REQUEST_COUNT: u32 = 4;
const MAX_DOUBLING_COUNT: u32 = 5;
/// Servers that join or drain together make one change.
const PROPOSAL_DELAY_US: u64 = 100_000;
/// The time for one voter's proposal, besides its round trips, before the next voter makes one.
const PROPOSAL_DURATION_US: u64 = 500_000;
/// How long a report counts on a node without a lease, which may be cut off.
const UNLEASED_REPORT_LIFETIME_US: u64 = 2_000_000;
/// How long readiness or a drain waits for its change. Without that, later failures can only cause refusals.
const CHANGE_TIMEOUT_US: u64 = 10_000_000;
/// The precision of the stored age of a minority.
const AGE_INTERVAL_S: u32 = 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Update {
    /// `None` unless the receiver may lack it.
    configuration: Option<Box<Configuration>>,
    minority_age_s: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum VoterMessage {
    /// `ballot` is the default unless the sender is proposing.
    Request {
        requested_us: u64,
        ballot: Ballot,
        version: Version,
        has_caught_up: bool,
        update: Update,
    },
    Reply(Report, Update),
    Update(Update),
}

pub(crate) struct VoterAgreement {
    file: VoterFile,
    disk_id: DiskId,
    promised: Ballot,
    has_caught_up: bool,
    /// The local node's gossip generation, which rises when others have listed it as down.
    generation: u32,
    /// Empty unless the local node may propose. They were selected in the view and version of `candidate_source`.
    candidate_ids: Vec<ServerId>,
    candidate_source: Option<(u64, Version)>,
    configured_us: u64,
    /// The local node has chosen `promised`, and has not finished its change.
    is_proposing: bool,
    /// Since when a change has been needed without a new ballot, and the number of ballots since none was needed.
    idle_since_us: u64,
    ballot_count: u32,
    /// The end of the wait for the change that the node's start or its drain needs, once that wait has begun.
    admission_deadline_us: Option<u64>,
    removal_deadline_us: Option<u64>,
    last_majority_us: u64,
    /// Since when the running servers have been no majority with any disks. A negative time precedes the local clock.
    minority_since_us: Option<i64>,
    has_been_in_majority: bool,
}

impl VoterAgreement {
    pub fn new(now_us: u64, local: &Member) -> Self {
        Self {
            file: VoterFile::default(),
            disk_id: (hash_member_id(local.id) as u32).to_le_bytes(),
            promised: Ballot::default(),
            has_caught_up: false,
            generation: 0,
            candidate_ids: Vec::new(),
            candidate_source: None,
            configured_us: now_us,
            is_proposing: false,
            idle_since_us: now_us,
            ballot_count: 0,
            admission_deadline_us: None,
            removal_deadline_us: None,
            last_majority_us: now_us,
            minority_since_us: None,
            has_been_in_majority: false,
        }
    }

    /// Returns the stored configuration.
    pub fn open_file(
        &mut self,
        now_us: u64,
        file_system: &dyn FileSystem,
        directory: &Path,
    ) -> io::Result<Configuration> {
        let Some(content) = self.file.open(file_system, directory)? else { return Ok(Configuration::default()) };
        (self.disk_id, self.promised) = (content.disk_id, content.promised);
        self.adopt_minority_age(now_us, content.minority_age_s);
        Ok(content.configuration)
    }

    /// Does nothing unless `configuration` is later than the known one.
    pub fn adopt_configuration(&mut self, now_us: u64, view: &mut View, configuration: Configuration) {
        let voters = &mut view.voters;
        if configuration.get_version() > voters.get_version() {
            tracing::debug!(?configuration, "the voters have changed");
            self.promise_ballot(now_us, configuration.ballot);
            let replaced = std::mem::replace(&mut voters.configuration, configuration);
            if replaced.voters != voters.configuration.voters {
                voters.recent_lists.push((replaced.voters, now_us + HANDOVER_DURATION_US));
            }
            voters.peers.values_mut().for_each(|peer| peer.unanswered_request_count = 0);
            (self.configured_us, view.needs_refresh) = (now_us, true);
        }
    }

    fn promise_ballot(&mut self, now_us: u64, ballot: Ballot) {
        if ballot > self.promised {
            (self.promised, self.is_proposing, self.idle_since_us) = (ballot, false, now_us);
            self.ballot_count += 1;
        }
    }

    /// A node that has started within a minority continues its time.
    fn adopt_minority_age(&mut self, now_us: u64, age_s: u32) {
        if !self.has_been_in_majority && age_s > self.get_minority_age_s(now_us) {
            self.minority_since_us = Some(now_us as i64 - i64::from(age_s) * 1_000_000);
        }
    }

    fn get_minority_age_s(&self, now_us: u64) -> u32 {
        let age_s = self.minority_since_us.map_or(0, |since_us| (now_us as i64 - since_us) / 1_000_000);
        age_s.clamp(0, MINORITY_CREATION_DURATION_S.into()) as u32
    }

    /// Returns whether the local node has been in a minority for so long that the majority would not await a new room.
    pub fn has_minority_timed_out(&self, now_us: u64) -> bool {
        self.get_minority_age_s(now_us) == MINORITY_CREATION_DURATION_S
    }

    /// Returns whether the local server is about to get its vote.
    pub fn is_awaiting_admission(&self, now_us: u64) -> bool {
        Some(now_us) < self.admission_deadline_us
    }

    /// Returns whether the local node is draining, and its exit could leave the others without a majority.
    pub fn is_awaiting_removal(&self, now_us: u64, view: &View, local: &Member) -> bool {
        let (voters, version) = (&view.voters, view.voters.get_version());
        let is_alive =
            |server_id| view.get_voting_entry(server_id).is_some_and(|entry| entry.state == NodeState::Alive);
        let is_removed = || {
            voters.configuration.find_voter(local.id.node_id.server_id).is_none_or(|voter| voter.disk_id.is_none())
                && version.is_final
                && voters.is_majority(is_alive)
                && voters.is_majority(|id| get_stored_vote(view, id).is_some_and(|vote| vote.version == version))
        };
        voters.is_agreed()
            && local.id.node_id.thread_index == 0
            && view.is_departed(local.id)
            && view.alive_server_count > 0
            && self.removal_deadline_us.is_none_or(|deadline_us| now_us < deadline_us)
            && !is_removed()
    }

    fn build_update(&self, now_us: u64, view: &View, receiver_version: Option<Version>) -> Update {
        let is_needed = receiver_version.is_some_and(|version| version < view.voters.get_version());
        let configuration = is_needed.then(|| Box::new(view.voters.configuration.clone()));
        Update { configuration, minority_age_s: self.get_minority_age_s(now_us) }
    }

    fn apply_update(&mut self, now_us: u64, view: &mut View, update: Update) {
        self.adopt_minority_age(now_us, update.minority_age_s);
        update
            .configuration
            .into_iter()
            .for_each(|configuration| self.adopt_configuration(now_us, view, *configuration));
    }

    /// Answers the version in a digest of gossip.
    pub fn handle_version(&self, context: &mut Context, view: &View, sender: &Member, version: Version) {
        let update = self.build_update(context.now_us, view, Some(version));
        if update.configuration.is_some() || update.minority_age_s > AGE_INTERVAL_S {
            context.send_message(sender, Message::Voter(VoterMessage::Update(update)));
        }
    }

    pub fn handle_message(&mut self, context: &mut Context, view: &mut View, sender: &Member, message: VoterMessage) {
        let (now_us, server_id) = (context.now_us, sender.id.node_id.server_id);
        let peer = view.voters.peers.get_mut(&server_id).filter(|peer| peer.member_id == sender.id);
        match message {
            VoterMessage::Request { requested_us, ballot, version, has_caught_up, update } => {
                if let Some(peer) = peer
                    && peer.report.is_some_and(|report| has_caught_up && !report.has_caught_up)
                {
                    peer.unanswered_request_count = 0;
                }
                self.apply_update(now_us, view, update);
                self.promise_ballot(now_us, ballot);
                self.advance_file(context, view);
                let Self { disk_id, has_caught_up, .. } = *self;
                let report = Report { requested_us, disk_id, stored_vote: self.file.stored_vote, has_caught_up };
                let reply = VoterMessage::Reply(report, self.build_update(now_us, view, Some(version)));
                context.send_message(sender, Message::Voter(reply));
            }
            VoterMessage::Reply(report, update) => {
                let is_latest = |peer: &&mut Peer| {
                    (peer.report.map_or(0, |known| known.requested_us)..=now_us).contains(&report.requested_us)
                };
                peer.filter(is_latest).into_iter().for_each(|peer| peer.report = Some(report));
                self.apply_update(now_us, view, update);
                if self.is_proposing {
                    self.promise_ballot(now_us, report.stored_vote.map(|vote| vote.promised).unwrap_or_default());
                }
                let mut voters = view.voters.configuration.iter_voters();
                view.needs_refresh |=
                    voters.any(|voter| voter.server_id == server_id && view.voters.has_lost_disk(voter));
            }
            VoterMessage::Update(update) => self.apply_update(now_us, view, update),
        }
    }

    pub fn advance(&mut self, context: &mut Context, view: &mut View, has_lease: bool, has_caught_up: bool) {
        let (now_us, local_id) = (context.now_us, context.local.id.node_id);
        let generation = view.get_entry(local_id).map_or(0, |entry| entry.generation);
        let mut min_requested_us = if has_lease { 0 } else { now_us.saturating_sub(UNLEASED_REPORT_LIFETIME_US) };
        let local_voter = view.voters.configuration.find_voter(local_id.server_id);
        // Its requests tell the voters that the server can get its vote back.
        let has_recovered = has_caught_up != self.has_caught_up
            && local_id.thread_index == 0
            && local_voter.is_some_and(|voter| view.voters.has_lost_disk(voter));
        if generation != self.generation || has_recovered {
            min_requested_us = now_us;
        }
        (self.generation, self.has_caught_up) = (generation, has_caught_up);
        let has_current_peers = std::mem::replace(&mut view.has_current_peers, view.is_settled);
        if !has_current_peers || view.needs_refresh || min_requested_us > 0 {
            self.update_candidates(view, &context.local);
            self.update_peers(now_us, view, min_requested_us);
        }
        self.advance_proposal(context, view);
        self.update_timers(now_us, view, &context.local);
        self.advance_file(context, view);
        self.send_requests(context, view);
    }

    fn update_timers(&mut self, now_us: u64, view: &mut View, local: &Member) {
        if view.has_majority {
            self.last_majority_us = now_us;
        }
        view.voters.is_majority_overdue = now_us > self.last_majority_us + VOTER_LIFETIME_US;
        if !view.has_majority && !view.voters.is_majority_with_any_disks(|id| view.get_voting_entry(id).is_some()) {
            self.minority_since_us.get_or_insert(now_us as i64);
        } else if view.voters.is_agreed() {
            (self.minority_since_us, self.has_been_in_majority) = (None, true);
        }
        if view.is_departed(local.id) {
            self.removal_deadline_us.get_or_insert(now_us + CHANGE_TIMEOUT_US);
        }
        let voters = &view.voters.configuration.voters;
        let is_admitted = match view.voters.configuration.find_voter(local.id.node_id.server_id) {
            Some(voter) => voter.disk_id == Some(self.disk_id) && view.voters.get_version().is_final,
            None => !(1..MAX_VOTER_COUNT).contains(&voters.len()),
        };
        let local_voter = view.voters.configuration.find_voter(local.id.node_id.server_id);
        if self.has_caught_up || local_voter.is_some_and(|voter| view.voters.has_lost_disk(voter)) {
            // To catch up, the node may have to await a failed one.
            let timeout_us = CHANGE_TIMEOUT_US + if self.has_caught_up { 0 } else { HANDOVER_DURATION_US };
            let deadline_us = self.admission_deadline_us.get_or_insert(now_us + timeout_us);
            *deadline_us = if is_admitted || local.id.node_id.thread_index > 0 { 0 } else { *deadline_us };
        }
        view.voters.recent_lists.retain(|(_, expiry_us)| now_us < *expiry_us);
    }

    fn advance_file(&mut self, context: &mut Context, view: &View) {
        let minority_age_s = self.get_minority_age_s(context.now_us) / AGE_INTERVAL_S * AGE_INTERVAL_S;
        let (disk_id, promised, configuration) = (self.disk_id, self.promised, &view.voters.configuration);
        let content = Content { disk_id, promised, minority_age_s, configuration };
        self.file.advance(context.now_us, context.host.get_file_queue(), content);
    }

    /// The voters may propose, and before there are any, the three servers with the lowest ids.
    fn iter_proposer_ids(view: &View) -> impl Iterator<Item = ServerId> {
        let first_nodes = view.iter_alive().filter(|member| member.id.node_id.thread_index == 0);
        let first_nodes = first_nodes.take(if view.voters.is_agreed() { 0 } else { 3 });
        let voter_ids = view.voters.configuration.voters.iter().map(|voter| voter.server_id);
        let running_ids = voter_ids.filter(|server_id| view.get_voting_entry(*server_id).is_some());
        running_ids.chain(first_nodes.map(|member| member.id.node_id.server_id))
    }

    fn find_proposer_index(view: &View, local: &Member) -> Option<usize> {
        let node_id = Some(local.id.node_id).filter(|node_id| node_id.thread_index == 0 && view.is_settled)?;
        Self::iter_proposer_ids(view).position(|server_id| server_id == node_id.server_id)
    }

    fn update_candidates(&mut self, view: &View, local: &Member) {
        let source =
            Self::find_proposer_index(view, local).map(|_| (view.running_fingerprint, view.voters.get_version()));
        if std::mem::replace(&mut self.candidate_source, source) != source {
            self.candidate_ids = source.map(|_| select_candidates(view)).unwrap_or_default();
        }
    }

    fn update_peers(&self, now_us: u64, view: &mut View, min_requested_us: u64) {
        let mut peers = std::mem::take(&mut view.voters.peers);
        let voter_ids = view.voters.configuration.iter_voters().map(|voter| voter.server_id);
        let mut server_ids = Vec::from_iter(voter_ids.chain(self.candidate_ids.iter().copied()));
        server_ids.sort_unstable();
        server_ids.dedup();
        peers.retain(|server_id, _| server_ids.binary_search(server_id).is_ok());
        for server_id in server_ids {
            let Some(entry) = view.get_voting_entry(server_id) else {
                peers.remove(&server_id);
                continue;
            };
            let (member_id, generation) = (entry.member.id, entry.generation);
            match peers.get_mut(&server_id).filter(|peer| peer.member_id == member_id) {
                Some(peer) if peer.generation == generation => {
                    peer.min_requested_us = peer.min_requested_us.max(min_requested_us)
                }
                known => {
                    let report = known.and_then(|peer| peer.report);
                    let (min_requested_us, last_request_us, unanswered_request_count) = (now_us, 0, 0);
                    let peer = Peer {
                        member_id,
                        generation,
                        min_requested_us,
                        report,
                        last_request_us,
                        unanswered_request_count,
                    };
                    peers.insert(server_id, peer);
                }
            }
        }
        view.voters.peers = peers;
    }

    /// Returns the list that a proposal should end with. An unfinished change is completed first.
    fn plan_change(&self, now_us: u64, view: &View) -> Option<Vec<Voter>> {
        self.candidate_source.filter(|_| view.has_majority)?;
        match view.voters.get_version().is_final {
            true => plan_voters(now_us, view, &self.candidate_ids, self.configured_us),
            false => Some(view.voters.configuration.voters.clone()),
        }
    }

    fn advance_proposal(&mut self, context: &mut Context, view: &mut View) {
        let now_us = context.now_us;
        if self.is_proposing && view.voters.configuration.ballot == self.promised {
            return self.finish_change(context, view);
        }
        let Some(voters) = self.plan_change(now_us, view) else {
            (self.is_proposing, self.idle_since_us, self.ballot_count) = (false, now_us, 0);
            return;
        };
        if self.is_proposing {
            return self.begin_change(now_us, view, voters);
        }
        let index = Self::find_proposer_index(view, &context.local).unwrap_or(0) as u64;
        let duration_us = PROPOSAL_DURATION_US + 4 * context.round_trip_us;
        let delay_us = match self.ballot_count {
            0 => PROPOSAL_DELAY_US + index * duration_us,
            count => ((index + 1) * duration_us) << (count - 1).min(MAX_DOUBLING_COUNT),
        };
        if now_us >= self.idle_since_us + delay_us {
            let round = self.promised.round.saturating_add(1);
            self.promise_ballot(now_us, Ballot { round, coordinator_id: hash_member_id(context.local.id) });
            self.is_proposing = true;
            view.voters.peers.values_mut().for_each(|peer| peer.unanswered_request_count = 0);
        }
    }

    /// Returns whether the server has stored what the current phase of the local proposal needs.
    fn has_voted(&self, view: &View, server_id: ServerId) -> bool {
        let version = view.voters.get_version();
        get_stored_vote(view, server_id).is_some_and(|vote| {
            vote.promised == self.promised && (version.ballot < self.promised || vote.version == version)
        })
    }

    fn begin_change(&mut self, now_us: u64, view: &mut View, voters: Vec<Voter>) {
        let has_voted = |server_id| self.has_voted(view, server_id);
        if view.voters.is_majority(has_voted) && view.voters.is_majority_of(&voters, has_voted) {
            let current = &view.voters.configuration;
            let earlier_lists = [&current.previous_voters, &current.voters];
            let previous_voters = earlier_lists.into_iter().find(|list| !list.is_empty()).unwrap_or(&voters).clone();
            self.adopt_configuration(now_us, view, Configuration { ballot: self.promised, voters, previous_voters });
        }
    }

    fn finish_change(&mut self, context: &mut Context, view: &mut View) {
        if !view.voters.is_majority(|server_id| self.has_voted(view, server_id)) {
            return;
        }
        let (now_us, joint_version) = (context.now_us, view.voters.get_version());
        let configuration = Configuration { previous_voters: Vec::new(), ..view.voters.configuration.clone() };
        self.adopt_configuration(now_us, view, configuration);
        (self.is_proposing, self.idle_since_us, self.ballot_count) = (false, now_us, 0);
        let message = Message::Voter(VoterMessage::Update(self.build_update(now_us, view, Some(joint_version))));
        for entry in view.get_entries().iter().filter(|entry| entry.state != NodeState::Down) {
            context.send_message(&*entry.member, message.clone());
        }
    }

    fn needs_report(&self, view: &View, server_id: ServerId) -> bool {
        let Some(report) = view.voters.peers[&server_id].get_current_report() else { return true };
        let has_lost_disk =
            || view.voters.configuration.find_voter(server_id).is_some_and(|voter| view.voters.has_lost_disk(voter));
        let stored_version = report.stored_vote.map(|vote| vote.version);
        self.is_proposing && !self.has_voted(view, server_id)
            || self.candidate_source.is_some() && (stored_version.is_none() || !report.has_caught_up && has_lost_disk())
            || self.removal_deadline_us.is_some() && stored_version < Some(view.voters.get_version())
    }

    fn send_requests(&self, context: &mut Context, view: &mut View) {
        let now_us = context.now_us;
        let awaited_ids = Vec::from_iter(view.voters.peers.keys().copied().filter(|id| self.needs_report(view, *id)));
        let mut requests = Vec::new();
        for (server_id, peer) in &mut view.voters.peers {
            let count = peer.unanswered_request_count;
            let interval_us = (REQUEST_INTERVAL_US + context.round_trip_us)
                << count.saturating_sub(FAST_REQUEST_COUNT).min(MAX_DOUBLING_COUNT);
            if !awaited_ids.contains(server_id) {
                peer.unanswered_request_count = 0;
            } else if count == 0 || now_us >= peer.last_request_us + interval_us {
                let is_silent =
                    count > 0 && peer.report.is_none_or(|report| report.requested_us < peer.last_request_us);
                let stored_version = peer.report.and_then(|report| report.stored_vote).map(|vote| vote.version);
                requests.push((*server_id, stored_version, is_silent));
                (peer.last_request_us, peer.unanswered_request_count) = (now_us, count.saturating_add(1));
            }
        }
        for (server_id, stored_version, is_silent) in requests {
            let Some(entry) = view.get_voting_entry(server_id) else { continue };
            let request = Message::Voter(VoterMessage::Request {
                requested_us: now_us,
                ballot: if self.is_proposing { self.promised } else { Ballot::default() },
                version: view.voters.get_version(),
                has_caught_up: self.has_caught_up,
                update: self.build_update(now_us, view, stored_version),
            });
            context.relay_request(view, &entry.member, &request, is_silent);
            context.send_message(&*entry.member, request);
        }
    }
}

fn get_stored_vote(view: &View, server_id: ServerId) -> Option<StoredVote> {
    view.get_current_report(server_id)?.stored_vote
}
