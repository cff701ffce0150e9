//! One client's emulated network path.
//!
//! Loss state, jitter, spikes and scripted outages are functions of the seed and the time. They do not depend on how
//! many packets were sent, so two systems, or a system and the reference sequencer, face the same network.

use framelog_protocol::prefetch;
use serde::{Deserialize, Serialize};

use crate::{
    Action, ActionKind, ClientPlan, Distribution, GilbertElliott, Profile, RandomStream, Scenario, Spike, SpikeMode,
    convert_ms_to_us,
};

/// The size of the IPv4 and UDP headers.
pub const IP_UDP_HEADER_BYTES: usize = 28;
const JITTER_PERIOD_US: u64 = 10_000;
const MAX_QUEUE_DELAY_US: u64 = 500_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    Uplink,
    Downlink,
}

/// The fate of a packet that is not lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Delivery {
    pub arrival_us: u64,
    /// A second copy arrives at the same time.
    pub is_duplicated: bool,
}

/// A client's link, including the scripted actions that act on it.
///
/// The two directions are independent. Within one direction the times passed in must not decrease.
#[derive(Clone, Debug)]
pub struct Link {
    channels: [Channel; 2],
    /// The paths after each `network_switch` that a direction has not reached yet, the earliest last.
    later_channels: [Vec<(u64, Channel)>; 2],
    /// The actions that have not ended in each direction, the earliest last.
    overlays: [Vec<Action>; 2],
    /// No overlay or switch acts on a direction before this time.
    quiet_until_us: [u64; 2],
}

impl Link {
    pub fn new(scenario: &Scenario, client: &ClientPlan) -> Self {
        let mut link =
            Self::from_profile(scenario.get_profile(client.profile_index).1, client.link_stream, client.link_start_us);
        for action in client.actions.iter().rev() {
            for direction in [Direction::Uplink, Direction::Downlink] {
                let is_overlay = match action.kind {
                    ActionKind::NetworkSwitch { profile_index } => {
                        let stream = client.link_stream.derive("switch", action.start_us);
                        let channel =
                            Channel::new(scenario.get_profile(profile_index).1, stream, direction, action.start_us);
                        link.later_channels[direction as usize].push((action.start_us, channel));
                        false
                    }
                    ActionKind::OneWayOutage { direction: outage_direction } => direction == outage_direction,
                    ActionKind::SelectiveLag => direction == Direction::Uplink,
                    ActionKind::Disconnect { .. } | ActionKind::ExtraLoss { .. } | ActionKind::RouteChange { .. } => {
                        true
                    }
                    _ => false,
                };
                link.overlays[direction as usize].extend(is_overlay.then_some(*action));
            }
        }
        link
    }

    /// Returns a link without scripted actions, whose trace begins at `start_us`.
    pub fn from_profile(profile: &Profile, stream: RandomStream, start_us: u64) -> Self {
        Self {
            channels: [Direction::Uplink, Direction::Downlink]
                .map(|direction| Channel::new(profile, stream, direction, start_us)),
            later_channels: Default::default(),
            overlays: Default::default(),
            quiet_until_us: [0; 2],
        }
    }

    /// Returns a copy that stays on the current path, for the overlap of a `network_switch`.
    #[must_use]
    pub fn clone_current_path(&self) -> Self {
        Self { later_channels: Default::default(), ..self.clone() }
    }

    /// Prefetches what `transmit` uses.
    #[inline]
    pub fn prefetch(&self, direction: Direction) {
        prefetch(&self.quiet_until_us);
        prefetch(&self.channels[direction as usize]);
    }

    pub fn get_base_rtt_us(&self) -> u64 {
        self.channels.iter().map(|channel| channel.base_delay_us).sum()
    }

    /// Returns a lower bound of the delay of every later packet in `direction`.
    pub fn get_min_delay_us(&self, direction: Direction) -> u64 {
        let index = direction as usize;
        let later_delays = self.later_channels[index].iter().map(|(_, channel)| channel.base_delay_us);
        let base_delay_us = later_delays.fold(self.channels[index].base_delay_us, u64::min);
        self.overlays[index].iter().fold(base_delay_us, |delay_us, action| match action.kind {
            ActionKind::RouteChange { added_rtt_us } => delay_us.saturating_add_signed(added_rtt_us.min(0) / 2),
            _ => delay_us,
        })
    }

    /// Sends a UDP payload of `payload_bytes` at `now_us`. Returns `None` if it is lost.
    #[inline]
    pub fn transmit(&mut self, direction: Direction, now_us: u64, payload_bytes: usize) -> Option<Delivery> {
        let overlay = self.get_overlay(direction, now_us);
        self.channels[direction as usize].transmit(now_us, payload_bytes + IP_UDP_HEADER_BYTES, overlay)
    }

    /// Returns whether a spike, the bad loss state or a scripted outage impairs `direction` at `now_us`.
    pub fn is_impaired(&mut self, direction: Direction, now_us: u64) -> bool {
        let overlay = self.get_overlay(direction, now_us);
        let channel = &mut self.channels[direction as usize];
        let is_bad = channel.loss.as_mut().is_some_and(|loss| loss.is_bad(now_us));
        let has_spike = channel.spikes.iter_mut().any(|spike| spike.find_end_us(now_us).is_some());
        is_bad || has_spike || overlay.pass_probability == 0.0 || overlay.hold_until_us > now_us
    }

    #[inline]
    fn get_overlay(&mut self, direction: Direction, now_us: u64) -> Overlay {
        let index = direction as usize;
        let mut overlay = Overlay { pass_probability: 1.0, added_delay_us: 0, hold_until_us: 0 };
        if now_us < self.quiet_until_us[index] {
            return overlay;
        }
        while let Some((_, channel)) = self.later_channels[index].pop_if(|(start_us, _)| *start_us <= now_us) {
            self.channels[index] = channel;
        }
        let actions = &mut self.overlays[index];
        while actions.pop_if(|action| action.end_us <= now_us).is_some() {}
        for action in actions.iter().rev().take_while(|action| action.start_us <= now_us) {
            match action.kind {
                _ if action.end_us <= now_us => {}
                ActionKind::ExtraLoss { probability } => overlay.pass_probability *= 1.0 - probability,
                ActionKind::RouteChange { added_rtt_us } => overlay.added_delay_us += added_rtt_us / 2,
                ActionKind::SelectiveLag => overlay.hold_until_us = overlay.hold_until_us.max(action.end_us),
                _ => overlay.pass_probability = 0.0,
            }
        }
        let next_switch_us = self.later_channels[index].last().map_or(u64::MAX, |(start_us, _)| *start_us);
        self.quiet_until_us[index] = next_switch_us.min(actions.last().map_or(u64::MAX, |action| action.start_us));
        overlay
    }
}

/// The combined effect of the scripted actions at one instant.
#[derive(Clone, Copy)]
struct Overlay {
    pass_probability: f64,
    added_delay_us: i64,
    hold_until_us: u64,
}

/// One direction of one path.
#[derive(Clone, Debug)]
struct Channel {
    base_delay_us: u64,
    max_packet_bytes: usize,
    us_per_byte: f64,
    jitter_ms: Distribution,
    reorder_probability: f64,
    reorder_delay_ms: Distribution,
    duplicate_probability: f64,
    loss: Option<LossTrace>,
    spikes: Vec<SpikeTrace>,
    jitter_stream: RandomStream,
    packet_stream: RandomStream,
    last_send_us: u64,
    /// Distinguishes the draws of packets that are sent in the same microsecond.
    burst_ordinal: u64,
    queue_empty_us: u64,
    last_arrival_us: u64,
}

impl Channel {
    fn new(profile: &Profile, stream: RandomStream, direction: Direction, start_us: u64) -> Self {
        let mut path_stream = stream.derive("path", 0);
        let rtt_ms = profile.base_rtt_ms.sample(&mut path_stream);
        let uplink_fraction =
            profile.uplink_delay_fraction.as_ref().map_or(0.5, |value| value.sample(&mut path_stream));
        let mtu_bytes = profile.mtu_bytes.as_ref().map(|mtu_bytes| mtu_bytes.sample_count(&mut path_stream) as usize);
        let (delay_fraction, rate_kbps) = match direction {
            Direction::Uplink => (uplink_fraction, &profile.uplink_kbps),
            Direction::Downlink => (1.0 - uplink_fraction, &profile.downlink_kbps),
        };
        let spikes = profile.spikes.iter().zip(0..);
        Self {
            base_delay_us: convert_ms_to_us(rtt_ms * delay_fraction),
            max_packet_bytes: mtu_bytes.unwrap_or(usize::MAX),
            us_per_byte: rate_kbps.as_ref().map_or(0.0, |kbps| 8000.0 / kbps.sample(&mut path_stream).max(0.001)),
            jitter_ms: profile.jitter_ms.clone(),
            reorder_probability: profile.reorder_probability,
            reorder_delay_ms: profile.reorder_delay_ms.clone(),
            duplicate_probability: profile.duplicate_probability,
            loss: profile.gilbert_elliott.map(|model| LossTrace::new(model, stream.derive("loss", 0), start_us)),
            spikes: spikes
                .map(|(spike, index)| SpikeTrace::new(spike, stream.derive("spike", index), start_us))
                .collect(),
            jitter_stream: stream.derive("jitter", direction as u64),
            packet_stream: stream.derive("packet", direction as u64),
            last_send_us: u64::MAX,
            burst_ordinal: 0,
            queue_empty_us: 0,
            last_arrival_us: 0,
        }
    }

    #[inline]
    fn transmit(&mut self, now_us: u64, packet_bytes: usize, overlay: Overlay) -> Option<Delivery> {
        if packet_bytes > self.max_packet_bytes {
            return None;
        }
        self.burst_ordinal = if now_us == self.last_send_us { self.burst_ordinal + 1 } else { 0 };
        self.last_send_us = now_us;
        let mut stream = self.packet_stream.derive_index(now_us ^ self.burst_ordinal << 48);
        let loss_probability = self.loss.as_mut().map_or(0.0, |loss| loss.get_probability(now_us));
        if !stream.draw_bool(overlay.pass_probability * (1.0 - loss_probability)) {
            return None;
        }
        let mut departure_us = now_us.max(overlay.hold_until_us);
        for spike in &mut self.spikes {
            match (spike.find_end_us(now_us), spike.definition.mode) {
                (None, _) => {}
                (Some(end_us), SpikeMode::Hold) => departure_us = departure_us.max(end_us),
                (Some(_), SpikeMode::Drop) => return None,
            }
        }
        if self.us_per_byte > 0.0 {
            if self.queue_empty_us > departure_us + MAX_QUEUE_DELAY_US {
                return None;
            }
            departure_us = departure_us.max(self.queue_empty_us) + (packet_bytes as f64 * self.us_per_byte) as u64;
            self.queue_empty_us = departure_us;
        }
        let jitter_us =
            self.jitter_ms.sample_ms_as_us(&mut self.jitter_stream.derive_index(departure_us / JITTER_PERIOD_US));
        let delay_us = self.base_delay_us.saturating_add_signed(overlay.added_delay_us) + jitter_us;
        self.last_arrival_us = self.last_arrival_us.max(departure_us + delay_us);
        let mut arrival_us = self.last_arrival_us;
        if stream.draw_bool(self.reorder_probability) {
            arrival_us += self.reorder_delay_ms.sample_ms_as_us(&mut stream);
        }
        Some(Delivery { arrival_us, is_duplicated: stream.draw_bool(self.duplicate_probability) })
    }
}

/// A cursor on the sequence of good and bad periods. Both directions hold one on the same sequence.
#[derive(Clone, Debug)]
struct LossTrace {
    model: GilbertElliott,
    stream: RandomStream,
    is_bad: bool,
    state_end_us: u64,
}

impl LossTrace {
    fn new(model: GilbertElliott, mut stream: RandomStream, start_us: u64) -> Self {
        let is_initially_bad = stream.draw_bool(model.mean_bad_ms / (model.mean_good_ms + model.mean_bad_ms));
        Self { model, stream, is_bad: !is_initially_bad, state_end_us: start_us }
    }

    #[inline]
    fn is_bad(&mut self, now_us: u64) -> bool {
        while now_us >= self.state_end_us {
            self.is_bad = !self.is_bad;
            let mean_ms = if self.is_bad { self.model.mean_bad_ms } else { self.model.mean_good_ms };
            self.state_end_us += convert_ms_to_us(self.stream.draw_exponential(mean_ms));
        }
        self.is_bad
    }

    #[inline]
    fn get_probability(&mut self, now_us: u64) -> f64 {
        if self.is_bad(now_us) { self.model.loss_bad } else { self.model.loss_good }
    }
}

/// A cursor on one sequence of spikes.
#[derive(Clone, Debug)]
struct SpikeTrace {
    start_us: u64,
    end_us: u64,
    stream: RandomStream,
    definition: Spike,
}

impl SpikeTrace {
    fn new(definition: &Spike, mut stream: RandomStream, trace_start_us: u64) -> Self {
        let interval_us = definition.interval_s.sample_s_as_us(&mut stream);
        // An exponential interval is memoryless, so it needs no separate phase.
        let is_memoryless = matches!(definition.interval_s, Distribution::Exponential { .. });
        let start_us = trace_start_us + if is_memoryless { interval_us } else { stream.draw_below(interval_us) };
        let end_us = start_us + definition.duration_ms.sample_ms_as_us(&mut stream);
        Self { start_us, end_us, stream, definition: definition.clone() }
    }

    /// Returns the end of the spike that is in progress at `now_us`.
    #[inline]
    fn find_end_us(&mut self, now_us: u64) -> Option<u64> {
        while now_us >= self.end_us {
            self.start_us += self.definition.interval_s.sample_s_as_us(&mut self.stream);
            self.end_us = self.start_us + self.definition.duration_ms.sample_ms_as_us(&mut self.stream);
        }
        (now_us >= self.start_us).then_some(self.end_us)
    }
}
