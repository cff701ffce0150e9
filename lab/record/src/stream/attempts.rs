//! P5: when one client's packets reached which server, and when it sent none.

use std::net::SocketAddr;

use crate::series::Interval;
use crate::summary::{Attempts, MIN_SILENCE_US};

/// A running client sends more often than this, whatever the state of its session.
const MIN_IDLE_US: u64 = 500_000;
/// The size of the notice with which a server says that it cannot tell who sent a datagram.
const UNKNOWN_NOTICE_WIRE_BYTES: u32 = 5 + framelog_scenario::IP_UDP_HEADER_BYTES as u32;

pub(super) struct AttemptTracker {
    last_sent_us: u64,
    last_arrival_us: u64,
    /// The newest element of `attempts.deliveries`, kept inline because almost every packet extends it.
    open_delivery: Option<(SocketAddr, Interval)>,
    attempts: Attempts,
}

impl AttemptTracker {
    /// The client is silent from `room_created_us` until its first packet arrives.
    pub fn new(now_us: u64, room_created_us: u64) -> Self {
        Self {
            last_sent_us: now_us,
            last_arrival_us: room_created_us,
            open_delivery: None,
            attempts: Attempts::default(),
        }
    }

    #[inline]
    pub fn handle_packet_sent(&mut self, now_us: u64, delay_us: Option<u64>, destination: Option<SocketAddr>) {
        if now_us > self.last_sent_us + MIN_IDLE_US {
            self.attempts.idle_times.push(Interval::new(self.last_sent_us, now_us));
        }
        self.last_sent_us = now_us;
        let Some(arrival_us) = delay_us.map(|delay_us| now_us + delay_us) else { return };
        self.record_arrival(arrival_us);
        let Some(destination) = destination else { return };
        match &mut self.open_delivery {
            Some((address, time)) if *address == destination && arrival_us < time.end_us + MIN_SILENCE_US => {
                time.end_us = time.end_us.max(arrival_us + 1)
            }
            _ => {
                self.close_delivery();
                self.open_delivery = Some((destination, Interval::new(arrival_us, arrival_us + 1)));
            }
        }
    }

    fn close_delivery(&mut self) {
        let Some((destination, time)) = self.open_delivery.take() else { return };
        match self.attempts.deliveries.iter_mut().rfind(|(address, _)| *address == destination) {
            Some((_, previous)) if time.start_us < previous.end_us + MIN_SILENCE_US => {
                previous.end_us = previous.end_us.max(time.end_us)
            }
            _ => self.attempts.deliveries.push((destination, time)),
        }
    }

    #[inline]
    fn record_arrival(&mut self, arrival_us: u64) {
        if arrival_us > self.last_arrival_us + MIN_SILENCE_US {
            self.attempts.unanswered_return_indices.push(self.attempts.silences.len());
            self.attempts.silences.push(Interval::new(self.last_arrival_us, arrival_us));
        }
        self.last_arrival_us = self.last_arrival_us.max(arrival_us);
    }

    #[inline]
    pub fn handle_packet_received(&mut self, now_us: u64, wire_bytes: u32) {
        let Attempts { silences, unanswered_return_indices, .. } = &mut self.attempts;
        unanswered_return_indices.pop_if(|index| {
            let is_answer = wire_bytes > UNKNOWN_NOTICE_WIRE_BYTES && now_us < self.last_arrival_us + MIN_SILENCE_US;
            is_answer && *index + 1 == silences.len() && silences[*index].end_us <= now_us
        });
    }

    /// Moves an arrival that was due `lateness_us` ago to `now_us`, and with it the end of the silence before it.
    pub fn handle_delayed_arrival(&mut self, now_us: u64, lateness_us: u64) {
        let due_times = now_us.saturating_sub(lateness_us)..now_us;
        if let Some(silence) = self.attempts.silences.last_mut().filter(|silence| due_times.contains(&silence.end_us)) {
            silence.end_us = now_us;
            self.last_arrival_us = self.last_arrival_us.max(now_us);
        }
        self.record_arrival(now_us);
    }

    /// Ends the silence and the idle time in progress, and returns everything recorded so far.
    pub fn take_attempts(&mut self, now_us: u64) -> Attempts {
        self.handle_packet_sent(now_us, Some(0), None);
        self.close_delivery();
        std::mem::take(&mut self.attempts)
    }
}
