//! What one replica has heard from each token's holder. It is soft state, which a successor rebuilds from resends.

use framelog_protocol::{History, RoomSettings, SeatSet, SeatStatus, SessionId, SlotKind, Upstream};
use smallvec::SmallVec;

use super::input_buffer::{FrameArrivals, InputBuffer};
use crate::message::Sender;
use crate::presence::Presence;

/// The time that a returning player gets to align its clock.
const RETURN_SYNC_US: u64 = 1_000_000;
/// A hello or another replica's report is dated only by the frame after it. It counts for this many frames less than a
/// message, so that the first absent frame starts no reconnect window later than a message would.
const INDIRECT_CONTACT_MARGIN_FRAMES: u32 = 2;

/// Returns how long a client may be silent before it counts as absent and its stream stops. It is at least twice
/// `max_wait_ms`, so that a longer spike costs only its first inputs.
#[inline]
pub(crate) fn get_presence_timeout_us(settings: &RoomSettings) -> u64 {
    let min_timeout_us = if settings.tick_hz >= 10 { 250_000 } else { 2_500_000 / u64::from(settings.tick_hz) };
    min_timeout_us.max(u64::from(settings.max_wait_ms) * 2000)
}

/// Returns the most frames after a contact that record a player as connected.
#[inline]
fn get_presence_frame_count(settings: &RoomSettings) -> u32 {
    settings.count_frames(get_presence_timeout_us(settings)) + 1
}

/// The state of the seats of one token.
#[derive(Clone, Debug)]
struct Player {
    seats: SeatSet,
    /// The session whose inputs are in the buffer, if any are.
    session_id: SessionId,
    /// The player counts as heard before this time.
    present_until_us: u64,
    /// After an absence the player's clock may be wrong. It is not waited for before this time or its first input.
    returning_until_us: u64,
    is_playing: bool,
    /// A message has arrived since the latest frame closed.
    has_new_message: bool,
    /// The latest contact was no message of the holder to this replica, so `present_until_us` does not cover it.
    has_indirect_contact: bool,
    /// The frames that have closed since the latest contact. Stalls prolong presence, but not this count.
    silent_frame_count: u16,
    wait_tolerance_2ms: u8,
}

const _: () = assert!(size_of::<Player>() <= 32, "each frame reads every player, so two share a cache line");

impl Player {
    fn new(seats: SeatSet) -> Self {
        Self {
            seats,
            session_id: SessionId(0),
            present_until_us: 0,
            returning_until_us: 0,
            is_playing: false,
            has_new_message: false,
            has_indirect_contact: false,
            silent_frame_count: 0,
            wait_tolerance_2ms: 0,
        }
    }

    #[inline]
    fn is_present(&self, now_us: u64) -> bool {
        now_us < self.present_until_us
    }
}

#[derive(Debug, Default)]
pub(crate) struct Inputs {
    /// One for each seat group, from the first message or takeover on.
    players: SmallVec<[Player; 4]>,
    /// Allocated by the first input, which a follower seldom gets.
    buffer: Option<InputBuffer>,
}

impl Inputs {
    #[inline]
    pub fn prefetch_frame(&self, frame: u32) {
        self.buffer.iter().for_each(|buffer| buffer.prefetch_frame(frame));
    }

    /// Iterates over the seats of each player who counts as heard.
    pub fn iter_present(&self, now_us: u64) -> impl Iterator<Item = SeatSet> + Clone {
        self.players.iter().filter(move |player| player.is_present(now_us)).map(|player| player.seats)
    }

    /// Takes in a message from the session that holds its seats in `history`.
    #[inline(always)]
    pub fn handle_upstream(&mut self, now_us: u64, history: &History, sender: Sender, upstream: &Upstream) {
        if self.players.is_empty() {
            self.initialize(history);
        }
        let (Sender { seats, session_id, .. }, settings) = (sender, history.get_settings());
        let Some(player) = self.players.iter_mut().find(|player| player.seats == seats) else { return };
        player.present_until_us = now_us + get_presence_timeout_us(settings);
        player.is_playing = upstream.is_playing;
        player.has_new_message = true;
        player.wait_tolerance_2ms = upstream.wait_tolerance_2ms;
        if player.session_id != session_id {
            player.session_id = session_id;
            self.buffer.iter_mut().for_each(|buffer| buffer.clear(seats));
        }
        if let Some(runs) = upstream.inputs {
            let buffer = self.buffer.get_or_insert_with(|| InputBuffer::new(settings));
            buffer.insert(seats, upstream.unchanged_frame_count, runs, history);
        }
    }

    #[cold]
    fn initialize(&mut self, history: &History) {
        if self.players.is_empty() {
            self.players = history.get_creation().seat_groups.iter().copied().map(Player::new).collect();
        }
    }

    #[inline]
    pub(super) fn has_player(&self, seats: SeatSet) -> bool {
        self.players.iter().any(|player| player.seats == seats)
    }

    #[inline]
    pub(super) fn get_arrivals(&self, frame: u32) -> FrameArrivals {
        self.buffer.as_ref().map(|buffer| buffer.get_arrivals(frame)).unwrap_or_default()
    }

    /// Returns the inputs of all seats. Only those of `get_arrivals(frame).received` are valid.
    #[inline]
    pub(super) fn get_inputs(&self, frame: u32) -> &[u8] {
        self.buffer.as_ref().map_or(&[], |buffer| buffer.get_inputs(frame))
    }

    /// Returns the seats that have not answered for the frame after `tail`, and are expected to.
    #[inline]
    pub(super) fn find_awaited_seats(&self, now_us: u64, tail: &History) -> SeatSet {
        let arrivals = self.get_arrivals(tail.get_frame_count());
        let is_awaited = |player: &&Player| {
            !player.seats.is_subset(arrivals.received)
                && !player.seats.is_subset(arrivals.skipped)
                && tail.get_group_state(player.seats).is_some_and(|state| state.status == SeatStatus::Claimed)
                && player.is_playing
                && player.is_present(now_us)
                && now_us >= player.returning_until_us
        };
        SeatSet(self.players.iter().filter(is_awaited).fold(0, |bits, player| bits | player.seats.0))
    }

    /// Returns the longest wait for `late_seats` that freezes no other player, if another is playing.
    pub(super) fn get_other_player_tolerance_us(&self, now_us: u64, late_seats: SeatSet) -> Option<u64> {
        let is_other_player =
            |other: &&Player| other.seats != late_seats && other.is_playing && other.is_present(now_us);
        self.players.iter().filter(is_other_player).map(|other| u64::from(other.wait_tolerance_2ms) * 2000).min()
    }

    /// Keeps `seats` from being waited for again until they are heard.
    pub(super) fn stop_awaiting(&mut self, seats: SeatSet) {
        self.players.iter_mut().for_each(|player| player.is_playing &= !player.seats.is_subset(seats));
    }

    /// Notes that the frame after `tail` closes, and returns the seats that it records as connected, and those that have its
    /// input but have been silent for the presence timeout. `contacted_seats` have reached some replica since the previous
    /// frame. With `is_queued`, the frame is one of those that close at once after a pause, so no player had time for a message.
    #[inline]
    pub(super) fn finish_frame(
        &mut self,
        now_us: u64,
        tail: &History,
        contacted_seats: SeatSet,
        is_queued: bool,
    ) -> (SeatSet, SeatSet) {
        let (settings, received) = (tail.get_settings(), self.get_arrivals(tail.get_frame_count()).received);
        let presence_frame_count = get_presence_frame_count(settings);
        let (mut present_seats, mut silent_seats) = (SeatSet::EMPTY, SeatSet::EMPTY);
        for player in &mut self.players {
            let is_present = player.is_present(now_us);
            let has_message = std::mem::take(&mut player.has_new_message);
            let has_contact = has_message || player.seats.is_subset(contacted_seats);
            let is_heard = has_contact || (is_queued && player.silent_frame_count == 0);
            player.silent_frame_count = if is_heard { 0 } else { player.silent_frame_count.saturating_add(1) };
            player.has_indirect_contact = !has_message && (has_contact || player.has_indirect_contact);
            let silent_frame_count = u32::from(player.silent_frame_count);
            let is_in_contact = has_contact
                || (is_present && silent_frame_count <= presence_frame_count)
                || (player.has_indirect_contact
                    && silent_frame_count + INDIRECT_CONTACT_MARGIN_FRAMES < presence_frame_count);
            present_seats.0 |= if is_in_contact { player.seats.0 } else { 0 };
            if player.seats.is_subset(received) {
                player.returning_until_us = 0;
                silent_seats.0 |= if is_present || has_contact { 0 } else { player.seats.0 };
            } else if !is_present {
                player.returning_until_us = now_us + RETURN_SYNC_US;
            }
        }
        (present_seats, silent_seats)
    }

    /// Discards the inputs of sessions that have lost their seats in `tail` since this replica last heard them, and
    /// counts silence from the latest contact in `presence` or the log. A player who has no input in the latest frame
    /// may still be returning.
    pub(super) fn prepare_takeover(&mut self, now_us: u64, tail: &History, presence: &Presence) {
        self.initialize(tail);
        for player in &mut self.players {
            let present_frame_count = presence.count_present_frames(tail, player.seats);
            let silent_frame_count = get_presence_frame_count(tail.get_settings()).saturating_sub(present_frame_count);
            (player.has_new_message, player.silent_frame_count) = (false, silent_frame_count as u16);
            player.has_indirect_contact = false;
            let has_input = player.seats.iter().all(|seat| tail.get_slot_kinds().get(seat) == SlotKind::Input);
            if tail.get_frame_count() > 0 && !has_input {
                player.returning_until_us = now_us + RETURN_SYNC_US;
            }
            if tail.get_group_state(player.seats).is_none_or(|state| state.session_id != Some(player.session_id)) {
                self.buffer.iter_mut().for_each(|buffer| buffer.clear(player.seats));
            }
        }
        self.assume_presence(now_us, tail);
    }

    /// Keeps the last `stall_us`, in which this replica did not run, from counting as any player's silence.
    pub(super) fn discount_stall(&mut self, now_us: u64, stall_us: u64, settings: &RoomSettings) {
        let latest_us = now_us + get_presence_timeout_us(settings);
        for player in self.players.iter_mut().filter(|player| player.is_present(now_us - stall_us)) {
            player.present_until_us = player.present_until_us.max((player.present_until_us + stall_us).min(latest_us));
        }
    }

    /// Counts every player whom `history` last showed as connected as heard at `now_us`. A leader that was not
    /// sequencing, or not leading, has no evidence of an absence.
    pub(super) fn assume_presence(&mut self, now_us: u64, history: &History) {
        for player in &mut self.players {
            let Some(seat) = player.seats.iter().next() else { continue };
            let kind = history.get_slot_kinds().get(seat);
            let is_connected =
                matches!(kind, SlotKind::Input | SlotKind::Late) && history.get_silent_frame_count(player.seats) == 0;
            if history.get_seats()[seat].session_id.is_some() && is_connected {
                player.is_playing |= kind == SlotKind::Input && !player.is_present(now_us);
                player.present_until_us = now_us + get_presence_timeout_us(history.get_settings());
            }
        }
    }
}
