//! What a received datagram says about the links: who leads, and who should serve this client.

use std::net::SocketAddr;

use framelog_protocol::{Downstream, HelloReply, PacketKind, ReplicaRole, StreamBuffer, decode_version_mismatch};

use super::hedging::HedgeBudget;
use super::{Connections, INTERRUPTION_TIMEOUT_US, LEADER_PROBE_INTERVAL_US, PROBE_INTERVAL_US};
use crate::Observer;
use crate::link::Link;

/// A follower relays once it has reported a live leader for this long, while that leader did not answer.
const RELAY_DELAY_US: u64 = 70_000;
const BACKLOG_RELAY_DELAY_US: u64 = 350_000;
/// Fewer reports, or reports around a longer gap, are better explained by loss on the client's own link.
const MIN_REPORT_COUNT: u8 = 4;
const MAX_REPORT_GAP_US: u64 = 250_000;
/// After a longer gap between answers, the client may have been offline.
const MAX_ANSWER_GAP_US: u64 = 1_000_000;
/// A relayed client returns to the leader after this many answers from it without a timeout between them.
const RELAY_EXIT_ANSWER_COUNT: u8 = 4;
/// If a replica has held a datagram for this much longer than it is old by the local clock, that clock was stopped.
const MAX_EXCESS_HOLD_US: u64 = 100_000;

#[derive(Clone, Copy, Debug)]
pub(super) struct FollowerReports {
    first_us: u64,
    latest_us: u64,
    count: u8,
}

/// An authentic datagram's content.
#[derive(Debug, Default)]
pub(crate) struct Received<'a> {
    pub message: Downstream<'a>,
    /// When the datagram that `message.timing` describes was sent, if the report is from the primary.
    pub sent_us: Option<u64>,
    /// The number of the sender's datagrams that are missing directly before this one, unless a newer one has arrived.
    pub lost_count: Option<u32>,
}

fn has_entries(message: &Downstream<'_>) -> bool {
    message.entries.as_ref().is_some_and(|span| !span.stream.is_empty())
}

impl Connections {
    /// Authenticates a datagram and updates the links. Returns what concerns the session, whose entries may be in `stream`.
    pub fn receive<'a>(
        &mut self,
        now_us: u64,
        source: SocketAddr,
        datagram: &'a mut [u8],
        stream: &'a mut StreamBuffer,
        observer: &mut impl Observer,
    ) -> Option<Received<'a>> {
        let index = self.find_source_link(source)?;
        let (route_source, source) = (source, self.links[index].address);
        match PacketKind::from_datagram(datagram)? {
            PacketKind::Downstream => {
                let previous_received_us = self.links[index].last_received_us;
                let (message, lost_count) = self.links[index].receive(now_us, datagram)?;
                self.links[index].handle_answer(route_source);
                observer.on_datagram_received(source);
                self.record_answer_time(now_us);
                let sent_sequence = self.links[index].get_sent_sequence()?;
                let mut message = Downstream::decode_any_form(message, sent_sequence, stream).ok()?;
                if !message.transfer.is_empty() {
                    return Some(Received { message, ..Received::default() });
                }
                if now_us >= previous_received_us + 2 * LEADER_PROBE_INTERVAL_US + self.get_round_delay_us()
                    && Some(source) == self.leader
                {
                    self.leader_answer_count = 0;
                }
                if lost_count.is_none() && message.path_challenge.is_some() {
                    // The stream on a faster path has overtaken this probe.
                    self.links[index].handle_challenge(message.path_challenge);
                }
                let sent_us = lost_count.and_then(|_| self.handle_status(now_us, index, &message));
                if message.epoch < self.epoch {
                    message = Downstream::default();
                }
                Some(Received { message, sent_us, lost_count })
            }
            PacketKind::HelloReply => {
                let hello = *self.links[index].hello.as_deref()?;
                let (reply, channel) = hello.open_reply(datagram).ok()?;
                self.links[index].handle_answer(route_source);
                observer.on_datagram_received(source);
                self.discovery.has_authentic_answer = true;
                (self.links[index].silent_since_us, self.discovery.silent_since_us) = (None, None);
                self.record_answer_time(now_us);
                if let Some(channel) = channel {
                    let confirmation = hello.build_confirmation(datagram, channel.get_connection_id()).ok()?;
                    self.links[index].open_channel(channel);
                    self.links[index].confirmation = Some(Box::new(confirmation));
                }
                match reply {
                    HelloReply::Welcome(_) => {}
                    HelloReply::Redirect(addresses) => {
                        self.links[index].unavailable_s = addresses.is_empty().then_some(0);
                        self.add_links(&addresses);
                    }
                    HelloReply::NotFound { unavailable_s } => self.links[index].unavailable_s = Some(unavailable_s),
                    HelloReply::Refused(refusal) => {
                        let message = Downstream { refusal: Some(refusal), ..Downstream::default() };
                        return Some(Received { message, ..Received::default() });
                    }
                }
                None
            }
            PacketKind::VersionMismatch => {
                self.mismatched_version = decode_version_mismatch(datagram).ok();
                None
            }
            PacketKind::UnknownSecret => {
                let link = &mut self.links[index];
                link.is_secret_unknown |= link.hello.as_ref()?.matches_unknown_secret_notice(datagram);
                None
            }
            PacketKind::UnknownConnection => {
                self.links[index].handle_unknown_notice(datagram);
                None
            }
            PacketKind::Hello | PacketKind::Upstream | PacketKind::Ping | PacketKind::Pong => None,
        }
    }

    /// Returns the sequence by which the primary's reports name the latest datagram to it.
    pub fn get_primary_sequence(&self) -> Option<u16> {
        self.links[self.find_link(self.get_primary()?)?].get_sent_sequence()
    }

    /// Returns what a slow game loop adds to the gap between answers, if one is lost. One long interval is a suspension.
    fn get_round_delay_us(&self) -> u64 {
        2 * self.round_intervals_us[0].min(self.round_intervals_us[1]).saturating_sub(PROBE_INTERVAL_US)
    }

    fn record_answer_time(&mut self, now_us: u64) {
        if !self.has_known_leader {
            let max_gap_us = MAX_ANSWER_GAP_US + self.get_round_delay_us();
            self.answer_times_us.take_if(|(_, latest_us)| now_us > *latest_us + max_gap_us);
            self.answer_times_us.get_or_insert((now_us, now_us)).1 = now_us;
        }
    }

    /// Handles the newest message of a link. Returns the send time for a timing report of the primary.
    fn handle_status(&mut self, now_us: u64, index: usize, message: &Downstream<'_>) -> Option<u64> {
        let (primary, link) = (self.get_primary(), &mut self.links[index]);
        let source = link.address;
        let has_new_challenge = link.handle_challenge(message.path_challenge);
        link.unavailable_s = Some(message.unavailable_s);
        let is_reached = link.update_echo(message.timing);
        // The primary streams for a while to a client that it does not receive.
        link.silent_since_us.take_if(|_| is_reached || Some(source) != primary);
        self.discovery.silent_since_us.take_if(|_| is_reached);
        let sent_us = message.timing.and_then(|timing| link.get_send_time_us(now_us, timing.echoed_sequence));
        self.was_clock_stopped |= sent_us
            .zip(message.timing)
            .is_some_and(|(sent_us, timing)| timing.hold_time_us > now_us - sent_us + MAX_EXCESS_HOLD_US);
        if let Some(replicas) = &message.replicas {
            let has_changed =
                ![0, replicas.version].contains(&std::mem::replace(&mut link.replica_list_version, replicas.version));
            self.add_links(&replicas.addresses);
            // The list may have shown that the link is an alias of another.
            self.find_link(source)?;
            if has_changed && Some(source) == self.get_primary() {
                // A replica may have restarted at its old address. Its channel must be replaced before a failover needs it.
                self.broadcast_next_round();
            }
        }
        if has_new_challenge && Some(source) == self.get_primary() {
            // The client's address has changed, and the other replicas need the new one before a failover.
            self.broadcast_next_round();
        }
        if message.epoch > self.epoch {
            (self.epoch, self.term, self.leader) = (message.epoch, 0, None);
        }
        if message.epoch < self.epoch {
            return None;
        }
        self.update_leader(source, message);
        self.update_serving_follower(now_us, source, message, is_reached);
        if Some(source) != self.get_primary() || message.role == ReplicaRole::Leaderless {
            return None;
        }
        self.primary_contact_time_us = now_us;
        if has_entries(message) {
            self.frame_monitor.handle_primary_entries();
        }
        if is_reached {
            self.primary_reached_us = now_us;
            self.follower_reports = None;
        }
        let is_authoritative =
            message.term >= self.term && (message.role == ReplicaRole::Leader || self.serving_follower.is_some());
        if let Some(replicas) = message.replicas.as_ref().filter(|_| is_authoritative) {
            let get_rank =
                |link: &Link| replicas.addresses.iter().position(|address| address.get_primary() == link.address);
            self.links.retain(|link| link.address == source || get_rank(link).is_some());
            self.links.sort_by_key(get_rank);
            self.discovery.replica_addresses = replicas.addresses.clone();
        }
        sent_us
    }

    fn update_leader(&mut self, source: SocketAddr, message: &Downstream<'_>) {
        if message.term < self.term {
            return;
        }
        if message.role != ReplicaRole::Leader && self.leader == Some(source) {
            self.leader = None;
        }
        let leader = match message.role {
            ReplicaRole::Leader => source,
            ReplicaRole::Follower if message.term > self.term || self.leader.is_none() => {
                match message.replicas.as_ref().and_then(|replicas| replicas.addresses.first()) {
                    Some(leader) => leader.get_primary(),
                    None => return self.request_replica_list(source),
                }
            }
            ReplicaRole::Follower | ReplicaRole::Leaderless => return,
        };
        (self.term, self.has_known_leader) = (message.term, true);
        if self.leader.replace(leader) != Some(leader) {
            if message.replicas.is_none() {
                self.request_replica_list(leader);
            }
            if let Some(index) = self.find_link(leader) {
                self.links[index].is_reply_due = true;
            }
            self.follower_reports = None;
            self.leader_answer_count = 0;
            self.hedge_budget = HedgeBudget::default();
            if !self.is_spectator && source == leader {
                self.serving_follower = None;
            }
        }
    }

    fn request_replica_list(&mut self, address: SocketAddr) {
        if let Some(index) = self.find_link(address) {
            self.links[index].replica_list_version = 0;
        }
    }

    fn update_serving_follower(&mut self, now_us: u64, source: SocketAddr, message: &Downstream<'_>, is_reached: bool) {
        let is_primary = Some(source) == self.get_primary();
        if is_primary && message.is_throttled {
            self.stream_monitor.handle_throttling();
        }
        let is_replacement = !is_primary
            && is_reached
            && message.role != ReplicaRole::Leaderless
            && self.stream_monitor.is_stalled(now_us);
        if is_replacement {
            self.stream_monitor.start_bypass(now_us);
        }
        match message.role {
            ReplicaRole::Leaderless if is_primary => self.serving_follower = None,
            ReplicaRole::Leader if self.serving_follower.is_some() => {
                self.leader_answer_count = self.leader_answer_count.saturating_add(is_reached.into());
                let has_leader_returned = !self.is_spectator
                    && self.leader_answer_count >= RELAY_EXIT_ANSWER_COUNT
                    && !self.stream_monitor.is_bypassing(now_us);
                if is_primary || is_replacement || has_leader_returned || self.is_interrupted(now_us) {
                    self.serving_follower = None;
                }
            }
            ReplicaRole::Leader if self.is_spectator && is_reached && self.is_interrupted(now_us) => {
                self.serving_leader = Some(source);
            }
            // The leader advertises this follower's address by mistake, so these answers hide that it is unreachable.
            ReplicaRole::Follower if is_primary && self.leader == Some(source) && message.term == self.term => {
                self.serving_follower = Some(source)
            }
            ReplicaRole::Follower if !is_primary && is_reached => {
                let delay_us = if self.expects_backlog { BACKLOG_RELAY_DELAY_US } else { RELAY_DELAY_US };
                let max_gap_us = MAX_REPORT_GAP_US + self.get_round_delay_us();
                self.follower_reports.take_if(|reports| now_us > reports.latest_us + max_gap_us);
                let reports = self.follower_reports.get_or_insert(FollowerReports {
                    first_us: now_us,
                    latest_us: now_us,
                    count: 0,
                });
                (reports.latest_us, reports.count) = (now_us, reports.count.saturating_add(1));
                let is_primary_lost = now_us >= reports.first_us + delay_us
                    && reports.count >= MIN_REPORT_COUNT
                    && (!self.is_spectator || now_us >= self.primary_contact_time_us + INTERRUPTION_TIMEOUT_US / 2);
                let has_overdue_frames = self.frame_monitor.is_overdue() && has_entries(message);
                if is_primary_lost
                    || is_replacement
                    || has_overdue_frames
                    || (self.is_spectator && self.serving_follower.is_none())
                {
                    (self.serving_follower, self.serving_leader) = (Some(source), None);
                    self.leader_answer_count = 0;
                    self.request_replica_list(source);
                }
            }
            _ => {}
        }
    }
}
