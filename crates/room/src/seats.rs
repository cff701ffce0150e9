//! What one replica has heard from each token's holder. It is soft state, which a successor rebuilds from resends.

use framelog_protocol::{History, MemberId, RoomSettings, SeatSet, SessionId, SlotKind, Upstream};
use framelog_replication::WitnessReport;

use crate::contact::Contact;
use crate::deadline::LatenessBudget;
use crate::input_buffer::{FrameArrivals, InputBuffer};

/// Relayed messages share the peer socket with heartbeats, so one token's are limited to this interval on average.
const RELAY_INTERVAL_US: u64 = 2_000;
/// Covers the messages that a link releases together after it held them for a second.
const RELAY_BURST_COUNT: u64 = 64;

/// Returns how long a client may be silent before it counts as absent and its stream stops.
#[inline]
pub(crate) fn get_presence_timeout_us(settings: &RoomSettings) -> u64 {
    if settings.tick_hz >= 10 { 250_000 } else { 2_500_000 / u64::from(settings.tick_hz) }
}

/// The state of the seats of one token.
#[derive(Clone, Debug, Default)]
pub(crate) struct Player {
    pub seats: SeatSet,
    /// The session whose inputs are in the buffer.
    session_id: Option<SessionId>,
    /// The player counts as heard before this time.
    pub present_until_us: u64,
    pub is_playing: bool,
    /// After an absence the player's clock may be wrong. It is not waited for before this time or its first input.
    pub returning_until_us: u64,
    /// The player was heard and no frame has recorded that yet, as in a pause. The next frame restarts its reconnect
    /// window even if the player is silent again by then.
    pub has_unrecorded_contact: bool,
    /// The frames that this leader has closed since the latest contact. Stalls prolong presence, but not this count.
    pub silent_frame_count: u32,
    pub wait_tolerance_us: u64,
    pub lateness_budget: LatenessBudget,
    /// The follower that relays this player's messages and since when, while no message arrives directly.
    pub relay: Option<(MemberId, u64)>,
    /// The epoch that the latest testimony was asked for, and the testimony.
    pub witness: Option<(u64, WitnessReport)>,
    /// In an ended room: the end of the reconnect window that was running at the end.
    pub access_deadline_us: u64,
    pub contact: Contact,
    /// A session's game has had the last frame. A follower may hear this before it learns of the commit.
    pub has_finished: bool,
    /// The time up to which this replica has spent the player's budget of relayed messages.
    relay_spent_until_us: u64,
}

impl Player {
    #[inline]
    pub fn is_present(&self, now_us: u64) -> bool {
        now_us < self.present_until_us
    }

    /// Returns whether one more message may be relayed now, and counts it if so.
    pub fn take_relay_budget(&mut self, now_us: u64) -> bool {
        let is_available = self.relay_spent_until_us <= now_us + RELAY_BURST_COUNT * RELAY_INTERVAL_US;
        if is_available {
            self.relay_spent_until_us = self.relay_spent_until_us.max(now_us) + RELAY_INTERVAL_US;
        }
        is_available
    }
}

#[derive(Debug, Default)]
pub(crate) struct Seats {
    /// One for each seat group, from the time that entry 0 is known.
    pub players: Vec<Player>,
    /// Allocated by the first input, which a follower seldom gets.
    pub inputs: Option<Box<InputBuffer>>,
}

impl Seats {
    /// Returns the player of `seats`, or `None` if the room has no such seat group.
    #[inline]
    pub fn find_player(&mut self, history: &History, seats: SeatSet) -> Option<&mut Player> {
        self.initialize(history);
        self.players.iter_mut().find(|player| player.seats == seats)
    }

    #[inline]
    pub fn initialize(&mut self, history: &History) {
        if self.players.is_empty() {
            let groups = history.get_creation().seat_groups.iter();
            self.players = groups.map(|&seats| Player { seats, ..Player::default() }).collect();
        }
    }

    #[inline]
    pub fn get_arrivals(&self, frame: u32) -> FrameArrivals {
        self.inputs.as_ref().map(|inputs| inputs.get_arrivals(frame)).unwrap_or_default()
    }

    /// Takes in a message from the session that holds `seats` in `history`.
    #[inline]
    pub fn handle_upstream(
        &mut self,
        now_us: u64,
        history: &History,
        seats: SeatSet,
        session_id: SessionId,
        upstream: &Upstream,
    ) {
        let settings = history.get_settings();
        let Some(player) = self.find_player(history, seats) else { return };
        player.present_until_us = now_us + get_presence_timeout_us(settings);
        player.is_playing = upstream.is_playing;
        player.has_unrecorded_contact = true;
        player.lateness_budget.handle_message(now_us);
        player.wait_tolerance_us = u64::from(upstream.wait_tolerance_2ms) * 2000;
        if player.session_id.replace(session_id) != Some(session_id) {
            self.inputs.iter_mut().for_each(|inputs| inputs.clear(seats));
        }
        if let Some(runs) = upstream.inputs {
            let inputs = self.inputs.get_or_insert_with(|| Box::new(InputBuffer::new(settings)));
            inputs.insert(seats, runs, history.get_frame_count());
        }
    }

    /// Discards the inputs of sessions that have lost their seats in `history` since this replica last heard them.
    pub fn discard_superseded_inputs(&mut self, history: &History) {
        let Some(inputs) = &mut self.inputs else { return };
        for player in &self.players {
            if history.get_group_state(player.seats).is_none_or(|state| state.session_id != player.session_id) {
                inputs.clear(player.seats);
            }
        }
    }

    /// Keeps the last `stall_us`, in which this replica did not run, from counting as any player's silence.
    pub fn discount_stall(&mut self, now_us: u64, stall_us: u64, settings: &RoomSettings) {
        let latest_us = now_us + get_presence_timeout_us(settings);
        for player in self.players.iter_mut().filter(|player| player.is_present(now_us - stall_us)) {
            player.present_until_us = player.present_until_us.max((player.present_until_us + stall_us).min(latest_us));
        }
    }

    /// Counts every player whom `history` last showed as connected as heard at `now_us`. A leader that was not
    /// sequencing, or not leading, has no evidence of an absence.
    pub fn assume_presence(&mut self, now_us: u64, history: &History) {
        self.initialize(history);
        for player in &mut self.players {
            let Some(seat) = player.seats.iter().next() else { continue };
            let kind = history.get_slot_kinds().get(seat);
            if history.get_seats()[seat].session_id.is_some() && matches!(kind, SlotKind::Input | SlotKind::Late) {
                player.is_playing |= kind == SlotKind::Input && !player.is_present(now_us);
                player.present_until_us = now_us + get_presence_timeout_us(history.get_settings());
            }
        }
    }
}
