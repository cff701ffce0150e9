//! A local session: one that plays all seats of a room in its own process, with the calls of a live session.

use framelog_protocol::{
    AddressList, ClientKey, Creation, EndReason, Grant, KeyId, MAX_METADATA_BYTES, RoomId, RoomSettings, SeatSet, Token,
};

use super::{ActionError, JoinError, Lifecycle, Session};
use crate::config::check_range;
use crate::local_room::LocalRoom;
use crate::rollback::StepLimits;
use crate::{AdvanceReport, ConfigError, Observer, SessionConfig};

impl Session {
    /// Creates a session that plays all seats without a server, for a training mode, a match against bots or a test. It
    /// sends no datagram and never rolls back. Its clock starts with the first `advance`.
    pub fn new_local(settings: RoomSettings, metadata: &str, config: SessionConfig) -> Result<Self, JoinError> {
        settings.validate().map_err(ConfigError::from)?;
        let metadata_bytes = metadata.len().try_into().unwrap_or(u32::MAX);
        check_range("the byte count of metadata", metadata_bytes, 0, MAX_METADATA_BYTES as u32)?;
        let seats = SeatSet::from_count(settings.seat_count);
        let token = Token {
            key_id: KeyId(0),
            room_id: RoomId(0),
            grant: Grant::Player { seats, generation: 0 },
            settings,
            client_key: ClientKey([0; _]),
            addresses: AddressList::default(),
            bootstrap_name: None,
            gateway_ports: None,
        };
        let mut session = Self::create(token, None, config, [0; _], 0)?;
        let seat_groups = [seats].into_iter().collect();
        let creation = Creation { seat_groups, metadata: metadata.into(), ..Creation::new(settings, 0) };
        let room = LocalRoom::new(creation, session.connections.get_session_id(), &mut session.log);
        (session.local_room, session.is_seated) = (Some(Box::new(room)), true);
        Ok(session)
    }

    /// Stops or continues the clock of a local session. Keep running the loop meanwhile.
    pub fn set_paused(&mut self, is_paused: bool) -> Result<(), ActionError> {
        self.local_room.as_mut().map(|room| room.is_paused = is_paused).ok_or(ActionError::NotLocalSession)
    }

    /// Returns the replay file of a local session's frames so far. The match continues.
    pub fn export_replay(&self) -> Result<Vec<u8>, ActionError> {
        let room = self.local_room.as_ref().ok_or(ActionError::NotLocalSession)?;
        Ok(room.export_replay(self.get_room_id(), self.log.get_phase()))
    }

    /// Logs the queued commands that the room's budget admits, and any other action.
    fn log_local_actions(&mut self) {
        let seats = self.get_local_seats();
        let Some((room, outbox)) = self.local_room.as_mut().zip(self.outbox.as_mut()) else { return };
        while let Some(history) = self.log.get_history() {
            outbox.remove_logged_commands(history, seats);
            let actions = outbox.poll_actions(0, 0, (history, seats), None);
            if !room.append_actions(seats, &actions, &mut self.log) {
                return;
            }
        }
    }

    pub(super) fn leave_local_room(&mut self) {
        self.log_local_actions();
        self.local_room.iter_mut().for_each(|room| room.end_match(EndReason::Abandoned, &mut self.log));
    }

    pub(super) fn find_local_deadline_us(&self) -> Option<u64> {
        let (room, history) = self.local_room.as_ref().zip(self.log.get_history())?;
        Some(if history.has_ended() { self.now_us } else { room.get_deadline_us(history) })
    }

    #[inline(never)]
    pub(super) fn advance_local(&mut self, now_us: u64, observer: &mut impl Observer) -> AdvanceReport {
        self.now_us = self.now_us.max(now_us);
        if self.lifecycle != Lifecycle::Active {
            let frame = self.rollback.get_frame();
            return AdvanceReport { frame, confirmed_frame_count: frame, ..AdvanceReport::default() };
        }
        self.presses.expire_presses(now_us, self.clock.get_tick_us());
        self.log_local_actions();
        let Some(room) = &mut self.local_room else { return AdvanceReport::default() };
        let tick_count = room.run_ticks(now_us, &mut self.log);
        for frame in (self.log.get_frame_count()..).take(tick_count as usize) {
            self.presses.sample_until(&mut self.local_inputs, frame + 1, observer);
            room.append_frame(self.local_inputs.get_input(frame).expect("the frame was just sampled"), &mut self.log);
        }
        self.input_delay.skip_transition();
        let (frame_count, has_ended) = (self.log.get_frame_count(), self.log.has_ended());
        let due_frame = frame_count.saturating_sub(if has_ended { 0 } else { self.input_delay.get_frames() });
        let confirmed_end = due_frame.min(self.rollback.get_frame() + self.config.catch_up_frames_per_advance);
        let limits = StepLimits { confirmed_end, predicted_end: 0, match_end: frame_count, unsaved_end: 0 };
        let report = self.rollback.step(&mut self.log.queue, &self.local_inputs, &mut self.presses, limits);
        if has_ended && report.frame == frame_count {
            self.lifecycle = Lifecycle::Ended;
        }
        AdvanceReport { tick_count, ..report }
    }
}
