//! Restarts a player's reconnect window on every replica, whichever one heard the player.

use framelog_protocol::{History, SeatSet};

use super::Room;
use super::peer_input::broadcast_message;
use crate::Host;
use crate::access::get_logged_absence_us;
use crate::contact::RECONNECT_WINDOW_US;
use crate::message::RoomMessage;
use crate::seats::{Player, get_presence_timeout_us};

const REPORT_INTERVAL_US: u64 = 250_000;
/// A follower's datagram that may have been queued for longer than this does not show that its sender is still there.
pub(super) const MAX_CONTACT_QUEUE_DELAY_US: u64 = 500_000;

/// Returns whether this replica heard `player` later than `history`, which last grew at `commit_us`, shows.
#[inline]
fn has_unlogged_contact(player: &Player, history: &History, commit_us: u64) -> bool {
    let logged_deadline_us =
        (commit_us + RECONNECT_WINDOW_US).saturating_sub(get_logged_absence_us(history, player.seats));
    player.contact.local_deadline_us > logged_deadline_us + get_presence_timeout_us(history.get_settings())
        && !player.has_finished
}

impl Room {
    /// Notes a datagram from a session of `seats` that is not refused. Returns whether a report is now due.
    #[inline]
    pub(super) fn note_contact(&mut self, now_us: u64, seats: SeatSet, host: &impl Host) -> bool {
        let Some(history) = &self.committed else { return false };
        let Some(player) = self.seats.find_player(history, seats) else { return false };
        let age_us = match self.sequencer {
            Some(_) => 0,
            None => host.get_client_queue_delay_us().saturating_sub(MAX_CONTACT_QUEUE_DELAY_US),
        };
        let deadline_us = &mut player.contact.local_deadline_us;
        *deadline_us = (now_us + RECONNECT_WINDOW_US).saturating_sub(age_us).max(*deadline_us);
        if age_us == 0 {
            player.has_unrecorded_contact = true;
            player.contact.frame_count = history.get_frame_count();
        }
        let is_due = self.next_contact_report_us == u64::MAX && has_unlogged_contact(player, history, self.commit_us);
        if is_due {
            self.next_contact_report_us = now_us;
        }
        is_due
    }

    /// Takes in another replica's report that the reconnect window of `seats` lasts for `remaining_us` more.
    pub(super) fn handle_contact_report(&mut self, now_us: u64, seats: SeatSet, remaining_us: u64) {
        let Some(history) = &self.committed else { return };
        let Some(player) = self.seats.find_player(history, seats) else { return };
        let deadline_us = &mut player.contact.reported_deadline_us;
        *deadline_us = (now_us + remaining_us.min(RECONNECT_WINDOW_US)).max(*deadline_us);
        // The next frame then records the contact, which makes it durable.
        player.has_unrecorded_contact |= remaining_us + REPORT_INTERVAL_US > RECONNECT_WINDOW_US;
    }

    /// Takes in another replica's report that it heard the player of `seats` at `frame_count`, before a recovery.
    pub(super) fn handle_restored_contact(&mut self, seats: SeatSet, frame_count: u32) {
        let Some(history) = &self.committed else { return };
        let Some(player) = self.seats.find_player(history, seats) else { return };
        player.contact.restore(frame_count, history);
    }

    /// Reports each contact that the log does not show, and repeats that until it does or the window has passed.
    pub(super) fn report_contacts(&mut self, now_us: u64, host: &mut impl Host) {
        self.next_contact_report_us = u64::MAX;
        let Some(history) = &self.committed else { return };
        for (index, player) in self.seats.players.iter().enumerate() {
            let (seats, absence_us) = (player.seats, get_logged_absence_us(history, player.seats));
            let remaining_us = player.contact.local_deadline_us.saturating_sub(now_us);
            if remaining_us > 0 && has_unlogged_contact(player, history, self.commit_us) {
                self.next_contact_report_us = now_us + REPORT_INTERVAL_US;
                if !history.has_ended() && absence_us > 0 {
                    self.replica.set_note(index, player.contact.frame_count.max(self.replica.get_note(index)), host);
                }
                broadcast_message(&self.replica, RoomMessage::Contact { seats, remaining_us }, host);
            }
            if !history.has_ended() && player.contact.get_restored_age_us(history) < absence_us.min(RECONNECT_WINDOW_US)
            {
                self.next_contact_report_us = now_us + REPORT_INTERVAL_US;
                let frame_count = player.contact.restored_frame_count;
                broadcast_message(&self.replica, RoomMessage::RestoredContact { seats, frame_count }, host);
            }
        }
    }

    /// Restarts the windows of the contacts that [`Self::report_contacts`] has noted on disk. Call it when a recovery
    /// is committed: every replica may have restarted, and so forgotten them.
    pub(super) fn restore_contacts(&mut self, now_us: u64) {
        let Some(history) = self.committed.as_ref().filter(|history| !history.has_ended()) else { return };
        self.seats.initialize(history);
        for (index, player) in self.seats.players.iter_mut().enumerate() {
            player.contact.recovery = self.sequencer.is_some().then_some((history.get_frame_count(), now_us));
            let frame_count = self.replica.get_note(index);
            if frame_count > 0 {
                player.contact.restore(frame_count, history);
                self.next_contact_report_us = now_us;
            }
        }
    }

    /// Returns whether a player whose game lacks the last frame is still within its reconnect window.
    pub fn has_unfinished_players(&self, now_us: u64) -> bool {
        self.seats.players.iter().any(|player| !player.has_finished && now_us < player.contact.get_deadline_us())
    }
}
