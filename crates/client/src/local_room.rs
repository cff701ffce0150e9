//! A room without servers: it writes the log that a leader would, on a clock of its own.

use framelog_protocol::{
    Action, Creation, End, EndReason, Entry, Feature, FrameDelta, History, Phase, Replay, RoomId, RoomSettings,
    SeatSet, SessionId, Writer,
};

use crate::log::ReceivedLog;
use crate::pacing::Playback;

/// A longer interval between two calls is a hitch or a suspension, and the match waits for it.
const MAX_CALL_INTERVAL_US: u64 = 250_000;

#[derive(Debug)]
pub(crate) struct LocalRoom {
    /// The whole log, for the replay.
    stream: Vec<u8>,
    pub is_paused: bool,
    /// The session's time at the latest call.
    call_us: Option<u64>,
    /// The time for which the match has run.
    room_time_us: u64,
    playback: Playback,
}

fn encode_entry(entry: &Entry) -> Vec<u8> {
    let mut payload = Vec::new();
    entry.encode(&mut payload);
    payload
}

/// Returns the entries that end a match in `phase`. No checksums are compared, because there is only one game.
fn list_end_entries(phase: Phase, reason: EndReason) -> impl Iterator<Item = Entry<'static>> {
    let end = End { reason, last_agreed_frame: None, reporting_seats: SeatSet::EMPTY };
    let stop = (phase == Phase::Running).then_some(Entry::Stopped(reason));
    stop.into_iter().chain((!matches!(phase, Phase::Ended(_))).then_some(Entry::Ended(end)))
}

impl LocalRoom {
    /// Starts `log` with `creation`, whose only token `session_id` holds.
    pub fn new(creation: Creation, session_id: SessionId, log: &mut ReceivedLog) -> Self {
        let (seats, playback) = (creation.seat_groups[0], Playback::new(0));
        let mut room = Self { stream: Vec::new(), is_paused: false, call_us: None, room_time_us: 0, playback };
        room.append_entry(&Entry::Created(creation), log);
        room.append_entry(&Entry::Claimed { seats, session_id }, log);
        room
    }

    fn append_entry(&mut self, entry: &Entry, log: &mut ReceivedLog) {
        let payload = encode_entry(entry);
        log.append_entry(&payload).expect("a local room appends only entries that its history accepts");
        self.stream.write_prefixed(&payload);
    }

    /// Appends those of the encoded `actions` that the log accepts now, and returns whether there were any.
    pub fn append_actions(&mut self, seats: SeatSet, actions: &[u8], log: &mut ReceivedLog) -> bool {
        let length = log.get_length();
        for action in Action::decode_all(actions) {
            if log.get_history().is_some_and(|history| history.can_accept_action(seats, &action)) {
                self.append_entry(&Entry::Action { seats, action }, log);
            }
        }
        if log.get_history().is_some_and(History::has_outcome_majority) {
            self.end_match(EndReason::Completed, log);
        }
        log.get_length() > length
    }

    /// Starts the match once the game is ready, and returns the number of frames that are due at `now_us`.
    pub fn run_ticks(&mut self, now_us: u64, log: &mut ReceivedLog) -> u32 {
        let Some(history) = log.get_history() else { return 0 };
        let (settings, is_ready) = (*history.get_settings(), history.get_seats()[0].is_ready);
        let interval_us = self.call_us.replace(now_us).map_or(0, |call_us| now_us.saturating_sub(call_us));
        if self.is_paused || history.has_ended() {
            return 0;
        }
        // A game that sleeps until each tick of a slow room is not suspended.
        self.room_time_us += interval_us.min(MAX_CALL_INTERVAL_US.max(2 * settings.get_frame_time_us(1)));
        if history.get_phase() == Phase::Waiting {
            let has_timed_out = self.room_time_us >= u64::from(settings.join_timeout_ms) * 1000;
            if settings.features.contains(Feature::ReadySignal) && !is_ready && !has_timed_out {
                return 0;
            }
            self.room_time_us = 0;
            self.append_entry(&Entry::Started, log);
        }
        self.playback.run_ticks(&settings, self.room_time_us).min(settings.frame_limit - log.get_frame_count())
    }

    /// Returns the session's time of the next tick, if the match were running from the latest call on.
    pub fn find_next_tick_us(&self, settings: &RoomSettings) -> Option<u64> {
        Some(self.call_us? + self.playback.get_next_tick_us(settings).saturating_sub(self.room_time_us))
    }

    /// Returns when `run_ticks` next has work, or may have if the game changes something.
    pub fn get_deadline_us(&self, history: &History) -> u64 {
        let deadline_us = match history.get_phase() {
            Phase::Running if !self.is_paused => self.find_next_tick_us(history.get_settings()),
            _ => self.call_us.map(|call_us| call_us + history.get_settings().get_frame_time_us(1)),
        };
        deadline_us.unwrap_or(0)
    }

    /// Appends the frame with `inputs`, those of all seats in order.
    pub fn append_frame(&mut self, inputs: &[u8], log: &mut ReceivedLog) {
        let Some(history) = log.get_history() else { return };
        let settings = *history.get_settings();
        let get_input = |seat: usize| &inputs[seat * settings.input_bytes..][..settings.input_bytes];
        let changed_seats: SeatSet =
            (0..settings.seat_count).filter(|&seat| get_input(seat) != history.get_latest_input(seat)).collect();
        let mut changed_inputs = changed_seats.iter().flat_map(get_input).copied().collect();
        history.compress_inputs(changed_seats, &mut changed_inputs);
        self.append_entry(
            &Entry::Frame(FrameDelta { kinds: None, changed_seats, changed_inputs: &changed_inputs }),
            log,
        );
        if log.get_frame_count() == settings.frame_limit {
            self.end_match(EndReason::FrameLimit, log);
        }
    }

    pub fn end_match(&mut self, reason: EndReason, log: &mut ReceivedLog) {
        list_end_entries(log.get_phase(), reason).for_each(|entry| self.append_entry(&entry, log));
    }

    /// Returns the replay file. That of a match in progress ends after its newest frame, as if the backend had ended it.
    pub fn export_replay(&self, room_id: RoomId, phase: Phase) -> Vec<u8> {
        let mut stream = self.stream.clone();
        list_end_entries(phase, EndReason::Requested).for_each(|entry| stream.write_prefixed(&encode_entry(&entry)));
        Replay::encode(room_id, &stream)
    }
}
