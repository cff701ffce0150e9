//! P9: the gaps between one client's new frames, timed before its emulated downlink and less its link's own outages.

use framelog_scenario::Direction;

use crate::series::Interval;
use crate::summary::{ClientStalls, MAX_COUNTED_PERIOD_US, MIN_KEPT_STALL_US, Stall};

/// A lost packet explains the time until the next one, but at most this long: both ends resend sooner.
const MAX_RESEND_INTERVAL_US: u64 = 120_000;
/// A loss or an outage explains a gap in the stream for this long, which covers a repair and its repetition.
const MAX_REPAIR_DURATION_US: u64 = 1_000_000;
/// Shorter uplink outages, such as one lost packet at 60 Hz, are too many to keep.
const MIN_KEPT_UPLINK_OUTAGE_US: u64 = 30_000;
/// A packet is held if its delay exceeds that of the previous packet by more than this.
pub const MAX_UNRECORDED_JITTER_US: u64 = 10_000;

#[derive(Default)]
pub(super) struct StallTracker {
    /// When the packet with the newest frame reached the socket. `None` while the client is not owed frames.
    waiting_since_us: Option<u64>,
    uncounted_period_us: u64,
    uplink_delay_us: u64,
    /// For each direction, the first and the latest loss since the last delivered packet.
    losses: [Option<Interval>; 2],
    /// The times since `waiting_since_us` in which the link lost or held packets.
    link_outages: Vec<Interval>,
    /// The start of the outage after a rebind, until the first packet from the new address is delivered.
    rebind_us: Option<u64>,
    /// The end of the latest outage or loss on the downlink. One on the uplink makes no gap in the stream.
    impaired_until_us: Option<u64>,
    /// The greatest length of a `ClientEvent::GapDetected`.
    gap_end_length: u32,
    /// Until this time a frame may be the repair of a gap that the link caused.
    repair_end_us: u64,
    stalls: ClientStalls,
}

impl StallTracker {
    pub fn new(period_us: u64) -> Self {
        Self { uncounted_period_us: period_us.saturating_sub(MAX_COUNTED_PERIOD_US), ..Self::default() }
    }

    pub fn is_waiting(&self) -> bool {
        self.waiting_since_us.is_some()
    }

    /// Uplink outages are timed at the server, where they take effect.
    #[inline]
    pub fn handle_packet_sent(&mut self, now_us: u64, delay_us: Option<u64>) {
        let expected_us = now_us + self.uplink_delay_us;
        let Some(delay_us) = delay_us else { return self.handle_loss(Direction::Uplink, expected_us) };
        self.handle_delivery(Direction::Uplink, expected_us);
        if let Some(rebind_us) = self.rebind_us.take() {
            self.impaired_until_us = self.impaired_until_us.max(Some(now_us + delay_us));
            self.add_directed_outage(Direction::Uplink, Interval::new(rebind_us, now_us + delay_us));
        }
        if delay_us > self.uplink_delay_us + MAX_UNRECORDED_JITTER_US {
            self.add_directed_outage(Direction::Uplink, Interval::new(expected_us, now_us + delay_us));
        }
        self.uplink_delay_us = delay_us;
    }

    pub fn handle_loss(&mut self, direction: Direction, time_us: u64) {
        if self.losses[direction as usize].is_some_and(|loss| time_us > loss.end_us + MAX_RESEND_INTERVAL_US) {
            self.handle_delivery(direction, time_us);
        }
        self.losses[direction as usize].get_or_insert(Interval::new(time_us, time_us)).end_us = time_us;
        if matches!(direction, Direction::Downlink) {
            self.impaired_until_us = self.impaired_until_us.max(Some(time_us));
        }
    }

    /// Ends the losses before the packet that entered the link at `time_us`.
    #[inline]
    pub fn handle_delivery(&mut self, direction: Direction, time_us: u64) {
        if let Some(loss) = self.losses[direction as usize].take_if(|loss| loss.end_us <= time_us) {
            self.add_directed_outage(
                direction,
                Interval::new(loss.start_us, time_us.min(loss.end_us + MAX_RESEND_INTERVAL_US)),
            );
        }
    }

    /// Packets go to the previous address until one from the new address reaches the server.
    pub fn handle_rebind(&mut self, now_us: u64) {
        let start_us = *self.rebind_us.get_or_insert(now_us.saturating_sub(self.uplink_delay_us));
        self.add_link_outage(Interval::new(start_us, now_us + self.uplink_delay_us));
    }

    /// New entries up to `length` reached the socket at `arrival_us`. They end the wait if the link caused the gap before them.
    pub fn handle_gap(&mut self, arrival_us: u64, length: u32) {
        let is_link_impaired =
            self.impaired_until_us.is_some_and(|end_us| arrival_us < end_us + MAX_REPAIR_DURATION_US);
        if length > self.gap_end_length && is_link_impaired && self.is_waiting() {
            self.handle_new_frame(arrival_us);
            self.repair_end_us = arrival_us + MAX_REPAIR_DURATION_US;
        }
        self.gap_end_length = self.gap_end_length.max(length);
    }

    /// Ends the last wait. If the frame is a repair, the server first sent it before that wait began.
    pub fn handle_last_frame(&mut self, arrival_us: u64) {
        self.waiting_since_us.take_if(|_| arrival_us < self.repair_end_us);
        self.end_wait(arrival_us);
    }

    fn add_directed_outage(&mut self, direction: Direction, outage: Interval) {
        if matches!(direction, Direction::Uplink) && outage.get_duration_us() >= MIN_KEPT_UPLINK_OUTAGE_US {
            self.stalls.uplink_outages.push(outage);
        }
        match direction {
            Direction::Uplink => self.link_outages.push(outage),
            Direction::Downlink => self.add_link_outage(outage),
        }
    }

    pub fn add_link_outage(&mut self, outage: Interval) {
        self.impaired_until_us = self.impaired_until_us.max(Some(outage.end_us));
        self.link_outages.push(outage);
    }

    /// Ends the wait at the packet that reached the socket at `arrival_us`, and starts the next.
    #[inline]
    pub fn handle_new_frame(&mut self, arrival_us: u64) {
        let arrival_us = arrival_us.max(self.waiting_since_us.unwrap_or(0));
        self.end_wait(arrival_us);
        self.link_outages.retain(|outage| outage.end_us > arrival_us);
        self.waiting_since_us = Some(arrival_us);
    }

    #[inline]
    pub fn end_wait(&mut self, end_us: u64) {
        let Some(start_us) = self.waiting_since_us.take() else { return };
        let gap = Interval::new(start_us + self.uncounted_period_us, end_us);
        if gap.get_duration_us() > self.stalls.longest_short_us {
            self.record_gap(gap);
        }
    }

    #[cold]
    fn record_gap(&mut self, gap: Interval) {
        let open_losses = self.losses.into_iter().flatten();
        let open_losses = open_losses.map(|loss| Interval::new(loss.start_us, loss.end_us + MAX_RESEND_INTERVAL_US));
        let link_outages = self.link_outages.iter().copied().chain(open_losses);
        let link_outages = link_outages.filter(|outage| outage.overlaps(gap)).collect();
        let stall = Stall { gap, link_outages };
        match stall.get_duration_us([]) {
            MIN_KEPT_STALL_US.. => self.stalls.long.push(stall),
            duration_us => self.stalls.longest_short_us = self.stalls.longest_short_us.max(duration_us),
        }
    }

    pub fn finish(self) -> ClientStalls {
        self.stalls
    }
}
