//! How a server gets its cluster id. `tests/models/founding.rs` checks these rules.
//!
//! The lowest seed proposes a record once every seed has answered as empty. Each disk accepts one record, and it becomes
//! active once every seed has stored it. So a second cluster forms only if every seed has lost its disk.
//!
//! An operator can only take lost servers out of the seeds, and start a new round, in which rival records are void.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use framelog_protocol::ServerId;

use crate::configuration::{Configuration, View};
use crate::context::Context;
use crate::host::{Destination, Seeds};
use crate::identity::{Affiliation, FoundingRecord};
use crate::ids::{ClusterId, Epoch, LineageId, Position};
use crate::log::{Snapshot, SnapshotHeader};
use crate::message::{Greeting, Message};
use crate::registry::Registry;
use crate::timing::{REPORT_INTERVAL_US, RETRY_INTERVAL_US, SILENCE_TIMEOUT_US};
use crate::voter::Voter;

const FOUNDER_COUNT: usize = 3;
/// How many of its seeds a greeting names, so that the last server of a chain finds the first.
const MAX_RELAYED_SEED_COUNT: usize = 4;

#[derive(Default)]
pub(crate) struct Founding {
    /// `None` until the host has resolved them.
    seeds: Option<Seeds>,
    /// The seeds of seeds.
    relayed_addresses: BTreeSet<SocketAddr>,
    /// The server that has answered at each seed address.
    seed_ids: BTreeMap<SocketAddr, ServerId>,
    /// The servers that have this one as a seed.
    greeter_ids: BTreeSet<ServerId>,
    /// The latest greeting of each server, and when it came.
    greetings: BTreeMap<ServerId, (Greeting, u64)>,
    first_greeting_us: Option<u64>,
    greeted_us: u64,
    next_greeting_us: u64,
    /// When a seed last answered.
    answered_us: Option<u64>,
    /// Since when a founding has been possible.
    eligible_since_us: Option<u64>,
    foreign_cluster_id: Option<ClusterId>,
    /// The servers that an operator's command names while it runs here.
    pub lost_server_ids: BTreeSet<ServerId>,
}

fn build_first_view(record: &FoundingRecord) -> View {
    let position = Position { epoch: Epoch::FIRST, term: Position::FIRST_TERM, index: 1 };
    View { position, configuration: Configuration::from_voters(record.voters.clone()), sweeps: Vec::new() }
}

impl Founding {
    pub fn set_seeds(&mut self, seeds: Seeds) {
        if self.seeds.as_ref() != Some(&seeds) {
            (self.seeds, self.next_greeting_us) = (Some(seeds), 0);
            self.relayed_addresses.clear();
        }
    }

    fn iter_seed_addresses(&self) -> impl Iterator<Item = &SocketAddr> {
        self.seeds.iter().flat_map(|seeds| &seeds.addresses).chain(&self.relayed_addresses)
    }

    /// A server may leave itself out of its seeds, so it is also a seed if one of its own has it as one.
    fn is_seed(&self) -> bool {
        self.seeds.as_ref().is_some_and(|seeds| *seeds == Seeds::default())
            || self.seed_ids.values().any(|server_id| self.greeter_ids.contains(server_id))
    }

    fn send_greeting(&self, context: &mut Context, address: SocketAddr, seed_address: SocketAddr, is_reply: bool) {
        let greeting = Greeting {
            seed_address,
            is_reply,
            peer: context.get_peer(),
            has_earlier_data: context.config.has_earlier_data,
            affiliation: context.get_identity().affiliation.clone(),
            round: context.get_identity().founding_round,
            lost_server_ids: self.lost_server_ids.clone(),
            view: context.get_view().clone(),
            seed_addresses: self.iter_seed_addresses().take(MAX_RELAYED_SEED_COUNT).copied().collect(),
            server_count: context.estimate_server_count(),
            has_member_table: context.members.len() > 0,
        };
        context.send_when_synced(Destination::Address(address), Message::Greeting(greeting));
    }

    pub fn handle_greeting(
        &mut self,
        context: &mut Context,
        voter: &mut Voter,
        source: SocketAddr,
        greeting: Greeting,
    ) {
        let server_id = greeting.peer.server_id;
        match (context.get_identity().get_cluster_id(), &greeting.affiliation) {
            (Some(own_id), Affiliation::Active(cluster_id)) if own_id != *cluster_id => {
                if self.foreign_cluster_id.replace(*cluster_id) != Some(*cluster_id) {
                    tracing::warn!(%source, %cluster_id, %own_id, "ignoring a server of another cluster, which is a seed or has this one as a seed");
                }
            }
            (Some(_), Affiliation::Active(_)) => context.observe_view(&greeting.view),
            (Some(_), _) => {}
            (None, _) => self.record_greeting(context, voter, &greeting),
        }
        // A member that knows the same view needs no answer, unless it is to ask this server for the member table.
        let is_news = !matches!(greeting.affiliation, Affiliation::Active(_))
            || context.get_view().is_later_than(&greeting.view)
            || !greeting.has_member_table && context.members.len() > 0;
        if !greeting.is_reply && is_news {
            self.send_greeting(context, source, greeting.seed_address, true);
        }
        if context.get_identity().get_cluster_id().is_none() {
            self.greetings.insert(server_id, (greeting, context.now_us));
            context.greeted_server_count = context.greeted_server_count.max(self.greetings.len());
        }
    }

    fn record_greeting(&mut self, context: &mut Context, voter: &mut Voter, greeting: &Greeting) {
        let is_from_seed =
            greeting.is_reply && self.iter_seed_addresses().any(|address| *address == greeting.seed_address);
        if is_from_seed {
            context.greeted_server_count = context.greeted_server_count.max(greeting.server_count);
            self.answered_us = Some(context.now_us);
            self.seed_ids.insert(greeting.seed_address, greeting.peer.server_id);
            let known = BTreeSet::from_iter(self.iter_seed_addresses().copied());
            self.relayed_addresses.extend(greeting.seed_addresses.iter().filter(|address| !known.contains(address)));
        } else if !greeting.is_reply {
            self.greeter_ids.insert(greeting.peer.server_id);
        }
        // The server may have the address of another cluster's former seed, so its own seeds answer first.
        let has_asked_seeds = self
            .first_greeting_us
            .is_some_and(|first_us| context.now_us >= first_us + context.config.founding_delay_us / 4);
        if !(is_from_seed || self.is_seed() && has_asked_seeds) {
            return;
        }
        let identity = context.get_identity();
        let can_accept = greeting.round == identity.founding_round && identity.affiliation == Affiliation::Empty;
        match &greeting.affiliation {
            Affiliation::Active(cluster_id) => self.activate_cluster(context, voter, *cluster_id, &greeting.view),
            Affiliation::Accepted(_) if can_accept => self.store_state(context, greeting.round, &greeting.affiliation),
            _ if greeting.round > identity.founding_round => {
                self.store_state(context, greeting.round, &greeting.affiliation)
            }
            _ => {}
        }
    }

    fn store_state(&mut self, context: &mut Context, round: u32, affiliation: &Affiliation) {
        context
            .update_identity(|identity| (identity.founding_round, identity.affiliation) = (round, affiliation.clone()));
        (self.next_greeting_us, self.eligible_since_us) = (0, None);
    }

    fn activate_cluster(&mut self, context: &mut Context, voter: &mut Voter, cluster_id: ClusterId, view: &View) {
        let previous = context.get_identity().affiliation.clone();
        context.update_identity(|identity| identity.affiliation = Affiliation::Active(cluster_id));
        context.observe_view(view);
        tracing::info!(%cluster_id, "joined a cluster");
        *self = Self { seeds: self.seeds.take(), ..Self::default() };
        if let Affiliation::Accepted(record) = previous
            && record.cluster_id == cluster_id
            && record.voters.contains(&context.get_peer())
        {
            let (view, registry) =
                (build_first_view(&record), Registry::found(LineageId(cluster_id.0), &record.imported_servers));
            voter.start_epoch(context, Snapshot { header: SnapshotHeader { position: view.position, view }, registry });
        }
    }

    /// Returns whether this server is the lowest seed, and `is_agreeing` holds for every other.
    ///
    /// A seed that has never answered has no known id. Such seeds count as lost only if the operator has named as many servers.
    fn has_all_seeds(&self, own_id: ServerId, is_agreeing: impl Fn(&Greeting) -> bool) -> bool {
        let named_ids = self.greetings.values().flat_map(|(greeting, _)| &greeting.lost_server_ids);
        let lost_ids = BTreeSet::from_iter(named_ids.chain(&self.lost_server_ids));
        let addresses = BTreeSet::from_iter(self.iter_seed_addresses());
        let seed_ids = Vec::from_iter(addresses.iter().filter_map(|address| self.seed_ids.get(*address)));
        let has_unresolved_name = self.seeds.as_ref().is_none_or(|seeds| seeds.has_unresolved_name);
        let unknown_count = addresses.len() - seed_ids.len() + usize::from(has_unresolved_name);
        let has_agreed = |server_id: &&ServerId| {
            **server_id == own_id
                || lost_ids.contains(server_id)
                || **server_id > own_id
                    && self.greetings.get(server_id).is_some_and(|(greeting, _)| is_agreeing(greeting))
        };
        self.is_seed()
            && unknown_count <= lost_ids.iter().filter(|server_id| !seed_ids.contains(server_id)).count()
            && seed_ids.iter().all(has_agreed)
    }

    /// Returns `None` unless three servers are present for which `predicate` holds.
    fn draw_record(&self, context: &mut Context, predicate: impl Fn(&Greeting) -> bool) -> Option<FoundingRecord> {
        let own_peer = context.get_peer();
        let greetings = self.greetings.values().map(|(greeting, _)| greeting);
        let others = Vec::from_iter(
            greetings.filter(|greeting| greeting.peer.server_id != own_peer.server_id && predicate(greeting)),
        );
        let is_seed = |greeting: &&&Greeting| self.seed_ids.values().any(|id| *id == greeting.peer.server_id);
        let mut voters = vec![own_peer];
        while voters.len() < FOUNDER_COUNT {
            let get_rank = |greeting: &&&Greeting| {
                (voters.iter().any(|voter| voter.zone == greeting.peer.zone), !is_seed(greeting))
            };
            voters.push(others.iter().filter(|greeting| !voters.contains(&greeting.peer)).min_by_key(get_rank)?.peer);
        }
        let first_importer = others.iter().find(|greeting| greeting.has_earlier_data);
        let importers =
            others.iter().filter(is_seed).chain(first_importer).map(|greeting| &greeting.peer).chain(&voters);
        let importers = importers.filter(|_| context.config.has_earlier_data || first_importer.is_some());
        let imported_servers =
            BTreeSet::from_iter(importers.map(|peer| (peer.server_id, peer.zone))).into_iter().collect();
        Some(FoundingRecord { cluster_id: ClusterId::draw(&mut context.random), voters, imported_servers })
    }

    /// Runs during an operator's command. The next round's proposal needs every seed to have left this one, so that none of
    /// its records can become active afterwards.
    pub fn resolve_competing_records(&mut self, context: &mut Context) {
        let identity = context.get_identity();
        let greetings = self.greetings.values().map(|(greeting, _)| greeting);
        let others = greetings
            .filter(|greeting| greeting.round == identity.founding_round)
            .map(|greeting| &greeting.affiliation);
        let records = others.chain([&identity.affiliation]).filter(|other| matches!(other, Affiliation::Accepted(_)));
        if Vec::from_iter(records).windows(2).any(|pair| pair[0] != pair[1]) {
            self.store_state(context, identity.founding_round + 1, &Affiliation::Empty);
        }
    }

    fn advance_founding(&mut self, context: &mut Context, voter: &mut Voter) {
        self.greetings.retain(|_, (_, received_us)| context.now_us < *received_us + SILENCE_TIMEOUT_US);
        let (round, affiliation) = (context.get_identity().founding_round, context.get_identity().affiliation.clone());
        let is_agreeing = |greeting: &Greeting| greeting.round == round && greeting.affiliation == affiliation;
        let has_all_seeds =
            context.config.may_found_cluster && self.has_all_seeds(context.config.server_id, is_agreeing);
        let draft = has_all_seeds.then(|| self.draw_record(context, is_agreeing)).flatten();
        let eligible_since_us = self.eligible_since_us.unwrap_or(context.now_us);
        self.eligible_since_us = draft.as_ref().map(|_| eligible_since_us);
        match (draft, affiliation) {
            (Some(_), Affiliation::Accepted(record)) => {
                self.activate_cluster(context, voter, record.cluster_id, &build_first_view(&record))
            }
            (Some(record), _) if context.now_us >= eligible_since_us + context.config.founding_delay_us => {
                context.update_identity(|identity| identity.affiliation = Affiliation::Accepted(record));
                self.next_greeting_us = 0;
            }
            _ => {}
        }
    }

    /// A member keeps greeting its seeds, so that one with an empty disk joins and founds nothing. `is_urgent` holds for
    /// the voters and the servers without a leader. All others together greet ten times a second.
    fn get_greeting_interval_us(&self, context: &Context, is_urgent: bool) -> u64 {
        let (own_id, retry_interval_us) = (context.config.server_id, 4 * context.get_min_retry_interval_us());
        match context.get_identity().get_cluster_id() {
            Some(_) if context.get_view().configuration.has_voter_on(own_id) => REPORT_INTERVAL_US,
            Some(_) if is_urgent => REPORT_INTERVAL_US.max(retry_interval_us),
            Some(_) => REPORT_INTERVAL_US.max(context.estimate_server_count() as u64 * RETRY_INTERVAL_US),
            None => {
                let get_age_us = |time_us: Option<u64>| time_us.map_or(0, |time_us| context.now_us - time_us);
                let interval_us =
                    (get_age_us(self.first_greeting_us) / 16).clamp(RETRY_INTERVAL_US, REPORT_INTERVAL_US);
                if self.is_seed() {
                    return interval_us;
                }
                // The seeds' own greetings must not wait behind those of thousands. Silent seeds may be that busy.
                let silence_us = get_age_us(self.answered_us.or(self.first_greeting_us));
                interval_us.max(retry_interval_us.max(silence_us / 2).min(REPORT_INTERVAL_US))
            }
        }
    }

    /// Returns when [`Self::run_tick`] next has work.
    pub fn get_deadline_us(&self, context: &Context, is_urgent: bool) -> u64 {
        match context.get_identity().get_cluster_id() {
            None if self.is_seed() => 0,
            _ if self.seeds.is_none() => u64::MAX,
            _ => self.get_greeting_deadline_us(self.get_greeting_interval_us(context, is_urgent)),
        }
    }

    fn get_greeting_deadline_us(&self, interval_us: u64) -> u64 {
        self.next_greeting_us.min(self.greeted_us + 2 * interval_us)
    }

    pub fn run_tick(&mut self, context: &mut Context, voter: &mut Voter, is_urgent: bool) {
        let interval_us = self.get_greeting_interval_us(context, is_urgent);
        if context.get_identity().get_cluster_id().is_none() {
            self.advance_founding(context, voter);
        }
        if self.seeds.is_some() && context.now_us >= self.get_greeting_deadline_us(interval_us) {
            self.first_greeting_us.get_or_insert(context.now_us);
            (self.greeted_us, self.next_greeting_us) = (context.now_us, context.draw_deadline_us(interval_us));
            self.iter_seed_addresses().for_each(|address| self.send_greeting(context, *address, *address, false));
        }
    }
}
