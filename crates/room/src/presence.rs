//! The reconnect window, and whether a session is served. See `journal/seats/reconnect-window.md`.
//!
//! Each contact with a player starts a [`Window`] on two clocks. *Room time* counts confirmed frames: it stops
//! in a pause, and means the same on every replica and after a restart. *Local time* goes on where there are no frames.
//! Windows merge by their maximum, whether they come from the log, a datagram, another replica or this replica's disk.
//! A seat expires [`EXPIRY_MARGIN_US`] after the merged window has passed on both clocks, once the client socket has been
//! read up to that time.

mod handshake_margins;
mod late_returns;
mod sessions;
mod stored_contacts;
#[cfg(test)]
mod tests;

use framelog_protocol::{Entry, HandshakeNonce, Hello, History, MAX_SEAT_COUNT, Member, Refusal, SeatSet, SlotKind};
use framelog_replication::Replica;
use smallvec::SmallVec;

use self::handshake_margins::HandshakeMargins;
pub(crate) use self::sessions::ClaimVerdict;
use self::sessions::Sessions;
use self::stored_contacts::{decode_contact, encode_contact, select_later_contact};
use crate::Host;
use crate::clock_drift::ClockDrift;
use crate::committed::{CommittedLog, LogChanges, StopAge};
use crate::local_state::LocalRoomState;
use crate::message::{ContactReport, RoomMessage, Sender};
use crate::sequencer::{Schedule, get_presence_timeout_us};
use crate::timers::{Timer, Timers};

const REPORT_INTERVAL_US: u64 = 250_000;
/// A seat is kept for this long after its window, because a replica may date the last contact that much too early.
const EXPIRY_MARGIN_US: u64 = 400_000;
/// A contact this soon after the last one that the log shows is not reported while the log shows its player as present.
const UNREPORTED_CONTACT_US: u64 = 400_000;
/// The same once the log's window has stopped advancing. The rest of the margin covers the time until a client's next probe.
const UNREPORTED_LAST_CONTACT_US: u64 = 200_000;
const _: () = assert!(UNREPORTED_LAST_CONTACT_US < EXPIRY_MARGIN_US && UNREPORTED_CONTACT_US <= EXPIRY_MARGIN_US);
/// Room time counts as stopped once a frame is this late.
const MAX_FRAME_DELAY_US: u64 = 300_000;

/// A return is refused at most this long after the window, so no allowance below may reach it together with the margin.
const MAX_EXCESS_US: u64 = 1_000_000;
/// A datagram that may have waited in the socket is dated this long after the earliest time at which it can have arrived.
const QUEUE_MARGIN_US: u64 = 200_000;
/// A datagram that may have waited for longer does not show that its sender is still there.
const MAX_RECENT_QUEUE_DELAY_US: u64 = 500_000;
/// The frames that players queue in a pause are confirmed at once after it, so room time runs on for this long.
const PAUSE_MARGIN_US: u64 = 300_000;
/// A leader that has never heard a player may be at an address that the player has yet to be redirected to. A browser
/// gets at least this time for its handshakes.
const REDIRECT_ALLOWANCE_US: u64 = 300_000;
const MAX_ALLOWANCE_US: u64 = MAX_EXCESS_US - EXPIRY_MARGIN_US;
const _: () = assert!(
    MAX_RECENT_QUEUE_DELAY_US < MAX_ALLOWANCE_US
        && PAUSE_MARGIN_US < MAX_ALLOWANCE_US
        && REDIRECT_ALLOWANCE_US < MAX_ALLOWANCE_US
);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Access {
    /// The session's claim is not committed.
    Pending,
    Seated,
    Refused(Refusal),
}

/// When and where a client's datagram was read.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Arrival {
    pub now_us: u64,
    /// How long the datagram may have waited in the socket.
    pub queue_delay_us: u64,
    pub is_at_leader: bool,
    /// The room's schedule as this replica knows it.
    pub schedule: Option<Schedule>,
}

impl Arrival {
    /// Returns whether the datagram shows that its sender is still there.
    #[inline]
    pub fn is_recent(self) -> bool {
        self.queue_delay_us <= MAX_RECENT_QUEUE_DELAY_US
    }

    /// Returns whether `history` has the frames that were due at the arrival. A replica that lags commits frames too.
    fn is_log_on_schedule(self, history: &History) -> bool {
        let (settings, frame_count) = (history.get_settings(), history.get_frame_count());
        let is_timely =
            |schedule: Schedule| self.get_time_us() < schedule.get_due_us(settings, frame_count) + MAX_FRAME_DELAY_US;
        frame_count > 0 && !history.has_all_frames() && self.schedule.is_some_and(is_timely)
    }

    /// Dates the datagram no earlier than `arrival_us`, which its sender's clock implies.
    fn limit_queue_delay(self, arrival_us: u64) -> Self {
        let max_delay_us = self.now_us.saturating_sub(arrival_us) + QUEUE_MARGIN_US;
        Self { queue_delay_us: self.queue_delay_us.min(max_delay_us), ..self }
    }

    #[inline]
    fn get_time_us(self) -> u64 {
        self.now_us.saturating_sub(self.queue_delay_us.saturating_sub(QUEUE_MARGIN_US))
    }
}

/// The end of a reconnect window on both clocks. The default has passed on both.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Window {
    end_room_time_us: u64,
    end_us: u64,
}

impl Window {
    /// Returns the window that `history` shows for `seats`, if its newest frame was confirmed at `frame_us`. The
    /// presence timeout had passed by the first absent frame, and a late frame may be the one before that.
    #[inline]
    fn from_log(history: &History, seats: SeatSet, frame_us: u64) -> Self {
        let settings = history.get_settings();
        let (state, tick_us) = (history.get_group_state(seats), settings.get_frame_time_us(1));
        let timeout_us = get_presence_timeout_us(settings);
        let initial_absence_us = match state.and_then(|state| state.session_id) {
            Some(_) => timeout_us + tick_us - get_max_log_error_us(history),
            // An unclaimed seat is absent from the first frame after the start or its reopening.
            None => tick_us.max(UNREPORTED_CONTACT_US),
        };
        let absence_us = match history.get_silent_frame_count(seats) {
            0 if get_slot_kind(history, seats) == Some(SlotKind::Late) => timeout_us.saturating_sub(tick_us),
            0 => 0,
            frame_count => settings.get_frame_time_us(frame_count - 1) + initial_absence_us,
        };
        Self {
            end_room_time_us: (get_room_time_us(history) + get_window_us(history)).saturating_sub(absence_us),
            end_us: (frame_us + get_window_us(history)).saturating_sub(absence_us),
        }
    }

    /// Returns the longest window of `seats` that needs no report. A late frame stands for any contact within the
    /// presence timeout, so if that timeout is long, the contacts of a present player are all reported.
    #[inline]
    fn from_unreported_contact(history: &History, seats: SeatSet, frame_us: u64) -> Self {
        let (logged, timeout_us) =
            (Self::from_log(history, seats, frame_us), get_presence_timeout_us(history.get_settings()));
        let is_advancing = !is_absent(history, seats) && !history.has_all_frames();
        let shift = |end_us: u64| match is_advancing {
            true if is_log_imprecise(history) => end_us.saturating_sub(timeout_us),
            true => end_us + UNREPORTED_CONTACT_US,
            false => end_us + UNREPORTED_LAST_CONTACT_US,
        };
        Self { end_room_time_us: shift(logged.end_room_time_us), end_us: shift(logged.end_us) }
    }

    #[inline]
    fn merge(self, other: Self) -> Self {
        Self {
            end_room_time_us: self.end_room_time_us.max(other.end_room_time_us),
            end_us: self.end_us.max(other.end_us),
        }
    }
}

/// One moment on both clocks.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ClockReading {
    room_time_us: u64,
    time_us: u64,
}

impl ClockReading {
    /// Returns the latest room time that it can be at `time_us`, before the frame after `tail` closes.
    pub fn before_next_frame(time_us: u64, tail: &History) -> Self {
        Self { room_time_us: tail.get_settings().get_frame_time_us(tail.get_frame_count() + 1), time_us }
    }

    /// Like [`Self::before_next_frame`], but on `schedule` unless room time has stopped. The frames of a quick failover are
    /// only late, and counting that delay would extend each window at every change of leader.
    pub fn at_takeover(now_us: u64, schedule: Option<Schedule>, tail: &History) -> Self {
        let due_us = schedule.map(|schedule| schedule.get_due_us(tail.get_settings(), tail.get_frame_count()));
        let time_us = due_us.filter(|due_us| (*due_us..due_us + MAX_FRAME_DELAY_US).contains(&now_us));
        Self::before_next_frame(time_us.unwrap_or(now_us), tail)
    }

    /// Returns the local end of the window that ends at `end_room_time_us`, and started no later than this reading.
    fn convert_window_end(self, end_room_time_us: u64, history: &History) -> u64 {
        self.time_us + end_room_time_us.saturating_sub(self.room_time_us).min(get_window_us(history))
    }
}

#[inline]
fn get_window_us(history: &History) -> u64 {
    history.get_settings().get_reconnect_window_us()
}

/// Returns by how much [`Window::from_log`] can date a claimed seat's last contact too late. That is a tick, except in a slow
/// room, whose contacts are all reported: there a part of the error is too early instead, by at most the margin.
#[inline]
fn get_max_log_error_us(history: &History) -> u64 {
    let tick_us = history.get_settings().get_frame_time_us(1);
    if is_log_imprecise(history) { tick_us - EXPIRY_MARGIN_US.min(tick_us / 2) } else { tick_us }
}

/// Returns whether a late frame can stand for a contact that is older than [`UNREPORTED_CONTACT_US`].
#[inline]
fn is_log_imprecise(history: &History) -> bool {
    get_presence_timeout_us(history.get_settings()) > UNREPORTED_CONTACT_US
}

#[inline]
fn get_room_time_us(history: &History) -> u64 {
    history.get_settings().get_frame_time_us(history.get_frame_count())
}

#[inline]
fn get_slot_kind(history: &History, seats: SeatSet) -> Option<SlotKind> {
    seats.iter().next().map(|seat| history.get_slot_kinds().get(seat))
}

#[inline]
fn lacks_current_input(history: &History, seats: SeatSet) -> bool {
    get_slot_kind(history, seats) == Some(SlotKind::Late) || is_absent(history, seats)
}

#[inline]
fn is_absent(history: &History, seats: SeatSet) -> bool {
    history.get_silent_frame_count(seats) > 0
}

#[inline]
fn is_claimant(history: &History, sender: Sender) -> bool {
    !sender.is_holder(history) && !history.has_ended() && sender.get_refusal(history).is_none()
}

/// Returns whether room time is current at `time_us`, and the log shows `seats` as connected.
#[inline]
fn is_present_in_running_log(history: &History, seats: SeatSet, frame_us: u64, time_us: u64) -> bool {
    time_us < frame_us + history.get_settings().get_frame_time_us(1) + MAX_FRAME_DELAY_US
        && history.get_frame_count() > 0
        && !history.has_all_frames()
        && !is_absent(history, seats)
}

/// Returns whether the newest frame of a running match is recent at `time_us`, and dates a contact of `seats` by their input.
#[inline(always)]
fn has_current_input(history: &History, seats: SeatSet, frame_us: u64, time_us: u64) -> bool {
    const { assert!(MAX_FRAME_DELAY_US <= UNREPORTED_CONTACT_US) };
    time_us < frame_us + MAX_FRAME_DELAY_US
        && get_slot_kind(history, seats) == Some(SlotKind::Input)
        && history.get_frame_count() > 0
        && !(history.has_all_frames() || history.has_queued_frames() || is_log_imprecise(history))
}

/// Returns for how long room time runs on after the newest frame.
#[inline]
fn get_max_lead_us(history: &History) -> u64 {
    PAUSE_MARGIN_US.max(history.get_settings().get_frame_time_us(1))
}

/// Limits the end of a window from another log, which a recovery may have shortened, to what a contact could start now.
fn limit_window_end(end_room_time_us: u64, history: &History) -> u64 {
    end_room_time_us.min(get_room_time_us(history) + get_max_lead_us(history) + get_window_us(history))
}

/// Writes the window of the seat group at `index` to the disk, as the room time of its contact.
fn store_window_end(
    index: usize,
    end_room_time_us: u64,
    history: &History,
    replica: &mut Replica,
    host: &mut impl Host,
) {
    let value = encode_contact(end_room_time_us.saturating_sub(get_window_us(history)), history.get_settings());
    LocalRoomState::update(replica, host, |state| {
        let stored_value = &mut state.contact_frame_counts[index];
        *stored_value = select_later_contact(*stored_value, value);
    });
}

/// Writes `report` to the disk if the log cannot date its contact. The next frame may be late, and all replicas may
/// restart directly after it, without the reporter.
pub(crate) fn store_report(report: ContactReport, history: &History, replica: &mut Replica, host: &mut impl Host) {
    if is_log_imprecise(history)
        && !history.has_all_frames()
        && !is_absent(history, report.seats)
        && let Some(index) = history.get_creation().seat_groups.iter().position(|seats| *seats == report.seats)
    {
        store_window_end(index, limit_window_end(report.end_room_time_us, history), history, replica, host);
    }
}

/// Returns whether `report` is of a contact since the previous report.
pub(crate) fn is_recent_contact(report: ContactReport, history: &History) -> bool {
    let remaining_us = match report.remaining_us {
        0 if is_absent(history, report.seats) => report.end_room_time_us.saturating_sub(get_room_time_us(history)),
        remaining_us => remaining_us,
    };
    remaining_us > get_window_us(history) - REPORT_INTERVAL_US
}

/// Passes on the `report` of `peer` once, because `peer` may not reach a replica that needs it: the leader, or any
/// replica after the last frame.
pub(crate) fn forward_report(
    report: ContactReport,
    peer: &Member,
    history: &History,
    replica: &Replica,
    host: &mut impl Host,
) {
    if report.is_forwarded {
        return;
    }
    let (local_id, leader_id) = (host.get_local().id, replica.get_leader().map(|leader| leader.id));
    let is_needed_by_leader = report.is_leaderless || lacks_current_input(history, report.seats);
    let needs_report =
        |member: &&Member| history.has_all_frames() || (is_needed_by_leader && Some(member.id) == leader_id);
    for member in replica.get_members().filter(needs_report).filter(|member| ![local_id, peer.id].contains(&member.id))
    {
        RoomMessage::Contact(ContactReport { is_forwarded: true, ..report }).send(member, host);
    }
}

/// The windows of one token's holder.
#[derive(Clone, Copy, Debug, Default)]
struct Player {
    seats: SeatSet,
    /// From this replica's own contacts. Only these local times and `leader_end_us` are repeated: each hop adds its delay.
    direct: Window,
    /// The local end from this replica's term as the leader, until it follows another.
    leader_end_us: u64,
    /// From the other replicas, and from the log once it has its last frame.
    indirect: Window,
}

impl Player {
    #[inline]
    fn get_window(&self) -> Window {
        self.get_reported_window().merge(self.indirect)
    }

    /// Returns the local time until which a return is accepted after the last frame.
    #[inline]
    fn get_final_end_us(&self) -> u64 {
        self.get_window().end_us + EXPIRY_MARGIN_US
    }

    #[inline]
    fn get_reported_window(&self) -> Window {
        Window { end_us: self.direct.end_us.max(self.leader_end_us), ..self.direct }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Presence {
    /// One for each seat group, from the time that entry 0 is committed.
    players: SmallVec<[Player; 4]>,
    /// The seats that were heard since the leader's latest frame, as in a pause. The next frame records that.
    unrecorded_seats: SeatSet,
    /// The seats whose game has had the last frame. A follower may hear this before it learns of the commit.
    finished_seats: SeatSet,
    /// Whether an extended window outlasts the log's, since the previous [`Self::schedule_reports`].
    needs_report: bool,
    /// Whether a browser has played, so that [`Self::is_late_return`] can hold.
    has_browser: bool,
    cold: Box<ColdState>,
}

#[derive(Debug, Default)]
struct ColdState {
    /// When this replica last committed a recovery as the leader, whose log is current. It gives a local time to the
    /// contacts from before a restart: a long prediction window queues more frames than `PAUSE_MARGIN_US` covers.
    recovery: Option<ClockReading>,
    /// The seats from which a hello has reached this replica, on a transport without handshakes of its own.
    hello_seats: SeatSet,
    sessions: Sessions,
    handshake_margins: HandshakeMargins,
    /// Until this time the other replicas may know of contacts that this one does not. It is `u64::MAX` while this
    /// replica hears none of them.
    missing_reports_until_us: u64,
    /// The nodes of the other replicas have left the cluster, so no report will come.
    is_last_replica: bool,
    /// The generation of each seat that its bit in `finished_seats` is about.
    finished_generations: [u8; MAX_SEAT_COUNT],
    /// Present from the last frame on.
    final_drift: Option<Box<FinalDrift>>,
}

/// The drift of the local clock while it alone ends the windows.
#[derive(Debug)]
struct FinalDrift {
    clock_drift: ClockDrift,
    start_us: u64,
    /// The part of the excess since `start_us` by which the windows have been extended.
    discounted_us: u64,
}

impl Presence {
    #[inline]
    fn find_player(&self, seats: SeatSet) -> Option<&Player> {
        self.players.iter().find(|player| player.seats == seats)
    }

    /// Returns the local time until which a slow browser's return can still arrive after the last frame.
    fn get_extended_end_us(&self, player: &Player) -> u64 {
        player.get_final_end_us() + self.cold.handshake_margins.get_extension_us(player.seats)
    }

    /// Returns the access of `sender` after the committed `history`.
    ///
    /// An ended log takes no claim, yet a player who was away at the end still needs the last frames, even from a
    /// relaunched app. So a token stays valid within its reconnect window, until one session's game has had the end.
    #[inline]
    pub fn get_access(&self, now_us: u64, queue_delay_us: u64, history: &History, sender: Sender) -> Access {
        if let Some(refusal) = sender.get_refusal(history) {
            return Access::Refused(refusal);
        }
        if !history.has_ended() {
            return if sender.is_holder(history) { Access::Seated } else { Access::Pending };
        }
        let is_admitted = self.find_player(sender.seats).is_some_and(|player| {
            now_us < self.get_extended_end_us(player) + queue_delay_us
                && (sender.is_holder(history) || self.is_unfinished(player.seats, history))
        });
        if is_admitted { Access::Seated } else { Access::Refused(Refusal::RoomEnded) }
    }

    /// Judges a message of `sender` as a claim against the holder in `history`.
    #[cold]
    pub fn validate_claim(
        &mut self,
        now_us: u64,
        history: &History,
        sender: Sender,
        has_holder_contact: Option<bool>,
    ) -> ClaimVerdict {
        match is_claimant(history, sender) {
            true => self.cold.sessions.validate_claim(now_us, history, sender, has_holder_contact),
            false => ClaimVerdict::Accept,
        }
    }

    /// Returns whether `sender` may not claim its seats, because it started before their holder in `history`.
    #[inline]
    pub fn precedes_holder(&self, history: &History, sender: Sender) -> bool {
        is_claimant(history, sender) && self.cold.sessions.precedes_holder(history, sender)
    }

    #[inline]
    pub fn has_browser(&self) -> bool {
        self.has_browser
    }

    pub fn get_handshake_margins(&mut self) -> &mut HandshakeMargins {
        &mut self.cold.handshake_margins
    }

    /// Takes in the leader's report of the allowance of `seats`.
    pub fn handle_handshake_margin(&mut self, seats: SeatSet, margin_ms: u16) {
        self.cold.handshake_margins.set_margin_ms(seats, margin_ms);
        self.has_browser = true;
    }

    pub fn get_sessions(&mut self) -> &mut Sessions {
        &mut self.cold.sessions
    }

    /// Takes in whether `replica` hears another one, which reports its own contacts and forwards the third one's.
    pub fn update_peer_contact(&mut self, now_us: u64, replica: &Replica, host: &impl Host) {
        let is_in_contact = |member: &Member| member.id != host.get_local().id && !host.is_suspected(member.id);
        self.cold.missing_reports_until_us = match replica.get_contacts().any(is_in_contact) {
            true => self.cold.missing_reports_until_us.min(now_us + 2 * REPORT_INTERVAL_US),
            false => u64::MAX,
        };
    }

    /// Returns whether a window that has passed here may still be open on another replica.
    pub fn may_lack_reports(&self, now_us: u64) -> bool {
        now_us < self.cold.missing_reports_until_us && !self.cold.is_last_replica
    }

    pub fn set_last_replica(&mut self, is_last_replica: bool) {
        self.cold.is_last_replica = is_last_replica;
    }

    /// Returns how many frames after `tail` close within the presence timeout of the latest known contact with `seats`.
    pub fn count_present_frames(&self, tail: &History, seats: SeatSet) -> u32 {
        let window = self.find_player(seats).map(Player::get_window).unwrap_or_default();
        let end_room_time_us = window.merge(Window::from_log(tail, seats, 0)).end_room_time_us;
        let absent_us = end_room_time_us + get_presence_timeout_us(tail.get_settings());
        tail.get_settings().count_frames(absent_us.saturating_sub(get_room_time_us(tail) + get_window_us(tail) + 1))
    }

    /// Returns how long it is until `seats` expire if frames go on, or zero if they expire now. The leader closed the
    /// newest frame of `tail` at `frame_us`, less than one tick ago.
    pub fn get_time_to_expiry_us(
        &self,
        now_us: u64,
        queue_delay_us: u64,
        tail: &History,
        frame_us: u64,
        seats: SeatSet,
    ) -> u64 {
        let extension_us = self.cold.handshake_margins.get_extension_us(seats);
        (self.get_window_end_us(tail, frame_us, seats) + extension_us + queue_delay_us).saturating_sub(now_us)
    }

    /// Returns the local time at which the window of `seats` and its margin have passed on both clocks if frames go on.
    fn get_window_end_us(&self, tail: &History, frame_us: u64, seats: SeatSet) -> u64 {
        let player = self.find_player(seats).copied().unwrap_or_default();
        let mut logged = Window::from_log(tail, seats, frame_us);
        if !seats.is_subset(self.cold.hello_seats) {
            // The log dates a contact up to a tick too late, and both together may exceed `MAX_ALLOWANCE_US`.
            let is_claimed = tail.get_group_state(seats).is_some_and(|state| state.session_id.is_some());
            let (tick_us, max_error_us) = match is_claimed {
                true => (tail.get_settings().get_frame_time_us(1), get_max_log_error_us(tail)),
                false => (0, 0),
            };
            let earliest_us = logged.end_room_time_us.saturating_sub(max_error_us);
            let end_room_time_us = player.get_window().end_room_time_us.clamp(earliest_us, earliest_us + tick_us);
            logged.end_room_time_us = logged.end_room_time_us.max(end_room_time_us + REDIRECT_ALLOWANCE_US);
        }
        let window = player.get_window().merge(logged);
        window.end_us.max((frame_us + window.end_room_time_us).saturating_sub(get_room_time_us(tail)))
            + EXPIRY_MARGIN_US
    }

    /// Extends the window of `seats` so that room time counts no faster than local time since `reading`. The result is
    /// reported like a contact, so it also holds after the last frame and under the next leader. The leader closed the
    /// newest frame of `tail` at `frame_us`.
    pub fn extend_window(&mut self, reading: ClockReading, tail: &History, frame_us: u64, seats: SeatSet) {
        let Some(player) = self.players.iter_mut().find(|player| player.seats == seats) else { return };
        let logged = Window::from_log(tail, seats, frame_us);
        let end_room_time_us = player.get_window().merge(logged).end_room_time_us;
        let end_us = reading.convert_window_end(end_room_time_us, tail);
        if end_us + get_room_time_us(tail) <= frame_us + end_room_time_us {
            return;
        }
        player.leader_end_us = player.leader_end_us.max(end_us);
        self.needs_report |= end_us > frame_us.max(logged.end_us + UNREPORTED_LAST_CONTACT_US);
    }

    /// Keeps a further `excess_us` of the absence of `seats` in `tail` from counting. The result is reported like a contact.
    pub fn discount_room_time(&mut self, excess_us: u64, tail: &History, seats: SeatSet) {
        if let Some(player) = self.players.iter_mut().find(|player| player.seats == seats).filter(|_| excess_us > 0) {
            let logged = Window::from_log(tail, seats, 0);
            let end_room_time_us = player.get_window().merge(logged).end_room_time_us + excess_us;
            player.direct = player.direct.merge(Window { end_room_time_us, end_us: 0 });
            self.needs_report |= end_room_time_us > logged.end_room_time_us + UNREPORTED_LAST_CONTACT_US;
        }
    }

    /// Starts the reports if [`Self::extend_window`] has made a window outlast the log's.
    #[inline]
    pub fn schedule_reports(&mut self, now_us: u64, timers: &mut Timers) {
        if std::mem::take(&mut self.needs_report) && !timers.is_running(Timer::ContactReport) {
            timers.set(Timer::ContactReport, Some(now_us));
        }
    }

    fn is_unfinished(&self, seats: SeatSet, history: &History) -> bool {
        history.get_group_state(seats).is_some_and(|state| state.session_id.is_some() && !state.is_closed())
            && !seats.is_subset(self.finished_seats)
            && !history.has_finished(seats)
    }

    /// Returns whether a player whose game lacks the last frame may still be within its reconnect window.
    pub fn has_unfinished_players(&self, now_us: u64, history: &History) -> bool {
        self.players.iter().any(|player| {
            (now_us < self.get_extended_end_us(player) || self.may_lack_reports(now_us))
                && self.is_unfinished(player.seats, history)
        })
    }

    pub fn get_finished_seats(&self) -> SeatSet {
        self.finished_seats
    }

    /// Notes that the game of `generation` of `seats` has had the last frame, and returns whether that is news.
    pub fn mark_finished(&mut self, seats: SeatSet, generation: u8) -> bool {
        let is_new = !seats.is_subset(self.finished_seats);
        seats.iter().for_each(|seat| self.cold.finished_generations[seat] = generation);
        self.finished_seats.0 |= seats.0;
        is_new
    }

    /// Returns the seats that any replica has heard since the previous call.
    #[inline]
    pub fn take_unrecorded_seats(&mut self) -> SeatSet {
        std::mem::take(&mut self.unrecorded_seats)
    }

    /// Counts `hello` as a contact, unless its session is refused or it may be a replay of one that this replica has had.
    pub fn handle_hello(
        &mut self,
        arrival: Arrival,
        hello: &Hello,
        welcome_nonce: Option<HandshakeNonce>,
        committed: &CommittedLog,
        timers: &mut Timers,
    ) {
        let (seats, session_id) = (hello.grant.get_seats(), hello.session_id);
        self.cold.hello_seats.0 &= !seats.0;
        self.cold.hello_seats.0 |= if hello.has_transport_handshake { 0 } else { seats.0 };
        self.cold.handshake_margins.handle_hello(seats, hello.has_transport_handshake);
        self.has_browser |= hello.has_transport_handshake;
        let is_new = !seats.is_empty() && self.cold.sessions.record_hello(arrival.now_us, hello, welcome_nonce);
        let Some(history) = committed.get_history().filter(|_| is_new) else { return };
        let sender = Sender { seats, generation: hello.grant.get_generation(), session_id, claim_count: 0 };
        let access = self.get_access(arrival.now_us, arrival.queue_delay_us, history, sender);
        if !matches!(access, Access::Refused(_)) && !self.precedes_holder(history, sender) {
            let arrival_us = self.cold.sessions.estimate_arrival_us(hello).unwrap_or(0);
            self.handle_contact(arrival.limit_queue_delay(arrival_us), seats, committed, timers);
        }
    }

    /// Takes in a datagram from a session of `seats` that is not refused.
    #[inline(always)]
    pub fn handle_contact(&mut self, arrival: Arrival, seats: SeatSet, committed: &CommittedLog, timers: &mut Timers) {
        let Some(history) = committed.get_history() else { return };
        let Some(player) = self.players.iter_mut().find(|player| player.seats == seats) else { return };
        let (time_us, frame_us) = (arrival.get_time_us(), committed.get_frame_commit_us());
        let max_lead_us = if history.get_frame_count() == 0 { 0 } else { get_max_lead_us(history) };
        let end_room_time_us = get_room_time_us(history) + get_window_us(history) + time_us.min(frame_us + max_lead_us);
        let window = Window {
            end_room_time_us: end_room_time_us.saturating_sub(frame_us),
            end_us: time_us + get_window_us(history),
        };
        // The log shows such a contact, so it needs neither a local time nor a report.
        let is_logged = arrival.is_recent() && has_current_input(history, seats, frame_us, time_us);
        // Room time suffices while frames go on. A local time would be too late if this node's clock then stopped.
        // A replica that reads old datagrams also commits old frames, whose commit times do not date room time.
        let needs_local_time = !arrival.is_recent()
            || !is_logged
                && !is_present_in_running_log(history, seats, frame_us, time_us)
                && !arrival.is_log_on_schedule(history);
        player.direct =
            player.direct.merge(Window { end_us: if needs_local_time { window.end_us } else { 0 }, ..window });
        // If a leader was stalled for long, either the room was paused or the frame that records this does not commit.
        self.unrecorded_seats.0 |= if arrival.is_recent() || arrival.is_at_leader { seats.0 } else { 0 };
        if !is_logged
            && window.end_us > Window::from_unreported_contact(history, seats, frame_us).end_us
            && !timers.is_running(Timer::ContactReport)
        {
            timers.set(Timer::ContactReport, Some(arrival.now_us));
        }
    }

    pub fn handle_report(&mut self, now_us: u64, report: ContactReport, committed: &CommittedLog) {
        let Some(history) = committed.get_history() else { return };
        let Some(player) = self.players.iter_mut().find(|player| player.seats == report.seats) else { return };
        let end_room_time_us = limit_window_end(report.end_room_time_us, history);
        let end_us = match report.remaining_us {
            0 => self.cold.recovery.map_or(0, |recovery| recovery.convert_window_end(end_room_time_us, history)),
            remaining_us => now_us + remaining_us.min(get_window_us(history)),
        };
        player.indirect = player.indirect.merge(Window { end_room_time_us, end_us });
        self.unrecorded_seats.0 |= if is_recent_contact(report, history) { report.seats.0 } else { 0 };
    }

    /// Writes each window that outlasts the log's to the disk and to the other replicas. Returns when to repeat that.
    pub fn send_reports(
        &self,
        now_us: u64,
        committed: &CommittedLog,
        replica: &mut Replica,
        host: &mut impl Host,
    ) -> Option<u64> {
        let history = committed.get_history()?;
        let (settings, mut next_us) = (history.get_settings(), None);
        let is_following = replica.get_leader().is_some() && !replica.is_leader();
        for (index, player) in self.players.iter().enumerate() {
            let (seats, direct) = (player.seats, player.get_reported_window());
            // The frames that were queued in a pause may have advanced room time by more than local time.
            let (end_us, remaining_us) = (direct.end_us, direct.end_us.saturating_sub(now_us));
            let local_end_room_time_us = if remaining_us > 0 { get_room_time_us(history) + remaining_us } else { 0 };
            // At a slow tick rate the log cannot date a recent contact, and the replica that had it may have died.
            let is_recent =
                settings.get_frame_time_us(history.get_silent_frame_count(seats)) < get_presence_timeout_us(settings);
            let is_repeated =
                is_log_imprecise(history) && is_recent && (lacks_current_input(history, seats) || !is_following);
            let repeated_end_room_time_us = if is_repeated { player.indirect.end_room_time_us } else { 0 };
            let end_room_time_us = direct.end_room_time_us.max(local_end_room_time_us).max(repeated_end_room_time_us);
            let unreported = Window::from_unreported_contact(history, seats, committed.get_frame_commit_us());
            let is_running = is_present_in_running_log(history, seats, committed.get_frame_commit_us(), now_us);
            let is_later_in_room_time = (is_running || lacks_current_input(history, seats))
                && !history.has_all_frames()
                && end_room_time_us > get_room_time_us(history).max(unreported.end_room_time_us);
            if is_later_in_room_time && (lacks_current_input(history, seats) || is_log_imprecise(history)) {
                store_window_end(index, end_room_time_us, history, replica, host);
            }
            let is_later = is_later_in_room_time || end_us > now_us.max(unreported.end_us);
            if is_later && !(history.has_all_frames() && seats.is_subset(self.finished_seats)) {
                let is_leaderless = replica.get_leader().is_none();
                let report =
                    ContactReport { seats, end_room_time_us, remaining_us, is_leaderless, is_forwarded: false };
                // The reports of all stalled rooms would keep a full link full. They are repeated, and needed only to
                // keep a seat from expiring.
                let absence_us = history
                    .get_group_state(seats)
                    .map_or(0, |state| settings.get_frame_time_us(state.absent_frame_count));
                if !host.is_link_full() || history.has_all_frames() || absence_us >= get_window_us(history) / 2 {
                    RoomMessage::Contact(report).broadcast(replica, host);
                }
                next_us = Some(now_us + REPORT_INTERVAL_US);
            }
        }
        next_us
    }

    pub fn handle_log_changes(
        &mut self,
        now_us: u64,
        changes: LogChanges,
        committed: &CommittedLog,
        replica: &Replica,
        timers: &mut Timers,
    ) {
        let Some(history) = committed.get_history() else { return };
        if self.players.is_empty() {
            let groups = history.get_creation().seat_groups.iter();
            self.players = groups.map(|&seats| Player { seats, ..Player::default() }).collect();
        }
        let now = ClockReading { room_time_us: get_room_time_us(history), time_us: now_us };
        if !replica.is_leader() && replica.get_leader().is_some() && !history.has_all_frames() {
            // This replica may have lost its leadership in a stop that its clock has not counted.
            for player in &mut self.players {
                player.indirect.end_us = player.indirect.end_us.max(std::mem::take(&mut player.leader_end_us));
            }
        }
        if changes.has_recovered && !history.has_all_frames() {
            self.restore_windows(now, history, replica);
            timers.set(Timer::ContactReport, Some(now_us));
        }
        for (seat, state) in history.get_seats().iter().enumerate() {
            if std::mem::replace(&mut self.cold.finished_generations[seat], state.generation) != state.generation {
                self.finished_seats.0 &= !SeatSet::from_seat(seat).0;
                self.cold.hello_seats.0 &= !SeatSet::from_seat(seat).0;
                self.cold.handshake_margins.set_margin_ms(SeatSet::from_seat(seat), 0);
                // The log dates a reopening only to within a tick.
                let is_recent =
                    history.get_settings().get_frame_time_us(state.absent_frame_count) < UNREPORTED_CONTACT_US;
                let group = history.get_creation().seat_groups.iter().find(|group| group.contains(seat));
                if let Some(&seats) = group.filter(|_| replica.is_leader() && state.session_id.is_none() && is_recent) {
                    self.handle_contact(
                        Arrival { now_us, queue_delay_us: 0, is_at_leader: true, schedule: None },
                        seats,
                        committed,
                        timers,
                    );
                }
            }
        }
        if let Some(age) = changes.stop {
            self.stop_room_time(now, age, history);
        }
        if changes.has_new_absence || changes.stop.is_some() || is_log_imprecise(history) {
            timers.set(Timer::ContactReport, Some(now_us));
        }
        if history.has_ended() {
            // After a restart these entries may not be known to be committed, but what they state is true anyway.
            for payload in replica.get_log().get_payloads(history.get_length(), replica.get_log().get_length()) {
                if let Ok(Entry::Finished { seats }) = Entry::decode(payload) {
                    self.finished_seats.0 |= seats.0;
                }
            }
        }
    }

    /// Reads the windows that [`Self::send_reports`] wrote to the disk: every replica may have restarted since. A leader
    /// also gives the log's windows a local time, and reports them like its own contacts.
    fn restore_windows(&mut self, now: ClockReading, history: &History, replica: &Replica) {
        let (settings, values) = (history.get_settings(), LocalRoomState::load(replica).contact_frame_counts);
        // The latest contact shows how much of a tick had passed since the newest frame, and was no pause.
        let latest_contact_us = decode_contact(values.into_iter().fold(0, select_later_contact), settings);
        let room_time_us = latest_contact_us.clamp(now.room_time_us, now.room_time_us + settings.get_frame_time_us(1));
        self.cold.recovery = replica.is_leader().then_some(ClockReading { room_time_us, ..now });
        for player in self.players.iter_mut().filter(|_| replica.is_leader()) {
            let logged = Window::from_log(history, player.seats, now.time_us);
            // The log dates a contact up to a tick too late, so the allowances count from the earliest time that it permits.
            let error_us = get_max_log_error_us(history);
            let end_room_time_us = logged.end_room_time_us.saturating_sub(error_us);
            player.direct = player.direct.merge(Window { end_room_time_us, end_us: 0 });
            player.leader_end_us = player.leader_end_us.max(logged.end_us.saturating_sub(error_us));
        }
        let stored_contacts = self.players.iter_mut().zip(values);
        for (player, value) in stored_contacts.filter(|(_, value)| *value > 0) {
            let noted_end_us = decode_contact(value, settings) + get_window_us(history);
            let end_room_time_us = limit_window_end(noted_end_us, history);
            let end_us =
                self.cold.recovery.map_or(0, |recovery| recovery.convert_window_end(end_room_time_us, history));
            player.direct = player.direct.merge(Window { end_room_time_us, end_us: 0 });
            player.leader_end_us = player.leader_end_us.max(end_us);
        }
    }

    /// Moves what remains of each window from room time, which stops at the last frame, to local time. If that frame
    /// may be old, the log shows no return since then, so the whole window starts.
    fn stop_room_time(&mut self, now: ClockReading, age: StopAge, history: &History) {
        for player in &mut self.players {
            let end_room_time_us = match age {
                StopAge::Recent => {
                    player.get_window().merge(Window::from_log(history, player.seats, 0)).end_room_time_us
                }
                StopAge::Unknown => u64::MAX,
            };
            // The log dates a contact up to a tick too late.
            let tick_us = history.get_settings().get_frame_time_us(1);
            let is_browser = self.cold.handshake_margins.is_browser(player.seats);
            let allowance_us = if is_browser { REDIRECT_ALLOWANCE_US.saturating_sub(tick_us) } else { 0 };
            let excess_us = now.room_time_us.saturating_sub(end_room_time_us);
            let end_us = (now.convert_window_end(end_room_time_us, history) + allowance_us).saturating_sub(excess_us);
            player.indirect.end_us = player.indirect.end_us.max(end_us);
        }
    }

    /// Keeps a fast local clock from shortening the windows after the last frame. A window that has passed stays closed.
    pub fn discount_clock_drift(&mut self, now_us: u64, history: &History, replica: &Replica, host: &impl Host) {
        if !history.has_all_frames() {
            self.cold.final_drift = None;
            return;
        }
        let drift = self.cold.final_drift.get_or_insert_with(|| {
            Box::new(FinalDrift { clock_drift: ClockDrift::default(), start_us: now_us, discounted_us: 0 })
        });
        let excess_us = drift.clock_drift.measure_excess_us(now_us, now_us - drift.start_us, replica, host);
        let extension_us = excess_us.saturating_sub(drift.discounted_us);
        drift.discounted_us += extension_us;
        for player in self.players.iter_mut().filter(|player| extension_us > 0 && now_us < player.get_final_end_us()) {
            player.indirect.end_us = player.get_window().end_us + extension_us;
        }
    }

    /// Has a new leader stop the windows for `pause_us` after the last frame of `tail`, when room time no longer does that.
    pub fn discount_pause(&mut self, now_us: u64, pause_us: u64, tail: &History) {
        for player in self.players.iter_mut().filter(|player| player.get_window().end_us > 0) {
            player.leader_end_us = (player.get_window().end_us + pause_us).min(now_us + get_window_us(tail));
        }
    }

    /// Keeps `stall_us` from counting where local time is the only clock: a stall looks like a jump of that clock.
    pub fn discount_stall(&mut self, stall_us: u64, committed: &CommittedLog) {
        self.cold.sessions.discount_stall(stall_us);
        if committed.get_history().is_some_and(History::has_all_frames) {
            self.players.iter_mut().for_each(|player| player.indirect.end_us = player.get_window().end_us + stall_us);
        }
    }
}
