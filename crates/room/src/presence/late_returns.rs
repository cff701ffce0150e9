//! A seat is kept beyond its window while a slow browser's handshakes may be under way. A return that has needed less
//! time for its own must not gain from that. See `journal/seats/dating-contacts.md`.

use framelog_protocol::{GatewayHeader, Hello, SeatSet};

use super::handshake_margins::calculate_extension_us;
use super::{Arrival, Presence, is_absent};
use crate::committed::CommittedLog;
use crate::sequencer::Schedule;

impl Presence {
    /// Returns whether a datagram of `seats` belongs to a return that began after their window, while they are still kept.
    /// `hello` is its content, if it is one.
    pub fn is_late_return(
        &self,
        arrival: Arrival,
        (header, hello): (Option<GatewayHeader>, Option<&Hello>),
        seats: SeatSet,
        committed: &CommittedLog,
    ) -> bool {
        let seat_extension_us = self.cold.handshake_margins.get_extension_us(seats);
        let history = committed.get_history().filter(|_| seat_extension_us > 0);
        let Some((history, player)) = history.zip(self.find_player(seats)) else { return false };
        let time_us = arrival.now_us.saturating_sub(arrival.queue_delay_us);
        let extension_us = match header {
            None => 0,
            Some(GatewayHeader::NewConnection { round_trip_ms }) => calculate_extension_us(round_trip_ms),
            Some(GatewayHeader::Probe) => {
                let undelayed_us = hello.and_then(|hello| self.cold.sessions.estimate_arrival_us(hello));
                time_us.saturating_sub(undelayed_us.unwrap_or(0))
            }
        };
        if history.has_all_frames() {
            // Afterwards the session is refused.
            let end_us = player.get_final_end_us();
            return (end_us + extension_us..end_us + seat_extension_us).contains(&time_us);
        }
        // A follower commits a frame later than its leader, and room time stops in a pause.
        let schedule = arrival.schedule.filter(|_| arrival.is_log_on_schedule(history));
        let get_due_us =
            |schedule: Schedule| schedule.get_due_us(history.get_settings(), history.get_frame_count() - 1);
        is_absent(history, seats)
            && history.get_group_state(seats).is_some_and(|state| !state.is_closed())
            && self.get_window_end_us(history, schedule.map_or(time_us, get_due_us), seats) + extension_us <= time_us
    }
}
