//! The links to a room's replicas, and the choice of which of them get each message.
//!
//! Messages go to the *primary*: the leader, a follower that relays for a client which cannot reach the leader, or a
//! follower that serves a spectator. When the primary falls silent they are also *hedged* to the other replicas, so
//! that a successor has the inputs when it takes over. Hedging draws on a budget, because an overloaded leader is
//! silent too, and all of its clients would double the load. A long silence reduces all traffic to probes.

use std::net::SocketAddr;

use framelog_protocol::{
    DatagramQueue, Downstream, Hello, HelloReply, PacketKind, ReplicaRole, SessionId, Token, Upstream, Witness,
    decode_version_mismatch,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::Observer;
use crate::link::Link;

const MAX_LINK_COUNT: usize = 8;
/// A primary that reports no new upstream datagram for this much longer than the silence timeout is not reached.
const ECHO_TIMEOUT_EXTRA_US: u64 = 65_000;
/// After this much silence the hedges go to every replica, not only to the successor.
const HEDGE_TO_ALL_US: u64 = 90_000;
/// The hedging budget refills by one message per this interval, up to `MAX_HEDGE_BURST_COUNT`.
const HEDGE_REFILL_US: u64 = 100_000;
const MAX_HEDGE_BURST_COUNT: u64 = 20;
/// A follower relays once it has reported a live leader for this long, while that leader did not answer.
const RELAY_DELAY_US: u64 = 70_000;
/// A relayed client returns to the leader after this many answers from it without a timeout between them.
const RELAY_EXIT_ANSWER_COUNT: u8 = 4;
const LEADER_PROBE_INTERVAL_US: u64 = 200_000;
/// After this much silence the session is interrupted, and sends only probes.
const INTERRUPTION_TIMEOUT_US: u64 = 750_000;
const PROBE_INTERVAL_US: u64 = 100_000;
/// After this much silence the token's addresses are tried again, since one of them may know where the room is.
const BOOTSTRAP_TIMEOUT_US: u64 = 2_000_000;

/// An authentic datagram's content.
#[derive(Debug)]
pub(crate) struct Received<'a> {
    pub message: Downstream<'a>,
    /// When the datagram that `message.timing` describes was sent, if the report is from the primary.
    pub sent_us: Option<u64>,
}

/// The parameters of one round of sending.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Round {
    pub now_us: u64,
    /// The primary is expected to send something at least this often.
    pub silence_timeout_us: u64,
    /// The chain hash at `Upstream::acknowledged_length`.
    pub log_hash: u64,
    /// The acknowledged frames, for the observer.
    pub frame_count: u32,
    /// The round is not part of the regular cadence; only replicas that wait for a reply get it.
    pub is_reply_only: bool,
}

#[derive(Debug)]
pub(crate) struct Connections {
    /// In the order of the latest replica list: the leader, then its successors.
    links: Vec<Link>,
    leader: Option<SocketAddr>,
    /// The follower that is the primary instead of the leader.
    serving_follower: Option<SocketAddr>,
    epoch: u64,
    term: u32,
    is_spectator: bool,
    /// When the primary last sent something, and when it last showed that it receives this client's datagrams.
    primary_heard_us: u64,
    primary_reached_us: u64,
    /// When a follower first reported a live leader since the primary was last reached.
    follower_only_since_us: Option<u64>,
    leader_answer_count: u8,
    /// When the hedging budget is full again.
    hedge_budget_full_us: u64,
    mismatched_version: Option<u8>,
    session_id: SessionId,
    token: Box<Token>,
    rng: Box<StdRng>,
}

impl Connections {
    pub fn new(token: Token, random_seed: [u8; 32], now_us: u64) -> Self {
        let mut rng = Box::new(StdRng::from_seed(random_seed));
        Self {
            links: token.addresses.iter().copied().map(Link::new).collect(),
            leader: None,
            serving_follower: None,
            epoch: 0,
            term: 0,
            is_spectator: token.grant.get_seats().is_empty(),
            primary_heard_us: now_us,
            primary_reached_us: now_us,
            follower_only_since_us: None,
            leader_answer_count: 0,
            hedge_budget_full_us: 0,
            mismatched_version: None,
            session_id: SessionId(rng.random()),
            token: Box::new(token),
            rng,
        }
    }

    pub fn get_token(&self) -> &Token {
        &self.token
    }

    pub fn get_leader(&self) -> Option<SocketAddr> {
        self.leader
    }

    pub fn is_relayed(&self) -> bool {
        self.serving_follower.is_some() && !self.is_spectator
    }

    pub fn is_interrupted(&self, now_us: u64) -> bool {
        now_us >= self.primary_heard_us + INTERRUPTION_TIMEOUT_US
    }

    pub fn is_reply_due(&self) -> bool {
        self.links.iter().any(|link| link.is_reply_due && link.is_open())
    }

    /// Returns the wire version of a server that rejected the handshake, if no handshake has succeeded.
    pub fn get_mismatched_version(&self) -> Option<u8> {
        self.mismatched_version.filter(|_| !self.links.iter().any(Link::is_open))
    }

    fn get_primary(&self) -> Option<SocketAddr> {
        self.serving_follower.or(self.leader.filter(|_| !self.is_spectator))
    }

    /// Makes the next round go to every replica.
    pub fn broadcast_next_round(&mut self) {
        self.links.iter_mut().for_each(|link| link.is_reply_due = true);
    }

    fn find_link(&self, address: SocketAddr) -> Option<usize> {
        self.links.iter().position(|link| link.address == address)
    }

    /// Adds links for the new `addresses`. At the limit they replace the links that were heard longest ago.
    fn add_links(&mut self, addresses: &[SocketAddr]) {
        for &address in addresses {
            if self.find_link(address).is_some() {
                continue;
            }
            if self.links.len() == MAX_LINK_COUNT {
                let unlisted = self.links.iter().filter(|link| !addresses.contains(&link.address));
                let oldest = unlisted.min_by_key(|link| link.last_received_us).map(|link| link.address);
                self.links.retain(|link| Some(link.address) != oldest);
            }
            self.links.push(Link::new(address));
        }
    }

    /// Sends `message` to the primary and to the replicas that are due a hedge, a reply or a keepalive.
    pub fn send(
        &mut self,
        round: &Round,
        message: &Upstream<'_>,
        datagrams: &mut DatagramQueue,
        observer: &mut impl Observer,
    ) {
        let now_us = round.now_us;
        let silence_us = now_us.saturating_sub(self.primary_heard_us);
        let unreached_us = now_us.saturating_sub(self.primary_reached_us);
        if unreached_us >= BOOTSTRAP_TIMEOUT_US && self.links.len() + self.token.addresses.len() <= MAX_LINK_COUNT {
            self.add_links(&self.token.addresses.clone());
        }
        let primary = self.get_primary();
        let is_primary_silent = primary.is_none()
            || silence_us >= round.silence_timeout_us
            || unreached_us >= round.silence_timeout_us + ECHO_TIMEOUT_EXTRA_US;
        let is_interrupted = self.is_interrupted(now_us);
        let mut hedge_count = if primary.is_none() || unreached_us >= HEDGE_TO_ALL_US { MAX_LINK_COUNT } else { 1 };

        for link in &mut self.links {
            let create_hello = || Hello::new(&self.token, self.session_id, self.rng.random());
            link.send_hello_if_due(now_us, create_hello, datagrams, observer);
            if !link.is_open() {
                continue;
            }
            let is_primary = Some(link.address) == primary;
            let is_hedge = !is_primary && is_primary_silent;
            let idle_us = now_us.saturating_sub(link.last_sent_us);
            let is_due = if link.is_reply_due || round.is_reply_only {
                link.is_reply_due
            } else if is_interrupted {
                idle_us >= PROBE_INTERVAL_US
            } else if is_hedge {
                let has_budget = self.hedge_budget_full_us < now_us + MAX_HEDGE_BURST_COUNT * HEDGE_REFILL_US;
                let is_hedged = hedge_count > 0 && has_budget;
                if is_hedged {
                    hedge_count -= 1;
                    self.hedge_budget_full_us = self.hedge_budget_full_us.max(now_us) + HEDGE_REFILL_US;
                }
                is_hedged || (unreached_us >= HEDGE_TO_ALL_US && idle_us >= PROBE_INTERVAL_US)
            } else {
                let is_bypassed_leader = !self.is_spectator && Some(link.address) == self.leader;
                is_primary
                    || (is_bypassed_leader && idle_us >= LEADER_PROBE_INTERVAL_US)
                    || link.is_keepalive_due(now_us)
            };
            if !is_due {
                continue;
            }
            let is_full = is_primary || is_hedge;
            let message = Upstream {
                wants_entries: is_full && message.wants_entries,
                wants_relay: is_primary && !self.is_spectator && self.serving_follower.is_some(),
                epoch: self.epoch,
                replica_list_version: link.replica_list_version,
                path_response: link.path_challenge,
                witness: link.witness_request.map(|nonce| Witness { nonce, hash: round.log_hash }),
                checksums: message.checksums.filter(|_| is_primary),
                inputs: message.inputs.filter(|_| is_full),
                ..*message
            };
            let is_padded =
                is_interrupted || !is_full || (is_primary && is_primary_silent) || link.path_challenge.is_some();
            link.send(now_us, &message, is_padded, datagrams, observer);
            observer.on_acknowledgement_sent(link.address, round.frame_count);
        }
    }

    /// Authenticates a datagram and updates the links. Returns what concerns the session.
    pub fn receive<'a>(
        &mut self,
        now_us: u64,
        source: SocketAddr,
        datagram: &'a mut [u8],
        observer: &mut impl Observer,
    ) -> Option<Received<'a>> {
        let index = self.find_link(source)?;
        match PacketKind::from_datagram(datagram)? {
            PacketKind::Downstream => {
                let previous_received_us = self.links[index].last_received_us;
                let (message, is_newest) = self.links[index].receive(now_us, datagram)?;
                observer.on_datagram_received(source);
                let mut message = Downstream::decode(message).ok()?;
                if now_us >= previous_received_us + 2 * LEADER_PROBE_INTERVAL_US && Some(source) == self.leader {
                    self.leader_answer_count = 0;
                }
                let sent_us = if is_newest { self.handle_status(now_us, index, &message) } else { None };
                if message.epoch < self.epoch {
                    message = Downstream::default();
                }
                Some(Received { message, sent_us })
            }
            PacketKind::HelloReply => {
                let (reply, channel) = self.links[index].hello.as_ref()?.open_reply(datagram).ok()?;
                observer.on_datagram_received(source);
                if let Some(channel) = channel {
                    self.links[index].open_channel(channel);
                }
                match reply {
                    HelloReply::Welcome(_) => {}
                    HelloReply::Redirect(addresses) => self.add_links(&addresses),
                    HelloReply::Refused(refusal) => {
                        let message = Downstream { refusal: Some(refusal), ..Downstream::default() };
                        return Some(Received { message, sent_us: None });
                    }
                }
                None
            }
            PacketKind::VersionMismatch => {
                self.mismatched_version = decode_version_mismatch(datagram).ok();
                None
            }
            PacketKind::UnknownConnection => {
                self.links[index].handle_unknown_notice(datagram);
                None
            }
            PacketKind::Hello | PacketKind::Upstream => None,
        }
    }

    /// Handles the newest message of a link. Returns the send time for a timing report of the primary.
    fn handle_status(&mut self, now_us: u64, index: usize, message: &Downstream<'_>) -> Option<u64> {
        let link = &mut self.links[index];
        let source = link.address;
        let has_new_challenge = message.path_challenge.is_some() && message.path_challenge != link.path_challenge;
        link.is_reply_due |= has_new_challenge;
        link.is_reply_due |= message.witness_request.is_some() && message.witness_request != link.witness_request;
        link.path_challenge = message.path_challenge;
        link.witness_request = message.witness_request;
        let is_reached = message.timing.is_none_or(|timing| link.update_echo(timing.echoed_sequence));
        let sent_us = message.timing.and_then(|timing| link.get_send_time_us(now_us, timing.echoed_sequence));
        if let Some(replicas) = &message.replicas {
            let has_changed =
                ![0, replicas.version].contains(&std::mem::replace(&mut link.replica_list_version, replicas.version));
            self.add_links(&replicas.addresses);
            if has_changed && Some(source) == self.get_primary() {
                // A replica may have restarted at its old address. Its channel must be replaced before a failover needs it.
                self.broadcast_next_round();
            }
        }
        if has_new_challenge && Some(source) == self.get_primary() {
            // The client's address has changed, and the other replicas need the new one before a failover.
            self.broadcast_next_round();
        }
        let seen_epoch = message.epoch.max(message.witness_request.unwrap_or(0));
        if seen_epoch > self.epoch {
            (self.epoch, self.term, self.leader) = (seen_epoch, 0, None);
        }
        if message.epoch < self.epoch {
            return None;
        }
        self.update_leader(now_us, source, message);
        self.update_serving_follower(now_us, source, message.role, is_reached);
        if Some(source) != self.get_primary() || message.role == ReplicaRole::Leaderless {
            return None;
        }
        self.primary_heard_us = now_us;
        if is_reached {
            self.primary_reached_us = now_us;
            self.follower_only_since_us = None;
        }
        let is_authoritative =
            message.term >= self.term && (message.role == ReplicaRole::Leader || self.serving_follower.is_some());
        if let Some(replicas) = message.replicas.as_ref().filter(|_| is_authoritative) {
            let get_rank = |link: &Link| replicas.addresses.iter().position(|address| *address == link.address);
            self.links.retain(|link| link.address == source || get_rank(link).is_some());
            self.links.sort_by_key(get_rank);
        }
        sent_us
    }

    fn update_leader(&mut self, now_us: u64, source: SocketAddr, message: &Downstream<'_>) {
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
                    Some(leader) => *leader,
                    None => return self.request_replica_list(source),
                }
            }
            ReplicaRole::Follower | ReplicaRole::Leaderless => return,
        };
        self.term = message.term;
        if self.leader.replace(leader) != Some(leader) {
            if message.replicas.is_none() {
                self.request_replica_list(leader);
            }
            if let Some(index) = self.find_link(leader) {
                self.links[index].is_reply_due = true;
            }
            self.follower_only_since_us = None;
            self.leader_answer_count = 0;
            self.hedge_budget_full_us = now_us;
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

    fn update_serving_follower(&mut self, now_us: u64, source: SocketAddr, role: ReplicaRole, is_reached: bool) {
        let is_primary = Some(source) == self.get_primary();
        match role {
            ReplicaRole::Leaderless if is_primary => self.serving_follower = None,
            ReplicaRole::Leader if self.serving_follower.is_some() => {
                self.leader_answer_count = self.leader_answer_count.saturating_add(is_reached.into());
                let has_leader_returned = !self.is_spectator && self.leader_answer_count >= RELAY_EXIT_ANSWER_COUNT;
                if is_primary || has_leader_returned || self.is_interrupted(now_us) {
                    self.serving_follower = None;
                }
            }
            ReplicaRole::Follower if !is_primary && is_reached => {
                let is_primary_lost = now_us >= *self.follower_only_since_us.get_or_insert(now_us) + RELAY_DELAY_US
                    && (!self.is_spectator || now_us >= self.primary_heard_us + INTERRUPTION_TIMEOUT_US / 2);
                if is_primary_lost || (self.is_spectator && self.serving_follower.is_none()) {
                    self.serving_follower = Some(source);
                    self.leader_answer_count = 0;
                    self.request_replica_list(source);
                }
            }
            _ => {}
        }
    }
}
