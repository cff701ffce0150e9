//! One client's connection to this replica: what it last said, and the datagrams that answer it.

use std::net::SocketAddr;
use std::num::NonZeroU32;

use framelog_protocol::{
    Cadence, Channel, Downstream, EntrySpan, Grant, HandshakeNonce, Hello, HelloReply, History, LinkSample, LinkState,
    OpenError, RECEIPT_OVERHEAD_BYTES, ReplicaRole, RoomSettings, SILENCE_GRACE_US, SessionId, SlotKind, Timing,
    Transfer, Upstream, WelcomeCookie, count_predictable_frames,
};
use framelog_replication::{Log, Replica};

use super::congestion::QueueState;
use super::link_meter::LinkMeter;
use super::path::{ACTIVITY_TIMEOUT_US, Arrival, ArrivalOrder, Paths};
use super::send_window::{SendWindow, SpanKind};
use crate::message::Sender;
use crate::sequencer::{Schedule, get_presence_timeout_us};
use crate::{Host, TrafficClass, TrafficContent};

/// A message that arrives this long after the last datagram to its client is answered, even with nothing new. It
/// exceeds a 60 Hz tick, so live frames suppress answers, and it keeps a waiting leader from looking dead. A leader adds
/// the time for which it may defer frames, and the grace of a client that tolerates silence.
const ANSWER_INTERVAL_US: u64 = 21_000;
/// Deferred frames wait this much longer than the next frame takes on schedule, for the jitter of its commit.
/// Half of the client's grace is added, which covers most waits for a late input.
const DEFERRAL_MARGIN_US: u64 = 4000;
/// Spectators get frames in batches, which saves two datagrams in three.
const SPECTATOR_INTERVAL_US: u64 = 45_000;
/// A silent player still gets live frames, this rarely and for this long. A link that holds packets during a spike
/// then releases recent frames, and the player need not wait another round trip for them.
const SILENT_INTERVAL_US: u64 = 45_000;
const SILENT_STREAM_DURATION_US: u64 = 1_500_000;
/// The pause between the datagrams of a backlog.
const CATCH_UP_INTERVAL_US: u64 = 500;
/// A snapshot has the same average rate, after a burst that covers the largest one.
const TRANSFER_BURST_COUNT: u64 = 600;
/// A player who falls behind can send this many of its unused live datagrams at once.
const MAX_LIVE_BURST_COUNT: u32 = 4;
/// The pause after the thread's budget has refused a datagram.
const BUDGET_RETRY_US: u64 = 4000;
/// The bytes of a typical datagram that are not entries. An unvalidated path's credit must cover them too.
const DOWNSTREAM_OVERHEAD_BYTES: usize = 44;
/// A lost upstream datagram is reported in this many messages, in case some of them are lost too.
const LOSS_REPORT_COUNT: u8 = 3;
/// A connected client causes a timing report more often, even if two of its probes are lost.
const MAX_TIMING_GAP_US: u64 = 400_000;
/// A client that lacks more entries is catching up, and a second stream would only congest its link.
const MAX_HEDGE_LAG_COUNT: u32 = 48;

/// What a connection may be sent now.
pub(super) struct Offer<'a> {
    /// The fields that depend on the room and on the client's access to it. [`Connection::send`] sets all others.
    pub status: Downstream<'a>,
    /// The entries that this client may see; zero unless this replica streams to it.
    pub visible_length: u32,
    pub schedule: Option<Schedule>,
    pub replica: &'a Replica,
    /// The length and the tag of the latest receipt, which roommates usually share.
    pub cached_receipt: Option<(u32, u32)>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct OpenedDatagram {
    byte_count: usize,
    sequence: u32,
    /// The highest sequence number before this datagram.
    previous_sequence: u32,
}

/// What only the handshake, a spectator's delay and a snapshot's transfer read.
#[derive(Debug)]
struct ColdState {
    client_nonce: HandshakeNonce,
    server_nonce: HandshakeNonce,
    cookie_serial: u64,
    /// Whether the client has confirmed the welcome.
    is_confirmed: bool,
    /// When the budget for transfers is full again.
    transfer_budget_full_us: u64,
    /// The entries below this length have each paid for one datagram of a backlog or a repair.
    spent_length: u32,
    was_denied_budget: bool,
    link_meter: LinkMeter,
}

#[derive(Debug)]
#[repr(align(64))]
pub(super) struct Connection {
    grant: Grant,
    session_id: SessionId,
    /// The number of claims of the seats that this replica knew of at the hello.
    claim_count: u8,
    /// Whether an upstream message has proved that the hello was not a replay.
    is_established: bool,
    wants_relay: bool,
    awaits_snapshot: bool,
    needs_answer: bool,
    /// The stream began without a request, at an estimate of the client's length.
    is_unsolicited: bool,
    link_state: LinkState,
    /// A message that is sent from this time on has a timing report.
    next_timing_us: u64,
    /// When the newest message, or else the hello, arrived.
    last_received_us: u64,
    /// The client counts as silent from this time. It is zero if the client wants no entries.
    silent_from_us: u64,
    last_sent_us: u64,
    /// A message that arrives from this time on is answered.
    next_answer_us: u64,
    /// No frame is deferred past this time. It counts from the latest live span, so a frame that waited goes at once.
    deferral_end_us: u64,
    /// The length that includes the deferred frames.
    deferred_length: u32,
    cadence: Cadence,
    /// Whether the budget or the history file has held entries back since the latest message.
    is_throttled: bool,
    /// The number of further messages that report which upstream datagrams were lost.
    loss_report_count: u8,
    checksum_acknowledgement: Option<NonZeroU32>,
    window: SendWindow,
    paths: Paths,
    channel: Channel,
    cold: Box<ColdState>,
}

const _: () = assert!(size_of::<Connection>() <= 320, "each datagram loads the whole connection");

impl Connection {
    pub fn new(
        now_us: u64,
        source: SocketAddr,
        hello: &Hello,
        cookie: WelcomeCookie,
        server_nonce: HandshakeNonce,
    ) -> Self {
        Self {
            grant: hello.grant,
            session_id: hello.session_id,
            claim_count: cookie.claim_count,
            is_established: false,
            wants_relay: false,
            awaits_snapshot: false,
            needs_answer: false,
            is_unsolicited: false,
            link_state: LinkState::default(),
            next_timing_us: 0,
            last_received_us: now_us,
            silent_from_us: 0,
            is_throttled: false,
            loss_report_count: 0,
            last_sent_us: 0,
            next_answer_us: 0,
            deferral_end_us: 0,
            deferred_length: 0,
            cadence: Cadence::default(),
            checksum_acknowledgement: None,
            window: SendWindow::new(),
            paths: Paths::new(source),
            channel: hello.create_server_channel(&server_nonce, cookie.connection_id),
            cold: Box::new(ColdState {
                client_nonce: hello.client_nonce,
                server_nonce,
                cookie_serial: cookie.serial,
                is_confirmed: false,
                transfer_budget_full_us: 0,
                spent_length: 0,
                was_denied_budget: false,
                link_meter: LinkMeter::default(),
            }),
        }
    }

    #[inline]
    pub fn get_grant(&self) -> Grant {
        self.grant
    }

    #[inline]
    pub fn get_sender(&self) -> Sender {
        Sender {
            seats: self.grant.get_seats(),
            generation: self.grant.get_generation(),
            session_id: self.session_id,
            claim_count: self.claim_count,
        }
    }

    pub fn get_server_nonce(&self) -> HandshakeNonce {
        self.cold.server_nonce
    }

    pub fn get_cookie_serial(&self) -> u64 {
        self.cold.cookie_serial
    }

    pub fn mark_confirmed(&mut self) {
        self.cold.is_confirmed = true;
    }

    /// Makes the client prove that it receives at its address, to which no welcome may have gone.
    pub fn start_path_validation(&mut self, host: &mut impl Host) {
        self.paths.start_validation(host.get_random() as u32);
    }

    /// Returns whether the hello may have been a replay: the client has neither confirmed the welcome nor used the channel.
    pub fn is_pending(&self) -> bool {
        self.channel.is_unused() && !self.is_established && !self.cold.is_confirmed
    }

    pub fn get_address(&self) -> SocketAddr {
        self.paths.get_main_address()
    }

    pub fn get_last_received_us(&self) -> u64 {
        self.last_received_us
    }

    pub fn find_round_trip_us(&self) -> Option<u64> {
        self.window.find_round_trip_us()
    }

    pub fn take_link_sample(&mut self) -> Option<LinkSample> {
        let round_trip_us = self.window.find_latest_round_trip_us();
        self.cold.link_meter.take_sample(self.channel.get_highest_received_sequence(), round_trip_us)
    }

    pub fn get_queue_state(&self) -> QueueState {
        self.window.get_queue_state(self.cadence, self.channel.get_loss_mask() != 0)
    }

    /// Returns whether the client's path has a standing queue, or loses so much that it lacks some of `due_length` entries.
    pub fn is_delayed(&self, due_length: u32) -> bool {
        self.get_queue_state() != QueueState::Empty || self.window.is_delayed_by_loss(due_length)
    }

    /// Returns when the client last asked for entries, unless it has since counted as silent.
    #[inline]
    pub fn get_request_us(&self, now_us: u64) -> Option<u64> {
        (!self.is_unsolicited && !self.is_silent(now_us)).then_some(self.last_received_us)
    }

    /// Returns whether the client has just been sent a timing report, so that the local clock has not jumped since.
    #[inline]
    pub fn has_recent_timing(&self, now_us: u64) -> bool {
        self.next_timing_us > 0 && now_us < self.next_timing_us + MAX_TIMING_GAP_US
    }

    pub fn is_established(&self) -> bool {
        self.is_established
    }

    /// Returns whether `hello` is a copy or a repetition of the one that opened this connection.
    pub fn is_opened_by(&self, hello: &Hello) -> bool {
        (self.session_id, self.grant) == (hello.session_id, hello.grant) && self.cold.client_nonce == hello.client_nonce
    }

    #[inline]
    pub fn wants_relay(&self) -> bool {
        self.wants_relay
    }

    #[inline]
    pub fn is_awaiting_snapshot(&self) -> bool {
        self.awaits_snapshot
    }

    /// Returns whether the client may be sent `datagram_count` answers about snapshots, and counts them if so.
    pub fn take_transfer_budget(&mut self, now_us: u64, datagram_count: u32) -> bool {
        let full_us = self.cold.transfer_budget_full_us.max(now_us) + u64::from(datagram_count) * CATCH_UP_INTERVAL_US;
        let is_available = full_us <= now_us + TRANSFER_BURST_COUNT * CATCH_UP_INTERVAL_US;
        if is_available {
            self.cold.transfer_budget_full_us = full_us;
        }
        is_available
    }

    #[cold]
    pub fn send_transfer(&mut self, message: Transfer, host: &mut impl Host) {
        self.seal(&Downstream { transfer: &message.to_bytes(), ..Downstream::default() }, host);
    }

    /// Makes the client send a message before its next keepalive, by a path challenge.
    #[cold]
    pub fn request_reply(&mut self, host: &mut impl Host) {
        let (role, path_challenge) = (ReplicaRole::Leaderless, Some(host.get_random() as u32));
        self.seal(&Downstream { role, path_challenge, ..Downstream::default() }, host);
    }

    /// Makes the client hear from this replica, even with nothing new.
    pub fn request_answer(&mut self) {
        self.needs_answer |= self.is_established;
    }

    /// Streams the entries from `start_index` on until `end_us`, although the client has not asked for them.
    pub fn start_stream(&mut self, now_us: u64, end_us: u64, start_index: u32) {
        (self.silent_from_us, self.is_unsolicited) = (end_us, true);
        self.window.restart();
        let upstream = Upstream { acknowledged_length: start_index, ..Upstream::default() };
        self.window.handle_acknowledgement(now_us, &upstream, Cadence::default());
    }

    #[inline]
    pub fn is_spectator(&self) -> bool {
        matches!(self.grant, Grant::Spectator { .. })
    }

    /// Returns whether no recent request for entries has arrived.
    #[inline]
    pub fn is_silent(&self, now_us: u64) -> bool {
        now_us >= self.silent_from_us
    }

    #[inline]
    pub fn wants_entries(&self, now_us: u64) -> bool {
        let extra_us = if self.is_spectator() || self.is_unsolicited || self.silent_from_us == 0 {
            0
        } else {
            SILENT_STREAM_DURATION_US
        };
        now_us < self.silent_from_us + extra_us
    }

    /// Returns whether an answer is due to a client that asks for entries, and has been sent most of `visible_length`.
    #[inline]
    pub fn is_hedging(&self, now_us: u64, visible_length: u32) -> bool {
        let min_length = visible_length.saturating_sub(MAX_HEDGE_LAG_COUNT).max(1);
        self.needs_answer && now_us < self.silent_from_us && self.window.can_carry_second_stream(min_length)
    }

    /// Returns whether [`Self::send`] would have anything to say.
    #[inline]
    pub fn has_work(&self, visible_length: u32) -> bool {
        self.needs_answer || self.window.has_due_entries(visible_length) || self.paths.has_due_probe()
    }

    /// Lets the unsent entries of the committed `history` wait for the next frame if they may, and returns until when.
    #[inline]
    pub fn defer_frames(&mut self, now_us: u64, log: &Log, history: &History) -> Option<u64> {
        let (start, seats) = (self.window.get_steady_sent_length()?, self.grant.get_seats());
        let count = history.get_length().checked_sub(start)?;
        let is_deferred = !self.needs_answer
            && now_us < self.deferral_end_us
            && count <= self.cadence.get_deferrable_frame_count()
            && history.get_frame_count() < history.get_settings().frame_limit
            // A client predicts its own input also after a missed one.
            && seats.iter().all(|seat| history.get_slot_kinds().get(seat) == SlotKind::Input)
            && count_predictable_frames(log.get_span(start, start + count, usize::MAX).1, seats, count) == count;
        self.deferred_length = if is_deferred { history.get_length() } else { 0 };
        is_deferred.then_some(self.deferral_end_us)
    }

    /// Like [`Self::has_work`], without the deferred frames, for which a timer runs.
    #[inline]
    pub fn needs_delivery(&self, visible_length: u32) -> bool {
        let sent_length = self.window.get_steady_sent_length().filter(|_| visible_length == self.deferred_length);
        self.has_work(sent_length.unwrap_or(visible_length))
    }

    /// Answers the connection's hello, or a copy of it, at `source`.
    pub fn send_welcome(&mut self, source: SocketAddr, hello: &Hello, host: &mut impl Host) {
        self.paths.handle_welcome(source, || host.get_random() as u32);
        let reply = HelloReply::Welcome(self.channel.get_connection_id());
        host.get_client_datagrams()
            .push_with(source, |buffer| hello.seal_reply(&self.cold.server_nonce, &reply, buffer));
    }

    /// Opens `datagram` in place, and returns its message for [`Self::receive`].
    #[inline]
    pub fn open<'a>(&mut self, datagram: &'a mut [u8]) -> Result<(OpenedDatagram, &'a [u8]), OpenError> {
        let (byte_count, previous_sequence) = (datagram.len(), self.channel.get_highest_received_sequence());
        let (sequence, message) = self.channel.open(datagram)?;
        Ok((OpenedDatagram { byte_count, sequence, previous_sequence }, message))
    }

    /// Takes in the message of the datagram that was opened last, and completes its link state.
    #[inline(always)]
    pub fn receive(
        &mut self,
        now_us: u64,
        source: SocketAddr,
        OpenedDatagram { byte_count, sequence, previous_sequence }: OpenedDatagram,
        upstream: &mut Upstream,
        settings: Option<&RoomSettings>,
        host: &mut impl Host,
    ) {
        upstream.restore_link_state(self.link_state);
        if sequence != previous_sequence.wrapping_add(1) {
            self.cold.link_meter.handle_irregular_arrival(sequence, previous_sequence);
            if sequence > previous_sequence {
                self.loss_report_count = LOSS_REPORT_COUNT;
            }
        }
        let is_newest = sequence == self.channel.get_highest_received_sequence();
        let order = if is_newest { ArrivalOrder::Newest } else { ArrivalOrder::Reordered };
        let is_new_path = !self.paths.is_only_address(source)
            && self.update_paths(now_us, (source, byte_count), (sequence, order), &{ *upstream }, host);
        // A reordered message may hold inputs that no later one repeats, but the rest of it is stale.
        if is_newest {
            self.handle_upstream(now_us, is_new_path, upstream, settings);
        } else if is_new_path {
            self.restart_stream(now_us, &{ *upstream });
        }
    }

    /// Takes in a copy of a datagram that [`Self::open`] has opened. It shows only that the path from `source` is active,
    /// and counts as a replay unless that path is validated.
    #[cold]
    pub fn receive_duplicate(
        &mut self,
        now_us: u64,
        source: SocketAddr,
        datagram: &mut [u8],
        host: &mut impl Host,
    ) -> Result<(), OpenError> {
        if self.paths.is_only_address(source) || now_us > self.last_received_us + ACTIVITY_TIMEOUT_US {
            return Err(OpenError::Replayed);
        }
        let byte_count = datagram.len();
        let (sequence, message) = self.channel.open_duplicate(datagram)?;
        let mut upstream = Upstream::decode(message)?;
        upstream.restore_link_state(self.link_state);
        if self.update_paths(now_us, (source, byte_count), (sequence, ArrivalOrder::Duplicate), &upstream, host) {
            self.restart_stream(now_us, &upstream);
        }
        self.paths.is_validated(source).then_some(()).ok_or(OpenError::Replayed)
    }

    /// Returns whether the stream now goes to an address that has not had all of it.
    #[inline(never)]
    fn update_paths(
        &mut self,
        now_us: u64,
        (source, byte_count): (SocketAddr, usize),
        (sequence, order): (u32, ArrivalOrder),
        upstream: &Upstream,
        host: &mut impl Host,
    ) -> bool {
        let (path_response, is_interrupted) = (upstream.path_response, upstream.get_receipt().is_some());
        let arrival = Arrival { now_us, source, byte_count, sequence, order, path_response, is_interrupted };
        !upstream.is_transfer && self.paths.handle_arrival(&arrival, || host.get_random() as u32)
    }

    #[cold]
    fn restart_stream(&mut self, now_us: u64, upstream: &Upstream) {
        self.window.restart();
        self.window.handle_acknowledgement(now_us, upstream, self.cadence);
        self.needs_answer = true;
    }

    /// Takes in the newest message.
    #[inline(always)]
    fn handle_upstream(
        &mut self,
        now_us: u64,
        is_new_path: bool,
        upstream: &Upstream,
        settings: Option<&RoomSettings>,
    ) {
        if upstream.is_transfer {
            // A timing report describes the newest datagram, whatever it holds.
            self.last_received_us = now_us;
            return;
        }
        if is_new_path || self.is_unsolicited {
            self.window.restart();
            self.is_unsolicited = false;
        } else if self.is_silent(now_us) {
            self.window.end_silence(upstream.acknowledged_length);
        }
        if let Some(settings) = settings
            && (upstream.wait_tolerance_2ms != self.link_state.wait_tolerance_2ms
                || self.cadence.get_frames_per_datagram() != settings.frames_per_datagram)
        {
            self.cadence = Cadence::new(settings, upstream.wait_tolerance_2ms);
        }
        self.window.handle_acknowledgement(now_us, upstream, self.cadence);
        let is_answer_due = !upstream.is_standby_copy() && now_us >= self.next_answer_us;
        self.needs_answer |= is_new_path || !self.is_established || is_answer_due;
        self.is_established = true;
        self.last_received_us = now_us;
        self.wants_relay = upstream.wants_relay;
        self.awaits_snapshot = upstream.awaits_snapshot;
        self.link_state = upstream.get_link_state();
        let streamed_settings = settings.filter(|_| upstream.wants_entries || upstream.is_standby_copy());
        self.silent_from_us = streamed_settings.map_or(0, |settings| now_us + get_presence_timeout_us(settings));
        if let Some((frame, _)) = upstream.checksums.and_then(|batch| batch.iter().last()) {
            self.checksum_acknowledgement = NonZeroU32::new(frame.saturating_add(1));
        }
    }

    /// Returns whether the node's datagram budget has held back entries since the previous call.
    pub fn take_budget_denial(&mut self) -> bool {
        std::mem::take(&mut self.cold.was_denied_budget)
    }

    /// Returns whether a datagram with entries that the player lacks goes without the thread's budget. One for each new
    /// entry, or group of frames, does, which admission has counted, so that no admitted player falls further behind.
    fn take_live_datagram(&mut self, role: ReplicaRole, visible_length: u32) -> bool {
        let is_served = !self.is_spectator() && (role == ReplicaRole::Leader || self.wants_relay);
        let is_available = is_served && self.cold.spent_length < visible_length;
        if is_available {
            self.cold.spent_length = self.cold.spent_length.max(visible_length.saturating_sub(MAX_LIVE_BURST_COUNT))
                + self.cadence.get_frames_per_datagram();
        }
        is_available
    }

    /// Sends at most one datagram, and returns when to try again if entries remain that time alone holds back.
    #[inline]
    pub fn send(&mut self, now_us: u64, offer: &mut Offer, host: &mut impl Host) -> Option<u64> {
        let Offer { ref mut status, replica, visible_length, schedule, ref mut cached_receipt } = *offer;
        if self.paths.has_due_probe() {
            self.send_probe(now_us, status, host);
        }
        let log = replica.get_log();
        let overhead_bytes = DOWNSTREAM_OVERHEAD_BYTES + if self.is_spectator() { 0 } else { RECEIPT_OVERHEAD_BYTES };
        let credit_bytes = self.paths.get_credit_bytes().saturating_sub(overhead_bytes);
        let select_entries = |status: &Downstream| {
            self.window.select(now_us, log, visible_length, status.get_stream_capacity().min(credit_bytes))
        };
        let mut selection = select_entries(status);
        // The largest entries do not fit beside the replica list, which then follows in a datagram of its own.
        let mut deferred_replicas = None;
        if selection.is_none() && status.replicas.is_some() {
            deferred_replicas = status.replicas.take();
            selection = select_entries(status);
        }
        if self.is_silent(now_us) {
            selection.take_if(|span| span.kind != SpanKind::Live || now_us < self.last_sent_us + SILENT_INTERVAL_US);
        }
        let is_catch_up = selection.is_some_and(|span| span.kind != SpanKind::Live);
        let (class, interval_us) = match (self.is_spectator(), is_catch_up) {
            (true, true) => (Some(TrafficClass::Spectator), CATCH_UP_INTERVAL_US),
            (true, false) if self.needs_answer => (Some(TrafficClass::Spectator), 0),
            // An answer without entries does not begin a batch.
            (true, false) => (Some(TrafficClass::Spectator), self.deferral_end_us.saturating_sub(self.last_sent_us)),
            (false, true) => (Some(TrafficClass::CatchUp), CATCH_UP_INTERVAL_US),
            (false, false) if self.is_unsolicited && status.role != ReplicaRole::Leader => {
                (Some(TrafficClass::CatchUp), SILENT_INTERVAL_US)
            }
            (false, false) => (None, 0),
        };
        let mut retry_us = self.window.find_unloaded_index(log, visible_length).map(|index| {
            host.request_entries(index);
            self.is_throttled = true;
            now_us + BUDGET_RETRY_US
        });
        if let Some(class) = class.filter(|_| selection.is_some()) {
            if now_us < self.last_sent_us + interval_us {
                retry_us = Some((self.last_sent_us + interval_us).max(now_us + CATCH_UP_INTERVAL_US));
            } else if !(selection.is_some_and(|span| matches!(span.kind, SpanKind::Backlog | SpanKind::Repair))
                && self.take_live_datagram(status.role, visible_length)
                || host.take_datagram_budget(class, TrafficContent::Entries, 1))
            {
                (self.cold.was_denied_budget, self.is_throttled) = (true, true);
                self.window.discard_overflow();
                retry_us = Some(now_us + BUDGET_RETRY_US);
            }
            selection.take_if(|_| retry_us.is_some());
        }
        if !std::mem::take(&mut self.needs_answer) && selection.is_none() {
            return retry_us;
        }
        if selection.is_none() && deferred_replicas.is_some() {
            status.replicas = deferred_replicas.take();
        }
        self.needs_answer = deferred_replicas.is_some();
        status.entries = match selection {
            Some(span) => log.get_hash(span.end).map(|hash| EntrySpan {
                first_index: span.start,
                backlog_count: visible_length - span.end,
                end_hash: hash as u32,
                stream: span.stream,
            }),
            None => self.window.get_noticed_length(visible_length).map(|length| EntrySpan {
                first_index: length,
                backlog_count: visible_length - length,
                end_hash: 0,
                stream: &[],
            }),
        };
        status.receipt_tag = selection.filter(|_| !self.is_spectator()).and_then(|span| {
            if cached_receipt.is_none_or(|(length, _)| length != span.end) {
                *cached_receipt = Some((span.end, host.sign_receipt(span.end, log.get_hash(span.end)?, status.epoch)));
            }
            cached_receipt.map(|(_, tag)| tag)
        });
        status.timing = schedule.filter(|_| self.is_timing_due(now_us)).map(|schedule| Timing {
            echoed_sequence: self.channel.get_highest_received_sequence() as u16,
            schedule_id: schedule.id,
            arrival_room_time_us: schedule.get_room_time_us(self.last_received_us),
            hold_time_us: now_us - self.last_received_us,
        });
        status.upstream_loss_mask = if self.loss_report_count > 0 { self.channel.get_loss_mask() } else { 0 };
        status.is_throttled = std::mem::take(&mut self.is_throttled);
        status.checksum_acknowledgement = self.checksum_acknowledgement.take().map(NonZeroU32::get);
        status.path_challenge = self.paths.get_challenge();
        let sequence = self.seal(status, host)?;
        if status.timing.is_some() {
            self.next_timing_us = now_us + self.cadence.get_timing_interval_us();
        }
        self.record_send_time(now_us, status.role, selection.is_some_and(|span| span.kind == SpanKind::Live), host);
        self.loss_report_count = self.loss_report_count.saturating_sub(1);
        selection.inspect(|span| self.window.handle_sent(now_us, log, span, sequence));
        let has_more = selection.is_some() && self.has_work(visible_length);
        retry_us.or(has_more.then_some(now_us + CATCH_UP_INTERVAL_US))
    }

    /// Returns whether the next message needs a timing report. Without one it says that the uplink works.
    #[inline]
    fn is_timing_due(&self, now_us: u64) -> bool {
        now_us >= self.next_timing_us || self.loss_report_count > 0 || self.last_received_us <= self.last_sent_us
    }

    #[inline]
    fn record_send_time(&mut self, now_us: u64, role: ReplicaRole, has_live_span: bool, host: &impl Host) {
        let interval_us = if self.is_spectator() { 2 * SPECTATOR_INTERVAL_US } else { ANSWER_INTERVAL_US };
        (self.last_sent_us, self.next_answer_us) = (now_us, now_us + interval_us);
        if role == ReplicaRole::Leader {
            let grace_us = if self.link_state.tolerates_silence { SILENCE_GRACE_US } else { 0 };
            // A colocated player's hedges would fill its machine's link, and depose a leader that only waits for that link.
            let answer_grace_us = if host.has_colocated_players(host.get_local().id) { 0 } else { grace_us };
            self.next_answer_us += self.cadence.get_deferral_us() + answer_grace_us;
            if has_live_span {
                self.deferral_end_us =
                    now_us + self.cadence.get_downstream_interval_us() + DEFERRAL_MARGIN_US + grace_us / 2;
            }
        }
        if has_live_span && self.is_spectator() {
            self.deferral_end_us = now_us + SPECTATOR_INTERVAL_US;
        }
    }

    /// Challenges a path that does not get the stream.
    #[cold]
    fn send_probe(&mut self, now_us: u64, status: &Downstream, host: &mut impl Host) {
        let Some((address, challenge)) = self.paths.take_due_probe(now_us) else { return };
        let Downstream { role, is_seated, epoch, term, refusal, unavailable_s, .. } = *status;
        let path_challenge = Some(challenge);
        let probe = Downstream {
            role,
            is_seated,
            epoch,
            term,
            refusal,
            unavailable_s,
            path_challenge,
            ..Downstream::default()
        };
        self.seal_for_address(address, &probe, host);
    }

    /// Queues `message` for each path of the stream and returns its sequence number, unless the main path lacks the credit.
    #[inline]
    fn seal(&mut self, message: &Downstream, host: &mut impl Host) -> Option<u32> {
        let sequence = self.seal_for_address(self.paths.get_main_address(), message, host)?;
        self.paths.iter_copy_addresses().for_each(|address| host.get_client_datagrams().repeat_last(address));
        Some(sequence)
    }

    #[inline]
    fn seal_for_address(&mut self, address: SocketAddr, message: &Downstream, host: &mut impl Host) -> Option<u32> {
        let (channel, paths, mut sequence) = (&mut self.channel, &mut self.paths, 0);
        let byte_count = host.get_client_datagrams().push_with(address, |buffer| {
            let start = buffer.len();
            sequence = channel.seal(buffer, |buffer| match self.link_state.accepts_compact_form {
                true => message.encode_shortest_form(buffer),
                false => message.encode(buffer),
            });
            if !paths.take_credit(address, buffer.len() - start) {
                buffer.truncate(start);
            }
        });
        (byte_count > 0).then_some(sequence)
    }

    /// Returns whether the client lacks `version` of the list, which fits the credit of a validated address only.
    #[inline]
    pub fn needs_replica_list(&self, version: u8) -> bool {
        self.link_state.replica_list_version != version && self.paths.get_challenge().is_none()
    }
}
