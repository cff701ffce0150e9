//! What one client experiences: when it is online, and its freezes, misses, latency, gaps and catch-ups.

use std::net::SocketAddr;

use framelog_scenario::{Direction, PROBE_PROFILE};

use super::attempts::AttemptTracker;
use super::sent_inputs::SentInput;
use super::stalls::StallTracker;
use crate::series::Interval;
use crate::summary::{Absence, ClientSummary, Outcome, Rebind};
use crate::{AbsenceKind, ClientInfo, Role, RoomInfo};

/// Gaps that begin this long after a rebind are attributed to it.
const REBIND_WINDOW_US: u64 = 500_000;
/// A freeze accounts for a skipped frame that is confirmed within this time.
const FREEZE_CREDIT_LIFETIME_US: u64 = 2_000_000;

/// The state of an online player.
#[derive(Clone, Copy)]
struct Online {
    since_us: u64,
    /// When the next frame must be simulated to keep up with the wall clock.
    frame_due_us: u64,
    last_receipt_us: Option<u64>,
}

pub(super) struct PlayerTracker {
    pub summary: ClientSummary,
    period_us: u64,
    is_probe: bool,
    online: Option<Online>,
    /// The first frame whose input counts as missed or not, in the current online interval.
    first_counted_frame: Option<u32>,
    /// The game has simulated the last frame of the match, so it cannot freeze any more.
    has_simulated_last_frame: bool,
    /// The latest simulated frame filled the prediction window.
    is_window_full: bool,
    absence_depth: u32,
    has_input_confirmed_since_return: bool,
    /// Recent freezes that have not yet accounted for a skipped frame.
    freeze_credit: u32,
    last_freeze_us: u64,
    attempts: AttemptTracker,
    stalls: StallTracker,
    measures_stalls: bool,
    /// When the latest packet entered the emulated downlink.
    packet_arrival_us: Option<u64>,
    /// The same for the latest packet with a log entry.
    entry_arrival_us: Option<u64>,
    /// The time that the newest frame spent in the emulated downlink.
    downlink_delay_us: u64,
    frame_delivery_deadline_us: u64,
}

impl PlayerTracker {
    pub fn new(now_us: u64, info: ClientInfo, room: &RoomInfo, period_us: u64, room_created_us: u64) -> Self {
        Self {
            measures_stalls: !info.is_faulty && !room.is_hot,
            summary: ClientSummary::new(now_us, info, room),
            period_us,
            is_probe: room.arrival.is_probe,
            online: None,
            first_counted_frame: None,
            has_simulated_last_frame: false,
            is_window_full: false,
            absence_depth: 0,
            has_input_confirmed_since_return: false,
            freeze_credit: 0,
            last_freeze_us: 0,
            attempts: AttemptTracker::new(now_us, room_created_us),
            stalls: StallTracker::new(period_us),
            packet_arrival_us: None,
            entry_arrival_us: None,
            downlink_delay_us: 0,
            frame_delivery_deadline_us: u64::MAX,
        }
    }

    #[inline]
    pub fn is_online(&self) -> bool {
        self.online.is_some()
    }

    /// Returns whether the client is seated and its link and process are up.
    pub fn is_connected(&self) -> bool {
        self.summary.joined_us.is_some() && self.summary.outcome.is_none() && self.absence_depth == 0
    }

    fn go_online(&mut self, now_us: u64) {
        if self.summary.is_measured && self.summary.outcome.is_none() {
            self.online =
                Some(Online { since_us: now_us, frame_due_us: now_us + self.period_us, last_receipt_us: None });
        }
    }

    /// Ends the online interval, and with it any freeze or gap in progress.
    fn go_offline(&mut self, now_us: u64) {
        self.count_freezes(now_us);
        self.record_gap(now_us);
        self.stalls.end_wait(now_us.saturating_sub(self.downlink_delay_us).min(self.frame_delivery_deadline_us));
        if let Some(online) = self.online.take() {
            self.summary.online.push(Interval::new(online.since_us, now_us));
        }
    }

    /// Counts a freeze for each whole tick by which the simulation is behind the wall clock.
    #[inline]
    fn count_freezes(&mut self, now_us: u64) {
        let Some(online) = self.online.as_mut().filter(|_| !self.has_simulated_last_frame) else { return };
        // The quarter tick keeps timer jitter from hiding a tick that passed without a frame.
        let lateness_us = (now_us + self.period_us / 4).saturating_sub(online.frame_due_us);
        if lateness_us < self.period_us {
            return;
        }
        let freeze_count = (lateness_us / self.period_us) as u32;
        self.summary.freezes.push(online.frame_due_us, freeze_count, self.period_us);
        if self.is_window_full {
            self.summary.blocked_ticks.push(online.frame_due_us, freeze_count, self.period_us);
        }
        online.frame_due_us += u64::from(freeze_count) * self.period_us;
        self.freeze_credit = self.get_freeze_credit(now_us).saturating_add(freeze_count);
        self.last_freeze_us = now_us;
    }

    fn get_freeze_credit(&self, now_us: u64) -> u32 {
        if now_us < self.last_freeze_us + FREEZE_CREDIT_LIFETIME_US { self.freeze_credit } else { 0 }
    }

    #[inline]
    fn record_gap(&mut self, now_us: u64) {
        let Some(start_us) = self.online.as_mut().and_then(|online| online.last_receipt_us.replace(now_us)) else {
            return;
        };
        let gap = Interval::new(start_us, now_us);
        if self.is_probe && gap.get_duration_us() > self.period_us * 3 / 2 {
            self.summary.gaps.push(gap);
        }
        if let Some(rebind) = self.summary.rebinds.last_mut()
            && start_us < rebind.time_us + REBIND_WINDOW_US
            && rebind.gap.is_none_or(|longest| longest.get_duration_us() < gap.get_duration_us())
        {
            rebind.gap = Some(gap);
        }
    }

    #[inline]
    pub fn handle_input_sampled(&mut self, frame: u32) {
        self.first_counted_frame.get_or_insert(frame);
    }

    #[inline]
    pub fn handle_frame_simulated(&mut self, now_us: u64, is_last_frame: bool, is_window_full: bool) {
        self.count_freezes(now_us);
        (self.has_simulated_last_frame, self.is_window_full) = (is_last_frame, is_window_full);
        if let Some(online) = &mut self.online {
            // Running ahead earns no credit against later freezes, beyond the tolerance for jitter.
            online.frame_due_us = online.frame_due_us.min(now_us + self.period_us / 4) + self.period_us;
        } else if self.summary.absences.is_empty() {
            self.go_online(now_us);
        }
    }

    /// Handles the first receipt of `frame` by this client. `is_recent` says that no roommate has had a later frame
    /// for long. Returns the latency of the client's input, if it counts.
    #[inline]
    pub fn handle_new_frame(
        &mut self,
        now_us: u64,
        frame: u32,
        sent_input: Option<SentInput>,
        is_missed: bool,
        has_other_player_change: bool,
        is_recent: impl FnOnce() -> bool,
    ) -> Option<u64> {
        if self.online.is_none() {
            let confirmed_sent_us = sent_input.filter(|_| !is_missed).map(|input| input.sent_us);
            self.advance_catch_up(now_us, frame, confirmed_sent_us, is_recent());
            return None;
        }
        self.record_gap(now_us);
        if let Some(online) = &mut self.online {
            online.last_receipt_us = Some(now_us);
        }
        if self.first_counted_frame.is_none_or(|first_frame| frame < first_frame) {
            return None;
        }
        let Some(input) = sent_input else {
            self.count_skipped_frame(now_us);
            return None;
        };
        if is_missed {
            self.summary.misses.push(input.sent_us, 1, self.period_us);
            if input.is_changed {
                self.summary.changed_misses.push(input.sent_us, 1, self.period_us);
            }
        }
        let latency_us = now_us.saturating_sub(input.sent_us);
        if self.is_probe {
            self.summary.latencies.push(input.sent_us, latency_us);
            if has_other_player_change {
                self.summary.change_latencies.push(input.sent_us, latency_us);
            }
        }
        Some(latency_us)
    }

    /// A frame without an input from this client is a miss, unless it was already counted as a freeze.
    fn count_skipped_frame(&mut self, now_us: u64) {
        self.count_freezes(now_us);
        match self.get_freeze_credit(now_us) {
            0 => self.summary.misses.push(now_us, 1, self.period_us),
            credit => self.freeze_credit = credit - 1,
        }
    }

    fn advance_catch_up(&mut self, now_us: u64, frame: u32, confirmed_sent_us: Option<u64>, is_recent: bool) {
        let Some(absence) = self.summary.absences.last_mut().filter(|absence| absence.caught_up_us.is_none()) else {
            return;
        };
        let Some(restored_us) = absence.restored_us else { return };
        self.has_input_confirmed_since_return |= confirmed_sent_us.is_some_and(|sent_us| sent_us >= restored_us);
        if self.has_input_confirmed_since_return && is_recent {
            absence.caught_up_us = Some(now_us);
            self.first_counted_frame = Some(frame + 1);
            self.go_online(now_us);
        }
    }

    pub fn handle_absence_started(&mut self, now_us: u64, kind: AbsenceKind) {
        self.go_offline(now_us);
        self.has_input_confirmed_since_return = false;
        self.absence_depth += 1;
        match self.summary.absences.last_mut() {
            Some(absence) if self.absence_depth > 1 => {
                // A restarted app cannot complete its handshake without a downlink, so its packets claim nothing.
                if absence.kind == AbsenceKind::Hitch || kind == AbsenceKind::DownlinkDown {
                    absence.kind = kind;
                }
            }
            _ => self.summary.absences.push(Absence {
                kind,
                start_us: now_us,
                restored_us: None,
                caught_up_us: None,
                restored_frame_count: 0,
            }),
        }
    }

    pub fn handle_absence_ended(&mut self, now_us: u64, room_frame_count: u32) {
        self.absence_depth = self.absence_depth.saturating_sub(1);
        if let Some(absence) = self.summary.absences.last_mut().filter(|_| self.absence_depth == 0) {
            absence.restored_us = Some(now_us);
            absence.restored_frame_count = room_frame_count;
        }
    }

    pub fn handle_rebind(&mut self, now_us: u64) {
        self.stalls.handle_rebind(now_us);
        if self.is_online() {
            self.summary.rebinds.push(Rebind { time_us: now_us, gap: None });
        }
    }

    #[inline]
    pub fn handle_packet_sent(&mut self, now_us: u64, delay_us: Option<u32>, destination: Option<SocketAddr>) {
        self.attempts.handle_packet_sent(now_us, delay_us.map(u64::from), destination);
        self.stalls.handle_packet_sent(now_us, delay_us.map(u64::from));
    }

    /// `delay_us` is the time in the emulated downlink. Without it, stalls can be measured only on a clean link.
    #[inline]
    pub fn handle_packet_received(&mut self, now_us: u64, wire_bytes: u32, delay_us: Option<u32>) {
        self.attempts.handle_packet_received(now_us, wire_bytes);
        self.measures_stalls &= delay_us.is_some() || self.summary.info.profile == PROBE_PROFILE;
        self.packet_arrival_us = delay_us.map(|delay_us| now_us.saturating_sub(delay_us.into()));
        self.stalls.handle_delivery(Direction::Downlink, self.packet_arrival_us.unwrap_or(now_us));
    }

    #[inline]
    pub fn handle_entry_received(&mut self, now_us: u64) {
        self.entry_arrival_us = Some(self.packet_arrival_us.unwrap_or(now_us));
    }

    pub fn handle_downlink_drop(&mut self, now_us: u64) {
        self.stalls.handle_loss(Direction::Downlink, now_us);
    }

    pub fn handle_downlink_hold(&mut self, now_us: u64, added_us: u32) {
        self.stalls.add_link_outage(Interval::new(now_us, now_us + u64::from(added_us)));
    }

    pub fn handle_gap(&mut self, now_us: u64, length: u32) {
        self.stalls.handle_gap(self.packet_arrival_us.unwrap_or(now_us).min(self.frame_delivery_deadline_us), length);
    }

    pub fn handle_delayed_arrival(&mut self, now_us: u64, lateness_us: u64) {
        self.attempts.handle_delayed_arrival(now_us, lateness_us);
    }

    /// From `time_us` on, the room owes no further frame.
    pub fn handle_end_request(&mut self, time_us: u64) {
        self.frame_delivery_deadline_us = self.frame_delivery_deadline_us.min(time_us);
    }

    /// Times the first receipt of a frame for P9. A spectator that joins, or a client that returns, first catches up.
    #[inline]
    pub fn time_new_frame(&mut self, now_us: u64, is_last_frame: bool, is_recent: impl FnOnce() -> bool) {
        let arrival_us = self.packet_arrival_us.unwrap_or(now_us);
        self.downlink_delay_us = now_us.saturating_sub(arrival_us);
        let has_caught_up = || match self.summary.absences.last() {
            Some(absence) => absence.restored_us.is_some_and(|restored_us| restored_us <= arrival_us) && is_recent(),
            None => self.summary.info.role != Role::Spectator || is_recent(),
        };
        if is_last_frame || arrival_us > self.frame_delivery_deadline_us {
            self.stalls.handle_last_frame(arrival_us.min(self.frame_delivery_deadline_us));
        } else if self.stalls.is_waiting()
            || (self.measures_stalls && self.summary.outcome.is_none() && has_caught_up())
        {
            self.stalls.handle_new_frame(arrival_us);
        }
    }

    /// Records the end of the client's match; `None` if the room closes without one. Only the first outcome counts.
    pub fn finish(&mut self, now_us: u64, outcome: Option<Outcome>) {
        if self.summary.outcome.is_some() {
            return;
        }
        if outcome == Some(Outcome::Completed) {
            // The wait for the notice after the last frame is neither a freeze nor a gap between frames.
            self.has_simulated_last_frame = true;
            // A session reports the end only after its playback, which can last long after the end's entry has arrived.
            if let Some(arrival_us) = self.entry_arrival_us {
                self.stalls.end_wait(arrival_us.min(self.frame_delivery_deadline_us));
            }
            if let Some(online) = &mut self.online {
                online.last_receipt_us = None;
            }
            if let Some(absence) = self.summary.absences.last_mut() {
                absence.caught_up_us.get_or_insert(now_us);
            }
        }
        self.go_offline(now_us);
        self.summary.attempts = self.attempts.take_attempts(now_us);
        self.summary.outcome = outcome.map(|outcome| (now_us, outcome));
    }

    pub fn into_summary(mut self, now_us: u64) -> ClientSummary {
        self.finish(now_us, None);
        ClientSummary { stalls: self.stalls.finish(), ..self.summary }
    }
}
