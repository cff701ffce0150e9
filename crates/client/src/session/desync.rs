//! How a game keeps the evidence of a desync. See `journal/clients/desync-dumps.md`.

use framelog_protocol::History;

use super::{ActionError, Session};
use crate::{DesyncDump, MAX_RETAINED_STATE_BYTES};

impl Session {
    /// Keeps a copy of the serialized `state` after `frame` for as long as a desync can name that frame. Call it with
    /// each answer to [`Request::ReportChecksum`](crate::Request::ReportChecksum), for the state in its slot.
    pub fn retain_state(&mut self, frame: u32, state: &[u8]) -> Result<(), ActionError> {
        if frame >= self.rollback.get_confirmed_frame_count() {
            return Err(ActionError::UnconfirmedFrame { frame });
        }
        if state.len() > MAX_RETAINED_STATE_BYTES {
            let (byte_count, maximum) = (state.len(), MAX_RETAINED_STATE_BYTES);
            return Err(ActionError::TooLarge { field: "state", byte_count, maximum });
        }
        // No later state displaces that of a desync.
        if self.log.get_history().and_then(History::get_desync).is_none_or(|desync| frame <= desync.frame) {
            // The leader waits for an outage, and as long again for the catch-up.
            let max_delay_frames = 2 * self.settings.count_frames(self.settings.get_reconnect_window_us());
            self.retained_states.get_or_insert_default().insert_state(frame, state, max_delay_frames);
        }
        Ok(())
    }

    /// Returns this game's side of the desync that [`Event::Desync`](crate::Event::Desync) reports. It is `None` without
    /// one, and while the game has not [retained](Self::retain_state) the state of its frame, as during a catch-up.
    pub fn create_desync_dump(&self) -> Option<DesyncDump> {
        let frame = self.log.get_history()?.get_desync()?.frame;
        let (state, previous_state) = self.retained_states.as_ref()?.find_states(frame)?;
        Some(DesyncDump {
            room_id: self.get_room_id(),
            local_seats: self.get_local_seats(),
            state: state.clone(),
            previous_state: previous_state.cloned(),
        })
    }
}
