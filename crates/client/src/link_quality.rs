//! The round-trip time and the loss that a HUD shows. Unlike the tick clock's, this time excludes the game's own delays.

use framelog_protocol::SeatStats;

/// About two seconds of datagrams at 60 Hz.
const LOSS_SMOOTHING_COUNT: f32 = 128.0;
const RTT_SMOOTHING_COUNT: u64 = 16;

#[derive(Debug, Default)]
pub(crate) struct LinkQuality {
    /// How long the datagram that is being handled has waited in the socket.
    pub queue_delay_us: u64,
    rtt_us: Option<u64>,
    /// The shortest round trip that included a stall of the game. A game that always stalls has no other.
    stalled_rtt_us: Option<u64>,
    /// When the game's latest stall ended.
    pub stall_end_us: u64,
    loss_share: f32,
}

impl LinkQuality {
    pub fn get_rtt_us(&self) -> Option<u64> {
        self.rtt_us.or(self.stalled_rtt_us)
    }

    pub fn get_stats(&self) -> Option<SeatStats> {
        let rtt_ms = u16::try_from((self.get_rtt_us()? + 500) / 1000).unwrap_or(u16::MAX);
        Some(SeatStats { rtt_ms, loss_percent: (self.loss_share * 100.0).round() as u8 })
    }

    /// Takes in a round trip that ended when its answer was read from the socket. If the game `is_stalled`, or has been
    /// since `start_us`, that answer may have waited for the game.
    pub fn handle_round_trip(&mut self, start_us: u64, end_us: u64, is_stalled: bool) {
        let sample_us = (end_us - start_us).saturating_sub(self.queue_delay_us);
        if (is_stalled || start_us < self.stall_end_us) && self.queue_delay_us == 0 {
            self.stalled_rtt_us = Some(sample_us.min(self.stalled_rtt_us.unwrap_or(u64::MAX)));
            return;
        }
        let smooth_rtt = |rtt_us: u64| (rtt_us * (RTT_SMOOTHING_COUNT - 1) + sample_us) / RTT_SMOOTHING_COUNT;
        self.rtt_us = Some(self.rtt_us.map_or(sample_us, smooth_rtt));
    }

    /// Takes in a datagram that follows `lost_count` missing ones.
    pub fn handle_arrival(&mut self, lost_count: u32) {
        let decay = 1.0 - 1.0 / LOSS_SMOOTHING_COUNT;
        self.loss_share = (1.0 - (1.0 - self.loss_share) * decay.powi(lost_count.min(1024) as i32)) * decay;
    }
}
