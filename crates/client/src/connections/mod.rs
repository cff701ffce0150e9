//! The links to a room's replicas, and the choice of which of them get each message.
//!
//! Messages go to the *primary*: the leader, a follower that relays for a client which cannot reach the leader, or a
//! follower that serves a spectator. When the primary falls silent they are also *hedged* to the other replicas, so
//! that a successor has the inputs when it takes over. Hedging draws on a budget, because an overloaded leader is
//! silent too, and all of its clients would double the load. A long silence reduces all traffic to probes.

mod discovery;
mod hedging;
mod receive;

use std::net::SocketAddr;

use framelog_protocol::{DatagramQueue, Hello, Receipt, SessionId, Token, Upstream};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use self::discovery::Discovery;
use self::hedging::{FrameMonitor, HedgeBudget, SilenceDetector, StandbyCopies, StreamMonitor};
pub(crate) use self::receive::Received;
use crate::Observer;
use crate::link::Link;
use crate::route::Route;

const MAX_LINK_COUNT: usize = 8;
/// A primary that reports no new upstream datagram for this much longer than the silence timeout is not reached.
const ECHO_TIMEOUT_EXTRA_US: u64 = 65_000;
/// At any tick rate the primary answers a round every 50 ms, so a player with an unconfirmed input hedges after two.
const MAX_PLAYER_SILENCE_US: u64 = 110_000;
/// After this much silence the hedges go to every replica, not only to the successor.
const HEDGE_TO_ALL_US: u64 = 90_000;
const LEADER_PROBE_INTERVAL_US: u64 = 200_000;
/// After this much silence the session is interrupted, and sends only probes.
const INTERRUPTION_TIMEOUT_US: u64 = 750_000;
/// After this much silence a leader that was overloaded counts as failed.
const OVERLOAD_TIMEOUT_US: u64 = 3_000_000;
const PROBE_INTERVAL_US: u64 = 100_000;
/// After this much silence the token's addresses are tried again, since one of them may know where the room is.
const BOOTSTRAP_TIMEOUT_US: u64 = 2_000_000;
/// A link races its server's addresses once an answer is this late, or the primary's stream has stopped for this long.
/// A needless change of path costs a round trip.
const RACE_DELAY_US: u64 = 150_000;
/// A reported pause counts once answers have arrived for this long, so that every server has had its chance to answer.
const MIN_ANSWER_SERIES_US: u64 = 3_000_000;
const ASSUMED_RTT_US: u64 = 300_000;

/// The parameters of one round of sending.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Round {
    pub now_us: u64,
    pub rtt_us: Option<u64>,
    /// The primary is expected to send something at least this often.
    pub silence_timeout_us: u64,
    /// A leader that defers frames may be silent for this much longer.
    pub deferral_us: u64,
    /// A leader that has had such silences may be silent for this much longer still, while the successor gets copies.
    pub grace_us: u64,
    /// An overloaded leader may be silent for this much longer. Its followers then get fewer messages, and no padding.
    pub overload_margin_us: u64,
    /// The receipt for the acknowledged prefix, or for a longer one that an earlier session has received.
    pub receipt: Option<Receipt>,
    /// The acknowledged frames.
    pub frame_count: u32,
    /// The local input of frame `frame_count` is the same as the latest confirmed one.
    pub has_unchanged_input: bool,
    /// The first frame that has no local input yet.
    pub next_input_frame: u32,
    /// The server has reported entries that this client lacks.
    pub has_backlog: bool,
    /// The uplink has the bandwidth for a copy to the successor.
    pub can_afford_copy: bool,
    pub has_narrow_uplink: bool,
    pub has_narrow_downlink: bool,
    pub has_downlink_queue: bool,
    /// The round is not part of the regular cadence; only replicas that wait for a reply get it.
    pub is_reply_only: bool,
}

#[derive(Debug)]
pub(crate) struct Connections {
    /// In the order of the latest replica list: the leader, then its successors.
    links: Vec<Link>,
    leader: Option<SocketAddr>,
    has_known_leader: bool,
    /// The follower that is the primary instead of the leader.
    serving_follower: Option<SocketAddr>,
    /// The leader that is the primary of a spectator which reaches no follower.
    serving_leader: Option<SocketAddr>,
    epoch: u64,
    term: u32,
    is_spectator: bool,
    /// When the primary last sent something, and when it last showed that it receives this client's datagrams.
    primary_contact_time_us: u64,
    primary_reached_us: u64,
    /// The reports of a live leader that followers have sent since the primary was last reached.
    follower_reports: Option<receive::FollowerReports>,
    leader_answer_count: u8,
    /// The leader's answers may be queued behind a backlog on a thin downlink.
    expects_backlog: bool,
    hedge_budget: HedgeBudget,
    silence_detector: SilenceDetector,
    frame_monitor: FrameMonitor,
    stream_monitor: StreamMonitor,
    standby_copies: StandbyCopies,
    /// Probes go to all replicas at once, so that even a brief return reaches one that has a majority.
    next_probe_us: u64,
    mismatched_version: Option<u8>,
    /// The number of calls of `send`, which is the sequence of the hellos in the latest one.
    round_count: u32,
    /// The times of the first and the latest call of `send`.
    round_times_us: Option<(u64, u64)>,
    /// The two latest intervals between rounds.
    round_intervals_us: [u64; 2],
    /// The first and the latest time of the current series of answers, until a leader is known.
    answer_times_us: Option<(u64, u64)>,
    /// A timing report since the latest round has shown that the local clock was stopped.
    was_clock_stopped: bool,
    session_id: SessionId,
    pub allows_racing: bool,
    discovery: Box<Discovery>,
    token: Box<Token>,
    rng: Box<StdRng>,
}

impl Connections {
    pub fn new(token: Token, random_seed: [u8; 32], now_us: u64) -> Self {
        let mut rng = Box::new(StdRng::from_seed(random_seed));
        Self {
            links: token.addresses.iter().map(|address| Link::new(Route::new(*address, None))).collect(),
            leader: None,
            has_known_leader: false,
            serving_follower: None,
            serving_leader: None,
            epoch: 0,
            term: 0,
            is_spectator: token.grant.get_seats().is_empty(),
            primary_contact_time_us: now_us,
            primary_reached_us: now_us,
            follower_reports: None,
            leader_answer_count: 0,
            expects_backlog: false,
            hedge_budget: HedgeBudget::default(),
            silence_detector: SilenceDetector::default(),
            frame_monitor: FrameMonitor::default(),
            stream_monitor: StreamMonitor::default(),
            standby_copies: StandbyCopies::default(),
            next_probe_us: 0,
            mismatched_version: None,
            round_count: 0,
            round_times_us: None,
            round_intervals_us: [0; 2],
            answer_times_us: None,
            was_clock_stopped: false,
            session_id: SessionId(rng.random()),
            allows_racing: true,
            discovery: Box::default(),
            token: Box::new(token),
            rng,
        }
    }

    pub fn prefetch_links(&self) {
        framelog_protocol::prefetch(self.links.as_slice());
        framelog_protocol::prefetch(&self.discovery.silent_since_us);
    }

    pub fn prefetch_primary_channel(&self) {
        self.links.first().into_iter().for_each(Link::prefetch_channel);
    }

    pub fn get_token(&self) -> &Token {
        &self.token
    }

    pub fn get_session_id(&self) -> SessionId {
        self.session_id
    }

    pub fn get_leader(&self) -> Option<SocketAddr> {
        self.leader
    }

    pub fn is_relayed(&self) -> bool {
        self.serving_follower.is_some() && !self.is_spectator
    }

    pub fn is_interrupted(&self, now_us: u64) -> bool {
        now_us >= self.primary_contact_time_us + INTERRUPTION_TIMEOUT_US
    }

    pub fn is_reply_due(&self) -> bool {
        self.links.iter().any(|link| link.is_reply_due && link.is_open())
    }

    /// Returns the wire version of a server that rejected the handshake, if no handshake has succeeded.
    pub fn get_mismatched_version(&self) -> Option<u8> {
        self.mismatched_version.filter(|_| !self.links.iter().any(Link::is_open))
    }

    /// Returns the shortest time for which a server reports the room as unavailable, or 0 once any has named a leader.
    /// A longer time may be that of a former replica that is cut off from the others.
    pub fn get_reported_unavailable_s(&self) -> u32 {
        let is_online =
            self.answer_times_us.is_some_and(|(first_us, latest_us)| latest_us >= first_us + MIN_ANSWER_SERIES_US);
        let reports =
            self.links.iter().filter(|_| is_online && !self.has_known_leader).filter_map(|link| link.unavailable_s);
        reports.min().unwrap_or(0)
    }

    pub fn get_primary(&self) -> Option<SocketAddr> {
        self.serving_follower.or(self.leader.filter(|_| !self.is_spectator || self.leader == self.serving_leader))
    }

    /// Returns the first frame that the successor lacks, if `round` is due to be copied to it.
    pub fn find_standby_frame(&self, round: &Round, message: &Upstream<'_>) -> Option<u32> {
        self.standby_copies.find_due_frame(round, message, &self.token.settings)
    }

    /// Makes the next other replica that answers the primary.
    pub fn leave_slow_primary(&mut self) {
        self.stream_monitor.handle_growing_backlog();
    }

    /// Makes the next round go to every replica.
    pub fn broadcast_next_round(&mut self) {
        self.links.iter_mut().for_each(|link| link.is_reply_due = true);
    }

    pub fn send_transfer(&mut self, now_us: u64, address: SocketAddr, transfer: &[u8], datagrams: &mut DatagramQueue) {
        if let Some(index) = self.find_link(address) {
            self.links[index].send_transfer(now_us, transfer, datagrams);
        }
    }

    fn find_link(&self, address: SocketAddr) -> Option<usize> {
        self.links.iter().position(|link| link.address == address)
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
        self.round_count = self.round_count.saturating_add(1);
        self.discovery.silent_since_us.get_or_insert(now_us);
        let is_first_round = self.round_times_us.is_none();
        let (first_round_us, previous_round_us) = self.round_times_us.unwrap_or((now_us, now_us));
        self.round_times_us = Some((first_round_us, now_us));
        if now_us > previous_round_us && !round.is_reply_only {
            self.round_intervals_us = [now_us - previous_round_us, self.round_intervals_us[0]];
        }
        let session_age_ms = u32::try_from(now_us.saturating_sub(first_round_us) / 1000).unwrap_or(u32::MAX);
        // An app that was suspended has just read old datagrams, which make its links look alive.
        let has_resumed =
            std::mem::take(&mut self.was_clock_stopped) || now_us >= previous_round_us + INTERRUPTION_TIMEOUT_US;
        let silence_us = now_us.saturating_sub(self.primary_contact_time_us);
        let unreached_us = now_us.saturating_sub(self.primary_reached_us);
        if unreached_us >= BOOTSTRAP_TIMEOUT_US {
            self.restore_token_links();
        }
        let primary = self.get_primary();
        let max_timeout_us = if message.inputs.is_some() { MAX_PLAYER_SILENCE_US } else { u64::MAX };
        let (copy_timeout_us, hedge_timeout_us) = self.silence_detector.update_timeouts_us(
            round,
            self.primary_contact_time_us,
            round.silence_timeout_us.min(max_timeout_us),
        );
        let measured_timeout_us = if message.inputs.is_some() { hedge_timeout_us } else { copy_timeout_us };
        if self.is_spectator {
            self.frame_monitor.handle_round(now_us, round.frame_count, self.token.settings.get_frame_time_us(1));
        }
        let lacks_entries = (round.has_backlog || message.gaps.is_some()) && !message.awaits_snapshot;
        self.stream_monitor.handle_round(
            now_us,
            message.acknowledged_length,
            lacks_entries && !self.is_interrupted(now_us),
        );
        let is_primary_silent = primary.is_none()
            || self.stream_monitor.is_stalled(now_us)
            || (self.frame_monitor.is_overdue() && !round.has_backlog)
            || silence_us >= if round.has_backlog { round.silence_timeout_us } else { measured_timeout_us }
            || unreached_us >= round.silence_timeout_us + ECHO_TIMEOUT_EXTRA_US;
        // Probes of all replicas cost more than a match at its normal rate, and would keep an overloaded link full.
        let is_overloaded = round.overload_margin_us > 0 && silence_us < OVERLOAD_TIMEOUT_US;
        let is_interrupted = self.is_interrupted(now_us) && !is_overloaded;
        let idle_interval_us = PROBE_INTERVAL_US + if is_overloaded { 2 * round.overload_margin_us } else { 0 };
        let is_probe_due = is_interrupted && !round.is_reply_only && now_us >= self.next_probe_us;
        if is_probe_due {
            self.next_probe_us = now_us + PROBE_INTERVAL_US;
        }
        self.expects_backlog = is_interrupted || round.has_backlog || round.has_downlink_queue;
        let mut hedge_count = if primary.is_none() || self.frame_monitor.is_overdue() || unreached_us >= HEDGE_TO_ALL_US
        {
            MAX_LINK_COUNT
        } else {
            1
        };
        let is_regular_round = !(is_primary_silent || round.is_reply_only || round.has_backlog || self.is_relayed());
        if is_regular_round
            && let Some(successor) = self.links.iter_mut().find(|link| Some(link.address) != primary)
            && self.standby_copies.take_due_copy(round, message, &self.token.settings, || {
                silence_us >= copy_timeout_us && self.hedge_budget.take_copy(now_us)
            })
        {
            let copy = Upstream {
                // An ordinary keepalive would end the subscription that the copies maintain.
                wants_entries: successor.is_keepalive_due(now_us + PROBE_INTERVAL_US),
                replica_list_version: successor.replica_list_version,
                path_response: successor.path_challenge,
                checksums: None,
                ..*message
            };
            let padded_bytes =
                copy.path_response.map_or(0, |_| successor.take_padded_size(now_us, &copy, &self.token.settings));
            successor.send(now_us, &copy, padded_bytes, datagrams, observer);
        }

        let build_hello = |nonce| {
            let mut hello = Hello::new(&self.token, self.session_id, nonce);
            hello.has_transport_handshake = !self.allows_racing;
            hello
        };
        for (rank, link) in self.links.iter_mut().enumerate() {
            let create_hello = || build_hello(self.rng.random());
            let is_primary = Some(link.address) == primary;
            if self.allows_racing {
                link.start_race_if_due(now_us, round.rtt_us.unwrap_or(ASSUMED_RTT_US) + RACE_DELAY_US);
                // A stream that stops shows a lost path a round trip sooner. A new primary has had no stream yet.
                let was_streaming = is_primary && link.last_received_us == self.primary_contact_time_us;
                if was_streaming && is_primary_silent && silence_us >= RACE_DELAY_US {
                    link.route.start_race();
                }
            }
            link.send_hello_if_due(now_us, (self.round_count, session_age_ms), create_hello, datagrams, observer);
            // A return may be over before a restarted replica can say that it does not know the channel, or before a
            // race finds the address family that works.
            let is_contact_due = has_resumed
                || (is_first_round && self.allows_racing && link.route.has_several_candidates())
                || (is_probe_due && link.is_open() && now_us >= link.last_received_us + INTERRUPTION_TIMEOUT_US);
            if (is_contact_due && !self.is_spectator) || link.confirmation.is_some() {
                let mut hello = link.confirmation.take().map_or_else(|| build_hello([0; _]), |hello| *hello);
                (hello.sequence, hello.is_contact_only) = (self.round_count, true);
                hello.session_age_ms = session_age_ms;
                match self.allows_racing && is_contact_due {
                    true => link.route.send_to_all(datagrams, |buffer| hello.seal(buffer)),
                    false => link.route.send(datagrams, |buffer| hello.seal(buffer)),
                }
            }
            if !link.is_open() {
                continue;
            }
            let is_hedge = !is_primary && is_primary_silent;
            let idle_us = now_us.saturating_sub(link.last_sent_us);
            let is_due = if link.is_reply_due || round.is_reply_only {
                link.is_reply_due
            } else if is_interrupted {
                is_probe_due
            } else if primary.is_none()
                && rank == 0
                && message.inputs.is_some()
                && now_us < link.last_received_us + PROBE_INTERVAL_US
            {
                // A leader that has lost its majority may lead again at any moment, and would then miss the inputs that
                // wait for the hedge budget. It gets no more messages than it did as the primary.
                true
            } else if is_hedge {
                let is_hedged = hedge_count > 0 && !is_overloaded && self.hedge_budget.take_message(now_us);
                hedge_count -= usize::from(is_hedged);
                is_hedged || (unreached_us >= HEDGE_TO_ALL_US && idle_us >= idle_interval_us)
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
            let mut message = Upstream {
                wants_entries: is_full && message.wants_entries,
                // A spectator that reaches no follower asks the leader to serve it.
                wants_relay: if self.is_spectator {
                    is_interrupted || (is_primary && self.serving_follower.is_none())
                } else {
                    is_primary && self.serving_follower.is_some()
                },
                // The answers to its hedges may be all that a spectator gets.
                has_narrow_downlink: is_hedge && round.has_narrow_downlink && !self.is_spectator,
                replica_list_version: link.replica_list_version,
                path_response: link.path_challenge,
                checksums: message.checksums.filter(|_| is_primary || message.is_leaving),
                inputs: message.inputs.filter(|_| is_full),
                ..*message
            };
            // Any other replica may lack the confirmed input.
            if is_primary && is_regular_round {
                message.omits_link_state = true;
                if round.has_unchanged_input && message.inputs.is_some_and(|runs| runs.first_frame == round.frame_count)
                {
                    message.omit_first_input(self.token.grant.get_seats().len() * self.token.settings.input_bytes);
                }
            }
            let is_padded = is_interrupted
                || (!is_full && (self.is_spectator || link.is_unconfirmed()))
                || (is_primary_silent
                    && !is_overloaded
                    && ((is_primary && !round.has_narrow_uplink) || unreached_us >= HEDGE_TO_ALL_US))
                || link.path_challenge.is_some();
            // The replica may have lost entries without knowing it. The receipt mostly replaces padding.
            if let Some(receipt) = round.receipt.filter(|_| is_padded) {
                message.set_unrequested_receipt(receipt);
            }
            let padded_bytes =
                if is_padded { link.take_padded_size(now_us, &message, &self.token.settings) } else { 0 };
            link.send(now_us, &message, padded_bytes, datagrams, observer);
            observer.on_acknowledgement_sent(link.address, round.frame_count);
        }
    }
}
