//! Gossip membership. `foca` (SWIM) detects failures and spreads changes. A pull-based anti-entropy exchange adds what
//! SWIM lacks: a complete member list for a joining node, and repair after lost updates and partitions.

use std::collections::{BTreeMap, BTreeSet};
use std::num::{NonZeroU8, NonZeroUsize};
use std::time::Duration;

use foca::{AccumulatingRuntime, Foca, Identity as _, NoCustomBroadcast, PeriodicParams, PostcardCodec, State, Timer};
use framelog_metadata::MemberInfo;
use framelog_protocol::{BootId, Member, MemberId, NodeId, ServerId};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use crate::handshake::Affiliation;
use crate::identity::{BUCKET_COUNT, DRAIN_GENERATION_COUNT, Identity, Phase, Record, get_bucket, is_down};
use crate::message::{Context, Destination, Message};
use crate::round_trip::{QueueingDelay, RoundTripEstimator};
use crate::view::{LARGE_CLUSTER_NODE_COUNT, View, ViewEntry, get_server_address, hash_member_id, mix_bits};
use crate::{MAX_MESSAGE_BYTES, NodeState};

const MAX_PAYLOAD_BYTES: usize = MAX_MESSAGE_BYTES - 8;
const MIN_SYNC_INTERVAL_US: u64 = 100_000;
const MAX_SYNC_INTERVAL_US: u64 = 2_000_000;
/// A node sends at most 40,000 records a second in answers to digests, after a burst of as many.
const SENT_RECORD_COST_US: u64 = 25;
const SENT_RECORD_BURST_US: u64 = 1_000_000;
/// While no seed runs, all nodes together contact the seeds about this often.
const SEED_SEARCH_INTERVAL_US: u64 = 50_000;
/// A node asks absent seeds and failed nodes at most once in this time for each node that it knows. All nodes ask the
/// same few, which may be absent only because they are overloaded.
const ABSENT_NODE_INTERVAL_US: u64 = 5000;
/// A node that has not joined yet waits a third of its age between such rounds, up to this long.
const MAX_JOIN_INTERVAL_US: u64 = 1_000_000;
/// The seeds that a starting node asks in one round, so that a small cluster knows itself after one round trip.
const STARTING_SEED_COUNT: usize = 3;
/// Longer than a 2 s pause, which must not change the membership.
const SUSPICION_TIMEOUT: Duration = Duration::from_secs(3);
const CHALLENGE_INTERVAL_US: u64 = 250_000;
/// How long a change of membership counts as recent. Holders have published their rooms to the new owners by then.
const HANDOVER_DURATION_US: u64 = 10_000_000;
/// A starting node trusts its member list once that has not changed for this long, or after `MAX_SETTLE_US`.
const SETTLE_US: u64 = 300_000;
const MAX_SETTLE_US: u64 = 3_000_000;
const DOWN_RECORD_LIFETIME: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Timestamp {
    sent_us: u64,
    /// If another boot replies, the digest has waited for a handshake and does not measure the round trip.
    receiver_boot_id: BootId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum MembershipMessage {
    Swim(Vec<u8>),
    /// Asks for the records of every bucket whose hash over the running nodes differs.
    Digest {
        sender: Box<Record>,
        bucket_hashes: [u32; BUCKET_COUNT],
        timestamp: Timestamp,
    },
    /// `timestamp` is that of the digest.
    DigestReply {
        timestamp: Timestamp,
    },
    Records(Vec<Record>),
}

pub(crate) struct Membership {
    foca: Foca<Identity, PostcardCodec, SmallRng, NoCustomBroadcast>,
    runtime: AccumulatingRuntime<Identity>,
    /// Keyed by due time and insertion order.
    timers: BTreeMap<(u64, u64), Timer<Identity>>,
    timer_count: u64,
    /// Nodes that run according to the local list and are down according to another's, with the time until which they
    /// may refute it. After a partition, each side holds such records for the whole other side.
    disputed_records: BTreeMap<NodeId, (Record, u64)>,
    pub affiliation: Affiliation,
    /// The servers that the disk has named at the start as running or recently failed.
    expected_server_ids: BTreeSet<ServerId>,
    /// The boot of each server that the member table lists as left. Gossip may have missed its exit.
    left_boot_ids: BTreeMap<ServerId, BootId>,
    round_trip: RoundTripEstimator,
    queueing_delay: QueueingDelay,
    rng: SmallRng,
    view: View,
    is_view_stale: bool,
    /// When each node that changed recently was first seen in its current state.
    changed_members: BTreeMap<MemberId, u64>,
    /// When the view first had three servers, and when it last changed.
    usable_since_us: Option<u64>,
    last_change_us: u64,
    next_challenge_us: u64,
    challenged_ids: Vec<MemberId>,
    started_us: u64,
    next_absent_sync_us: u64,
    last_sync_us: Option<u64>,
    sync_interval_us: u64,
    /// When the records that were sent in answers to digests will have been paid for.
    sent_records_until_us: u64,
    /// The latest node whose member list is known to differ from the local one.
    sync_target: Option<Destination>,
    has_left: bool,
}

/// Every node sends each update `max_transmissions` times. In a large cluster fewer suffice: about one node in 150
/// then misses an update, and gets it with its next digest. See journal/registry/readiness-by-survey.md.
fn build_gossip_config(is_large: bool) -> foca::Config {
    let (max_transmissions, fanout) = if is_large { (5, 2) } else { (10, 3) };
    let num_members = NonZeroUsize::new(fanout).expect("fanout is not zero");
    foca::Config {
        probe_period: Duration::from_millis(500),
        probe_rtt: Duration::from_millis(200),
        num_indirect_probes: NonZeroUsize::new(3).expect("3 is not zero"),
        max_transmissions: NonZeroU8::new(max_transmissions).expect("max_transmissions is not zero"),
        suspect_to_down_after: SUSPICION_TIMEOUT,
        remove_down_after: Some(DOWN_RECORD_LIFETIME),
        max_packet_size: NonZeroUsize::new(MAX_PAYLOAD_BYTES).expect("MAX_PAYLOAD_BYTES is not zero"),
        notify_down_members: true,
        periodic_announce: None,
        periodic_announce_to_down_members: None,
        periodic_gossip: Some(PeriodicParams { frequency: Duration::from_millis(200), num_members }),
    }
}

impl Membership {
    pub fn new(local: Member, thread_count: u16, random_seed: u64, now_us: u64) -> Self {
        let identity = Identity::new(local, thread_count);
        let mut membership = Self {
            foca: Foca::new(identity, build_gossip_config(false), SmallRng::seed_from_u64(random_seed), PostcardCodec),
            runtime: AccumulatingRuntime::new(),
            timers: BTreeMap::new(),
            timer_count: 0,
            disputed_records: BTreeMap::new(),
            affiliation: Affiliation::default(),
            expected_server_ids: BTreeSet::new(),
            left_boot_ids: BTreeMap::new(),
            round_trip: RoundTripEstimator::default(),
            queueing_delay: QueueingDelay::default(),
            rng: SmallRng::seed_from_u64(!random_seed),
            view: View::default(),
            is_view_stale: true,
            changed_members: BTreeMap::new(),
            usable_since_us: None,
            last_change_us: 0,
            next_challenge_us: 0,
            challenged_ids: Vec::new(),
            started_us: now_us,
            next_absent_sync_us: now_us,
            last_sync_us: None,
            sync_interval_us: MIN_SYNC_INTERVAL_US,
            sent_records_until_us: 0,
            sync_target: None,
            has_left: false,
        };
        membership.refresh_view(now_us);
        membership
    }

    /// Returns the membership as of the last [`Self::advance`].
    pub fn get_view(&self) -> &View {
        &self.view
    }

    pub fn add_round_trip_sample(&mut self, round_trip_us: u64) {
        self.round_trip.add_sample(round_trip_us);
    }

    pub fn get_round_trip_us(&self) -> u64 {
        self.round_trip.get_estimate_us()
    }

    /// Lists the members of an earlier run as down. Digests look for them, and any record of theirs replaces these.
    pub fn restore_members(&mut self, now_us: u64, members: Vec<Member>) {
        let local_id = self.foca.identity().addr();
        let records = members.into_iter().filter(|member| member.id.node_id != local_id).map(|member| {
            let member = Member { id: MemberId { boot_id: BootId::UNKNOWN, ..member.id }, ..member };
            Record::new(Identity::new(member, u16::MAX), 0, State::Down)
        });
        log_error(self.foca.apply_many(records, false, &mut self.runtime));
        self.is_view_stale = true;
        self.refresh_view(now_us);
    }

    pub fn expect_servers(&mut self, server_ids: impl Iterator<Item = ServerId>) {
        self.expected_server_ids.extend(server_ids);
    }

    pub fn get_expected_servers(&self) -> &BTreeSet<ServerId> {
        &self.expected_server_ids
    }

    pub fn set_left_servers<'a>(&mut self, servers: impl Iterator<Item = &'a MemberInfo>) {
        let boot_ids = BTreeMap::from_iter(servers.map(|server| (server.server_id, server.boot_id)));
        self.is_view_stale |= boot_ids != self.left_boot_ids;
        self.left_boot_ids = boot_ids;
    }

    pub fn begin_drain(&mut self, now_us: u64) {
        let local = self.foca.identity().clone();
        if local.phase == Phase::Serving {
            self.supersede_identity(local.with_phase(Phase::Draining));
            self.refresh_view(now_us);
        }
    }

    /// Tells every running node directly. In a scale-in, the few that gossip would choose may be exiting too.
    pub fn leave(&mut self, context: &mut Context, has_handed_over: bool) {
        if has_handed_over {
            self.supersede_identity(self.foca.identity().with_phase(Phase::HandedOver));
        }
        let record = Record::new(self.foca.identity().clone(), 0, State::Down);
        for entry in self.view.get_entries().iter().filter(|entry| entry.state != NodeState::Down) {
            send_records(context, &entry.member, vec![record.clone()]);
        }
        log_error(self.foca.leave_cluster(&mut self.runtime));
        self.flush_runtime(context);
        self.has_left = true;
    }

    /// Notes the sender of any control message. This is how a restarted node without a live seed finds the cluster.
    pub fn observe_sender(&mut self, sender: &Member) {
        let entry = self.view.get_entry(sender.id.node_id);
        if entry.is_none_or(|entry| entry.member.id != sender.id || entry.state == NodeState::Down) {
            self.request_sync(sender);
        }
    }

    /// Makes the next digest go to `destination`, and soon.
    pub fn request_sync(&mut self, destination: impl Into<Destination>) {
        self.sync_target = Some(destination.into());
    }

    pub fn handle_message(&mut self, context: &mut Context, sender: &Member, message: MembershipMessage) {
        if self.has_left || sender.id == context.local.id {
            return;
        }
        match message {
            MembershipMessage::Swim(bytes) => log_error(self.foca.handle_data(&bytes, &mut self.runtime)),
            MembershipMessage::Digest { sender: record, bucket_hashes, timestamp } => {
                context.send_message(sender, Message::Membership(MembershipMessage::DigestReply { timestamp }));
                self.apply_record(context, sender, *record);
                self.send_differences(context, sender, &bucket_hashes);
            }
            MembershipMessage::DigestReply { timestamp } => {
                if timestamp.receiver_boot_id == sender.id.boot_id {
                    let round_trip_us = context.now_us.saturating_sub(timestamp.sent_us);
                    self.round_trip.add_sample(round_trip_us);
                    self.queueing_delay.add_sample(context.now_us, sender.id.node_id.server_id, round_trip_us);
                }
            }
            MembershipMessage::Records(records) => {
                for record in records {
                    self.apply_record(context, sender, record);
                }
            }
        }
        self.flush_runtime(context);
    }

    /// Answers a digest, unless the node has sent too many records. All nodes of a starting cluster ask the same few seeds.
    fn send_differences(&mut self, context: &mut Context, receiver: &Member, bucket_hashes: &[u32; BUCKET_COUNT]) {
        if self.sent_records_until_us > context.now_us + SENT_RECORD_BURST_US {
            return;
        }
        let local_hashes = self.compute_bucket_hashes();
        let is_different = |record: &Record| {
            let bucket = get_bucket(record.id().addr());
            local_hashes[bucket] != bucket_hashes[bucket]
        };
        // A node that knows too few servers to place a room also needs to hear of those that are down.
        let is_needed = |record: &Record| is_different(record) || (self.view.alive_server_count < 3 && is_down(record));
        let records = Vec::from_iter(self.iter_records().filter(is_needed));
        self.sent_records_until_us =
            self.sent_records_until_us.max(context.now_us) + records.len() as u64 * SENT_RECORD_COST_US;
        send_records(context, receiver, records);
    }

    pub fn advance(&mut self, context: &mut Context) {
        if self.has_left {
            return;
        }
        let now_us = context.now_us;
        while let Some(timer) = self.timers.first_entry().filter(|timer| timer.key().0 <= now_us).map(|e| e.remove()) {
            if matches!(timer, Timer::RemoveDown(_)) && self.view.alive_server_count < 3 {
                // New rooms name a server that is down as their third member.
                self.schedule_timer(now_us, DOWN_RECORD_LIFETIME, timer);
                continue;
            }
            self.is_view_stale |= matches!(timer, Timer::RemoveDown(_));
            log_error(self.foca.handle_timer(timer, &mut self.runtime));
        }
        self.disputed_records.retain(|_, (record, deadline_us)| {
            if now_us >= *deadline_us {
                log_error(self.foca.apply_many([record.clone()].into_iter(), false, &mut self.runtime));
            }
            now_us < *deadline_us
        });
        self.flush_runtime(context);
        self.challenge_suspects(context);
        self.refresh_view(now_us);
        self.update_settling(now_us);

        let interval_us = if self.sync_target.is_some() { MIN_SYNC_INTERVAL_US } else { self.sync_interval_us };
        let interval_us = interval_us + 4 * self.queueing_delay.get_estimate_us(now_us);
        if self.last_sync_us.is_none_or(|last_sync_us| now_us >= last_sync_us + interval_us) {
            self.last_sync_us = Some(now_us);
            self.send_digests(context);
            let max_interval_us = match self.view.alive_server_count {
                _ if !self.view.is_settled => MIN_SYNC_INTERVAL_US,
                ..3 => MAX_SYNC_INTERVAL_US / 8,
                _ if !self.has_running_seed() => {
                    (self.view.iter_alive().len() as u64 * SEED_SEARCH_INTERVAL_US).min(MAX_SYNC_INTERVAL_US)
                }
                _ => MAX_SYNC_INTERVAL_US,
            };
            self.sync_interval_us = (self.sync_interval_us * 2).min(max_interval_us);
        }
    }

    fn has_running_seed(&self) -> bool {
        self.view.iter_alive().any(|member| self.affiliation.get_seed_addresses().contains(&member.peer_address))
    }

    /// Tells each node that the local one is about to declare down. SWIM only gossips a suspicion, and one that was
    /// raised during a short isolation would never reach its subject.
    fn challenge_suspects(&mut self, context: &mut Context) {
        if context.now_us < self.next_challenge_us {
            return;
        }
        let queueing_delay_us = self.queueing_delay.get_estimate_us(context.now_us);
        self.next_challenge_us = context.now_us + CHALLENGE_INTERVAL_US + queueing_delay_us;
        let earlier_ids = std::mem::take(&mut self.challenged_ids);
        let suspects = self.timers.values().filter_map(|timer| match timer {
            Timer::ChangeSuspectToDown { member_id, incarnation, .. } => {
                Some(Record::new(member_id.clone(), *incarnation, State::Suspect))
            }
            _ => None,
        });
        let suspects = suspects.filter(|suspect| self.foca.iter_members().any(|known| known == suspect));
        for record in suspects.chain(self.disputed_records.values().map(|(record, _)| record.clone())) {
            let (suspect, message) =
                (*record.id().member, Message::Membership(MembershipMessage::Records(vec![record])));
            let is_overdue = earlier_ids.contains(&suspect.id) && queueing_delay_us == 0;
            context.relay_request(&self.view, &suspect, &message, is_overdue);
            context.send_message(&suspect, message);
            self.challenged_ids.push(suspect.id);
        }
    }

    fn update_settling(&mut self, now_us: u64) {
        if self.view.known_server_count >= 3 && self.view.alive_server_count >= 2 {
            let usable_since_us = *self.usable_since_us.get_or_insert(now_us);
            self.view.is_settled |= now_us >= (self.last_change_us + SETTLE_US).min(usable_since_us + MAX_SETTLE_US);
        }
        let changed_count = self.changed_members.len();
        self.changed_members.retain(|_, seen_us| now_us < *seen_us + HANDOVER_DURATION_US);
        self.is_view_stale |= self.changed_members.len() != changed_count;
    }

    /// Pulls from one running node, and from one seed and one failed node that the view does not list as running.
    fn send_digests(&mut self, context: &mut Context) {
        let remote_entries = || self.view.get_entries().iter().filter(|entry| entry.member.id != context.local.id);
        let get_destination = |entry: &ViewEntry| Destination::from(&*entry.member);
        let running_entries = || remote_entries().filter(|entry| entry.state != NodeState::Down);
        // Thread 0 is always a seed of its own server's threads.
        let (seeds, server_address) = (self.affiliation.get_seed_addresses(), get_server_address(&context.local));
        let seeds = seeds.iter().copied().chain((!seeds.contains(&server_address)).then_some(server_address));
        let remote_seeds = seeds.filter(|seed| *seed != context.local.peer_address);
        let absent_seeds =
            remote_seeds.filter(|seed| running_entries().all(|entry| entry.member.peer_address != *seed));
        let seed_count = if self.view.is_settled { 1 } else { STARTING_SEED_COUNT };
        let mut seed_targets = [None; STARTING_SEED_COUNT];
        absent_seeds.map(|seed| Some(seed.into())).sample_fill(&mut self.rng, &mut seed_targets[..seed_count]);
        let targets = [
            self.sync_target.take().or_else(|| running_entries().choose(&mut self.rng).map(get_destination)),
            remote_entries().filter(|entry| entry.is_missing()).choose(&mut self.rng).map(get_destination),
        ];
        let bucket_hashes = self.compute_bucket_hashes();
        let target_count = if self.poll_absent_sync(context.now_us) { usize::MAX } else { 1 };
        for target in targets.into_iter().chain(seed_targets).take(target_count).flatten() {
            let timestamp = Timestamp { sent_us: context.now_us, receiver_boot_id: target.boot_id };
            let digest =
                MembershipMessage::Digest { sender: Box::new(self.get_local_record()), bucket_hashes, timestamp };
            context.send_message(target, Message::Membership(digest));
        }
    }

    /// Returns whether this round of digests includes nodes that are not listed as running.
    fn poll_absent_sync(&mut self, now_us: u64) -> bool {
        let join_interval_us = if self.view.is_settled { 0 } else { (now_us - self.started_us) / 3 };
        let interval_us = (self.view.iter_alive().len() as u64 * ABSENT_NODE_INTERVAL_US)
            .clamp(join_interval_us.min(MAX_JOIN_INTERVAL_US), MAX_SYNC_INTERVAL_US);
        let is_due = now_us >= self.next_absent_sync_us;
        if is_due {
            // Each further node adds a random delay, so that all together ask about 40 times a second.
            let further_node_count = self.view.iter_alive().len().saturating_sub(LARGE_CLUSTER_NODE_COUNT) as u64;
            let jitter_us = mix_bits(hash_member_id(self.foca.identity().member.id) ^ now_us)
                % (further_node_count * SEED_SEARCH_INTERVAL_US + 1);
            self.next_absent_sync_us = now_us + interval_us + jitter_us;
        }
        is_due
    }

    fn apply_record(&mut self, context: &mut Context, sender: &Member, record: Record) {
        let (local, identity) = (self.foca.identity().clone(), record.id().clone());
        if identity.addr() == local.addr() {
            if identity == local && record.state() == State::Alive {
                return;
            }
            if !local.win_addr_conflict(&identity) {
                if identity.member.peer_address != local.member.peer_address && !is_down(&record) {
                    let other_address = identity.member.peer_address;
                    tracing::warn!(node_id = %local.addr(), %other_address, "another address has used this server id");
                }
                self.supersede_record(&identity);
            }
            return send_records(context, sender, vec![self.get_local_record()]);
        }
        let known = self.foca.iter_membership_state().find(|known| known.id().addr() == identity.addr());
        let is_news = match known {
            Some(known) if *known.id() == identity => {
                if is_down(&record) && !is_down(known) && !self.disputed_records.contains_key(&identity.addr()) {
                    let deadline_us = context.now_us
                        + SUSPICION_TIMEOUT.as_micros() as u64
                        + 4 * self.queueing_delay.get_estimate_us(context.now_us);
                    self.disputed_records.insert(identity.addr(), (record, deadline_us));
                }
                return;
            }
            Some(known) => identity.win_addr_conflict(known.id()),
            None => !is_down(&record) || self.view.known_server_count < 3,
        };
        if is_news {
            self.is_view_stale = true;
            self.sync_interval_us = MIN_SYNC_INTERVAL_US;
            // Only a node's own announcement is spread further: every other record already was.
            let is_announcement = identity.member.id == sender.id;
            log_error(self.foca.apply_many([record].into_iter(), is_announcement, &mut self.runtime));
        }
    }

    /// Raises the local generation above that of `other`, an identity of the local node.
    fn supersede_record(&mut self, other: &Identity) {
        let local = self.foca.identity();
        let skipped_count = if other.member.id == local.member.id { 0 } else { DRAIN_GENERATION_COUNT };
        self.supersede_identity(local.with_generation(other.generation.saturating_add(skipped_count)));
    }

    /// Adopts `identity` in the generation after its own.
    fn supersede_identity(&mut self, identity: Identity) {
        if let Some(renewed) = identity.renew() {
            log_error(self.foca.change_identity(renewed, &mut self.runtime));
            // A new identity starts disconnected; an empty update restarts probing.
            log_error(self.foca.apply_many(std::iter::empty(), false, &mut self.runtime));
            self.is_view_stale = true;
        }
    }

    fn get_local_record(&self) -> Record {
        Record::alive(self.foca.identity().clone())
    }

    fn iter_records(&self) -> impl Iterator<Item = Record> {
        let local_node_id = self.foca.identity().addr();
        let remote_records =
            self.foca.iter_membership_state().filter(move |record| record.id().addr() != local_node_id);
        remote_records.cloned().chain([self.get_local_record()])
    }

    fn compute_bucket_hashes(&self) -> [u32; BUCKET_COUNT] {
        let mut bucket_hashes = [0; BUCKET_COUNT];
        for identity in self.foca.iter_members().map(Record::id).chain([self.foca.identity()]) {
            let hash = mix_bits(hash_member_id(identity.member.id) ^ u64::from(identity.generation));
            bucket_hashes[get_bucket(identity.addr())] ^= hash as u32;
        }
        bucket_hashes
    }

    fn refresh_view(&mut self, now_us: u64) {
        if !std::mem::take(&mut self.is_view_stale) {
            return;
        }
        let mut changed_members = std::mem::take(&mut self.changed_members);
        let entries = self.iter_records().map(|record| {
            let Identity { member, phase, thread_count, .. } = record.id().clone();
            let MemberId { node_id, boot_id } = member.id;
            let state = match (is_down(&record), phase) {
                (true, _) | (_, Phase::HandedOver) => NodeState::Down,
                (false, Phase::Draining) => NodeState::Draining,
                (false, Phase::Serving) => NodeState::Alive,
            };
            if self.view.get_entry(node_id).is_none_or(|old| old.member != member || old.state != state) {
                changed_members.insert(member.id, now_us);
            }
            let is_left_run = |left_id: &BootId| {
                [BootId::UNKNOWN, left_id.derive_thread_boot(node_id.thread_index)].contains(&boot_id)
            };
            let has_handed_over = phase == Phase::HandedOver
                || state == NodeState::Down && self.left_boot_ids.get(&node_id.server_id).is_some_and(is_left_run);
            let has_failed = state == NodeState::Down && !has_handed_over && phase == Phase::Serving;
            let has_changed = changed_members.contains_key(&member.id);
            ViewEntry { member, state, thread_count, has_failed, has_handed_over, has_changed }
        });
        let mut view = View::new(entries.collect());
        view.is_settled = self.view.is_settled;
        if view.fingerprint != self.view.fingerprint {
            self.last_change_us = now_us;
            log_error(self.foca.set_config(build_gossip_config(view.is_large())));
        }
        (self.view, self.changed_members) = (view, changed_members);
    }

    fn schedule_timer(&mut self, now_us: u64, delay: Duration, timer: Timer<Identity>) {
        self.timer_count += 1;
        self.timers.insert((now_us + delay.as_micros() as u64, self.timer_count), timer);
    }

    fn flush_runtime(&mut self, context: &mut Context) {
        // Its queues would otherwise keep the capacity for a whole member list.
        let mut runtime = std::mem::take(&mut self.runtime);
        while let Some((target, bytes)) = runtime.to_send() {
            context.send_message(&*target.member, Message::Membership(MembershipMessage::Swim(bytes.into())));
        }
        while let Some((delay, timer)) = runtime.to_schedule() {
            // A false suspicion costs more messages, which would lengthen the queues further.
            let round_trip_count = match timer {
                Timer::ProbeRandomMember(_) | Timer::ChangeSuspectToDown { .. } => 4,
                _ => 1,
            };
            let extension_us = round_trip_count * self.queueing_delay.get_estimate_us(context.now_us);
            self.schedule_timer(context.now_us, delay + Duration::from_micros(extension_us), timer);
        }
        while let Some(notification) = runtime.to_notify() {
            if let foca::OwnedNotification::MemberDown(identity) = notification {
                tracing::info!(node_id = %identity.addr(), has_drained = identity.phase != Phase::Serving, "a node is down");
            }
            self.is_view_stale = true;
        }
    }
}

fn send_records(context: &mut Context, receiver: &Member, records: Vec<Record>) {
    let mut records = records.into_iter().peekable();
    while records.peek().is_some() {
        let mut page_bytes = 0;
        let mut is_within_page = |record: &Record| {
            page_bytes += postcard::to_slice(record, &mut [0; 256]).expect("a record is under 256 bytes").len();
            page_bytes <= MAX_PAYLOAD_BYTES
        };
        let page = std::iter::from_fn(|| records.next_if(&mut is_within_page)).collect();
        context.send_message(receiver, Message::Membership(MembershipMessage::Records(page)));
    }
}

/// Errors of `foca` report malformed input or late timers, and leave it usable.
fn log_error(result: Result<(), foca::Error>) {
    if let Err(error) = result {
        tracing::debug!(%error, "gossip input was rejected");
    }
}
