//! The connection to one replica: its handshake, its channel, and when it last answered.

use std::net::SocketAddr;

use framelog_protocol::{Channel, DatagramQueue, GapReport, Hello, MAX_MESSAGE_BYTES, RoomSettings, Timing, Upstream};

use crate::Observer;
use crate::link_state_reports::LinkStateReports;
use crate::route::Route;

const MIN_HELLO_INTERVAL_US: u64 = 100_000;
const MAX_HELLO_INTERVAL_US: u64 = 250_000;
/// A replica that has forgotten a connection says so. In case it cannot, an unanswered link sends a hello this often.
/// More often would give most returning clients a second connection, and their backlog on both.
const CHANNEL_TIMEOUT_US: u64 = 2_500_000;
/// Keeps the NAT mapping and the server's connection alive.
const KEEPALIVE_INTERVAL_US: u64 = 3_000_000;
const KEEPALIVE_RETRY_US: u64 = 250_000;
/// The message size that lets a server answer an address which it has not validated.
const PADDED_MESSAGE_BYTES: usize = 100;
/// The bytes of an answer with one frame, besides that frame's inputs.
const FRAME_ANSWER_OVERHEAD_BYTES: usize = 64;
/// A message is padded to the size of such an answer at most this often, so that large frames do not fill the uplink.
const FRAME_PADDING_INTERVAL_US: u64 = 75_000;
/// A datagram that the replica has held for less is new, whatever the previous report echoed.
const MAX_NEW_ECHO_HOLD_US: u64 = 25_000;
const SEND_TIME_COUNT: usize = 64;
/// The send times of some older datagrams are kept too, because a full queue must not hide itself from the estimates.
/// The stride is a prime, so that rounds of several datagrams also end on its multiples.
const SPARSE_SEND_TIME_COUNT: usize = 64;
const SPARSE_STRIDE: usize = 7;

#[derive(Debug)]
struct OpenChannel {
    channel: Channel,
    sent_sequence: u32,
    /// The low 32 bits of each recent datagram's send time, indexed by sequence number.
    send_times_us: [u32; SEND_TIME_COUNT],
    sparse_send_times_us: Box<[u32; SPARSE_SEND_TIME_COUNT]>,
    echoed_sequence: Option<u16>,
}

impl OpenChannel {
    #[inline]
    fn record_send_time(&mut self, now_us: u64) {
        let sequence = self.sent_sequence as usize;
        self.send_times_us[sequence % SEND_TIME_COUNT] = now_us as u32;
        if sequence.is_multiple_of(SPARSE_STRIDE) {
            self.sparse_send_times_us[sequence / SPARSE_STRIDE % SPARSE_SEND_TIME_COUNT] = now_us as u32;
        }
    }
}

#[derive(Debug)]
pub(crate) struct Link {
    /// The server's primary address, which identifies it on any route.
    pub address: SocketAddr,
    pub route: Route,
    pub last_received_us: u64,
    pub last_sent_us: u64,
    /// The replica waits for a message: its first one, or a path response.
    pub is_reply_due: bool,
    pub replica_list_version: u8,
    pub path_challenge: Option<u32>,
    /// For how long the room had been without a leader, or not found, at this server's latest answer.
    /// `None` if the server has not answered, or has referred to others.
    pub unavailable_s: Option<u32>,
    /// When the oldest message since the latest answer was sent.
    unanswered_since_us: Option<u64>,
    /// When the oldest hello or message was sent since an answer has shown that the server receives this client.
    pub silent_since_us: Option<u64>,
    /// The replica has said, without authentication, that it does not know the channel.
    is_channel_unknown: bool,
    /// The server has said, without authentication and since its latest answer, that it lacks the token's secret.
    pub is_secret_unknown: bool,
    next_frame_padding_us: u64,
    link_state_reports: LinkStateReports,
    next_hello_us: u64,
    hello_interval_us: u64,
    /// The hello in flight. It is discarded with its first accepted reply, so that it opens at most one channel.
    pub hello: Option<Box<Hello>>,
    /// The hello that confirms the latest welcome, until it is sent.
    pub confirmation: Option<Box<Hello>>,
    channel: Option<Box<OpenChannel>>,
}

impl Link {
    pub fn new(route: Route) -> Self {
        Self {
            address: route.get_server().get_primary(),
            route,
            last_received_us: 0,
            last_sent_us: 0,
            is_reply_due: false,
            replica_list_version: 0,
            path_challenge: None,
            unavailable_s: None,
            unanswered_since_us: None,
            silent_since_us: None,
            is_channel_unknown: false,
            is_secret_unknown: false,
            next_frame_padding_us: 0,
            link_state_reports: LinkStateReports::default(),
            next_hello_us: 0,
            hello_interval_us: MIN_HELLO_INTERVAL_US,
            hello: None,
            confirmation: None,
            channel: None,
        }
    }

    pub fn prefetch_channel(&self) {
        self.channel.as_deref().into_iter().for_each(framelog_protocol::prefetch);
    }

    pub fn get_sent_sequence(&self) -> Option<u16> {
        self.channel.as_ref().map(|open| open.sent_sequence as u16)
    }

    pub fn is_open(&self) -> bool {
        self.channel.is_some()
    }

    /// Replaces the channel, and with it all that the server knew about this client.
    pub fn open_channel(&mut self, channel: Channel) {
        let channel = OpenChannel {
            channel,
            sent_sequence: 0,
            send_times_us: [0; SEND_TIME_COUNT],
            sparse_send_times_us: Box::new([0; _]),
            echoed_sequence: None,
        };
        *self = Self { channel: Some(Box::new(channel)), is_reply_due: true, ..Self::new(self.route) };
    }

    /// Notes an authentic datagram from `source`, which is one of the server's addresses.
    #[inline]
    pub fn handle_answer(&mut self, source: SocketAddr) {
        self.is_secret_unknown = false;
        self.route.handle_answer(source);
    }

    /// Races the server's addresses once a hello is repeated, or a message has had no answer for `delay_us`.
    #[inline]
    pub fn start_race_if_due(&mut self, now_us: u64, delay_us: u64) {
        if self.hello.is_some() || self.unanswered_since_us.is_some_and(|since_us| now_us >= since_us + delay_us) {
            self.route.start_race();
        }
    }

    /// Starts a handshake beside the open channel if `datagram` names that channel while a message is unanswered.
    pub fn handle_unknown_notice(&mut self, datagram: &[u8]) {
        let is_named = |open: &OpenChannel| open.channel.get_connection_id().encode_unknown_notice() == datagram;
        self.is_channel_unknown |= self.unanswered_since_us.is_some() && self.channel.as_deref().is_some_and(is_named);
    }

    /// Takes in the `challenge` of a message, and returns whether it is new. It is kept until it has been answered, because
    /// the messages on another path have none.
    pub fn handle_challenge(&mut self, challenge: Option<u32>) -> bool {
        let is_new = challenge.is_some() && challenge != self.path_challenge;
        self.is_reply_due |= is_new;
        if is_new || !self.is_reply_due {
            self.path_challenge = challenge;
        }
        is_new
    }

    /// Returns whether the replica waits for a message or owes an answer, as after a change of the client's address.
    pub fn is_unconfirmed(&self) -> bool {
        self.is_reply_due || self.unanswered_since_us.is_some()
    }

    pub fn is_keepalive_due(&self, now_us: u64) -> bool {
        let interval_us = if self.unanswered_since_us.is_some() { KEEPALIVE_RETRY_US } else { KEEPALIVE_INTERVAL_US };
        now_us >= self.last_sent_us + interval_us
    }

    /// Sends a hello if the link has no channel, or one that is not answered, and the retry interval has passed.
    pub fn send_hello_if_due(
        &mut self,
        now_us: u64,
        (sequence, session_age_ms): (u32, u32),
        create_hello: impl FnOnce() -> Hello,
        datagrams: &mut DatagramQueue,
        observer: &mut impl Observer,
    ) {
        let is_unanswered = self.unanswered_since_us.is_some_and(|since_us| now_us >= since_us + CHANNEL_TIMEOUT_US);
        if (self.is_open() && !is_unanswered && !self.is_channel_unknown) || now_us < self.next_hello_us {
            return;
        }
        let hello = self.hello.get_or_insert_with(|| Box::new(create_hello()));
        (hello.sequence, hello.session_age_ms) = (sequence, session_age_ms);
        self.route.send(datagrams, |buffer| hello.seal(buffer));
        observer.on_handshake_sent(self.address);
        self.silent_since_us.get_or_insert(now_us);
        self.next_hello_us = now_us + self.hello_interval_us;
        self.unanswered_since_us = self.unanswered_since_us.map(|_| now_us);
        self.hello_interval_us = (self.hello_interval_us * 5 / 4).min(MAX_HELLO_INTERVAL_US);
    }

    /// Returns the size for a message that may come from a new address. The server's answer is at most as large.
    pub fn take_padded_size(&mut self, now_us: u64, message: &Upstream<'_>, settings: &RoomSettings) -> usize {
        if !message.wants_entries || now_us < self.next_frame_padding_us {
            return PADDED_MESSAGE_BYTES;
        }
        self.next_frame_padding_us = now_us + FRAME_PADDING_INTERVAL_US;
        (FRAME_ANSWER_OVERHEAD_BYTES + settings.seat_count * settings.input_bytes)
            .clamp(PADDED_MESSAGE_BYTES, MAX_MESSAGE_BYTES)
    }

    /// Sends `message`, padded to at least `padded_bytes`. It omits its link state only if the replica has that.
    pub fn send(
        &mut self,
        now_us: u64,
        message: &Upstream<'_>,
        padded_bytes: usize,
        datagrams: &mut DatagramQueue,
        #[cfg_attr(not(feature = "tampering"), allow(unused_variables))] observer: &mut impl Observer,
    ) {
        let Some(open) = &mut self.channel else { return };
        let echoed_sequence = open.channel.get_highest_received_sequence() as u16;
        let is_steady = message.omits_link_state && message.checksums.is_none() && padded_bytes == 0;
        let omits_link_state = self.link_state_reports.take_omission(message.get_link_state(), is_steady);
        let message = &Upstream {
            gaps: message.gaps.map(|report| GapReport { echoed_sequence, ..report }),
            omits_link_state,
            ..*message
        };
        self.route.send(datagrams, |buffer| {
            open.sent_sequence = open.channel.seal(buffer, |buffer| {
                let start = buffer.len();
                #[cfg(not(feature = "tampering"))]
                message.encode(buffer);
                #[cfg(feature = "tampering")]
                observer.encode_upstream(message, buffer);
                buffer.resize(buffer.len().max(start + padded_bytes), 0);
                #[cfg(feature = "tampering")]
                buffer.truncate(start + observer.choose_message_size(buffer.len() - start));
            });
        });
        open.record_send_time(now_us);
        if !message.is_standby_copy() {
            self.last_sent_us = now_us;
            self.is_reply_due = false;
            self.unanswered_since_us.get_or_insert(now_us);
            self.silent_since_us.get_or_insert(now_us);
        }
    }

    /// Sends an encoded transfer. It has none of the client's state, so it counts as no reply or keepalive.
    pub fn send_transfer(&mut self, now_us: u64, transfer: &[u8], datagrams: &mut DatagramQueue) {
        let Some(open) = &mut self.channel else { return };
        let message = Upstream { is_transfer: true, actions: transfer, ..Upstream::default() };
        self.route
            .send(datagrams, |buffer| open.sent_sequence = open.channel.seal(buffer, |buffer| message.encode(buffer)));
        open.record_send_time(now_us);
    }

    /// Decrypts a datagram in place. Returns its message and, if it is the newest one received, the number of datagrams
    /// that are missing directly before it.
    pub fn receive<'a>(&mut self, now_us: u64, datagram: &'a mut [u8]) -> Option<(&'a [u8], Option<u32>)> {
        let channel = &mut self.channel.as_mut()?.channel;
        let previous_sequence = channel.get_highest_received_sequence();
        let (sequence, message) = channel.open(datagram).ok()?;
        self.last_received_us = now_us;
        (self.unanswered_since_us, self.is_channel_unknown) = (None, false);
        self.hello = None;
        Some((message, (sequence > previous_sequence).then(|| sequence - previous_sequence - 1)))
    }

    /// Records a message's `timing`, and returns whether the replica has received a datagram since its previous message.
    pub fn update_echo(&mut self, timing: Option<Timing>) -> bool {
        let Some(open) = &mut self.channel else { return false };
        match (std::mem::replace(&mut open.echoed_sequence, timing.map(|timing| timing.echoed_sequence)), timing) {
            (Some(previous_sequence), Some(timing)) => timing.echoed_sequence != previous_sequence,
            (None, Some(timing)) => timing.hold_time_us < MAX_NEW_ECHO_HOLD_US,
            (_, None) => true,
        }
    }

    /// Returns the send time of the datagram with `echoed_sequence`, if it is recent.
    pub fn get_send_time_us(&self, now_us: u64, echoed_sequence: u16) -> Option<u64> {
        let open = self.channel.as_ref()?;
        let age = usize::from((open.sent_sequence as u16).wrapping_sub(echoed_sequence));
        let sequence = (open.sent_sequence as usize).checked_sub(age).filter(|sequence| *sequence > 0)?;
        let sent_us = if age < SEND_TIME_COUNT {
            open.send_times_us[sequence % SEND_TIME_COUNT]
        } else if age < SPARSE_SEND_TIME_COUNT * SPARSE_STRIDE && sequence.is_multiple_of(SPARSE_STRIDE) {
            open.sparse_send_times_us[sequence / SPARSE_STRIDE % SPARSE_SEND_TIME_COUNT]
        } else {
            return None;
        };
        let elapsed_us = (now_us as u32).wrapping_sub(sent_us);
        now_us.checked_sub(elapsed_us.into())
    }
}
