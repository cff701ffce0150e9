//! The time that a browser's return takes before any server hears it: that of its TCP, TLS and WebSocket handshakes.
//!
//! A seat is kept for the handshakes at its player's latest round trip. Only the leader measures that, so it reports the
//! allowance while that player is absent. A datagram has only the allowance of the handshakes that have preceded it.
//! See `journal/browsers/browser-handshakes-cost-the-seat.md`.

use framelog_protocol::{History, MAX_SEAT_COUNT, SeatSet};
use framelog_replication::Replica;

use super::{EXPIRY_MARGIN_US, MAX_EXCESS_US, REDIRECT_ALLOWANCE_US, is_absent};
use crate::Host;
use crate::message::RoomMessage;

/// A browser's attempts are up to this far apart.
const ATTEMPT_MARGIN_US: u64 = 700_000;
const MAX_HANDSHAKE_COUNT: u64 = 3;
/// A return can need one handshake less, and must be refused if it starts this long after the window.
const MAX_ATTEMPT_DELAY_US: u64 = 900_000;
const MAX_ROUND_TRIP_US: u64 = 650_000;
/// The time after the window that every browser has.
const MIN_ALLOWANCE_US: u64 = EXPIRY_MARGIN_US + REDIRECT_ALLOWANCE_US;
const _: () = assert!(MAX_ROUND_TRIP_US < MAX_ATTEMPT_DELAY_US && MAX_ATTEMPT_DELAY_US < MAX_EXCESS_US);

/// The allowance of each seat in milliseconds, or 0 unless its player is known to use a browser.
#[derive(Debug, Default)]
pub(crate) struct HandshakeMargins([u16; MAX_SEAT_COUNT]);

fn calculate_margin_ms(round_trip_us: u64) -> u16 {
    let round_trip_us = round_trip_us.min(MAX_ROUND_TRIP_US);
    let allowance_us =
        ATTEMPT_MARGIN_US.min(MAX_ATTEMPT_DELAY_US - round_trip_us) + MAX_HANDSHAKE_COUNT * round_trip_us;
    (allowance_us.max(MIN_ALLOWANCE_US) / 1000) as u16
}

/// Returns by how much the allowance for handshakes of `round_trip_ms` exceeds the one that every browser has.
pub(super) fn calculate_extension_us(round_trip_ms: u16) -> u64 {
    u64::from(calculate_margin_ms(u64::from(round_trip_ms) * 1000)) * 1000 - MIN_ALLOWANCE_US
}

impl HandshakeMargins {
    fn get_margin_ms(&self, seats: SeatSet) -> u16 {
        seats.iter().next().map_or(0, |seat| self.0[seat])
    }

    pub fn is_browser(&self, seats: SeatSet) -> bool {
        self.get_margin_ms(seats) > 0
    }

    /// Like [`calculate_extension_us`], at the latest round trip of `seats`.
    pub fn get_extension_us(&self, seats: SeatSet) -> u64 {
        (u64::from(self.get_margin_ms(seats)) * 1000).saturating_sub(MIN_ALLOWANCE_US)
    }

    pub fn set_margin_ms(&mut self, seats: SeatSet, margin_ms: u16) {
        seats.iter().for_each(|seat| self.0[seat] = margin_ms);
    }

    pub fn handle_hello(&mut self, seats: SeatSet, has_transport_handshake: bool) {
        let margin_ms = self.get_margin_ms(seats).max(calculate_margin_ms(0));
        self.set_margin_ms(seats, if has_transport_handshake { margin_ms } else { 0 });
    }

    /// Updates the allowance of each browser that is absent in `history`, and sends it to the other replicas if it exceeds
    /// what they grant anyway.
    pub fn report_absent_seats(
        &mut self,
        history: &History,
        mut find_round_trip_us: impl FnMut(SeatSet) -> Option<u64>,
        replica: &Replica,
        host: &mut impl Host,
    ) {
        for &seats in &history.get_creation().seat_groups {
            let is_open = || history.get_group_state(seats).is_some_and(|state| !state.is_closed());
            if !is_absent(history, seats) || !is_open() || !self.is_browser(seats) {
                continue;
            }
            let margin_ms = find_round_trip_us(seats).map_or(self.get_margin_ms(seats), calculate_margin_ms);
            self.set_margin_ms(seats, margin_ms);
            if margin_ms > calculate_margin_ms(0) {
                RoomMessage::HandshakeMargin { seats, margin_ms }.broadcast(replica, host);
            }
        }
    }
}
