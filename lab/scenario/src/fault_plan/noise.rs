//! The `noise` table: short pauses and slow syncs on every server, as on shared machines.
//!
//! Noise is no fault. It opens no window, so it excuses no stall and hides no sample.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{FaultPlan, Impairment, Process, Step};
use crate::{Distribution, RandomStream, Scenario};

/// Stands for the occurrence that owns a pause or an impairment of the noise.
const NOISE_OWNER: usize = usize::MAX;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Noise {
    pub pause: Option<NoiseSource>,
    pub slow_sync: Option<NoiseSource>,
}

/// One kind of noise. Each server draws its own sequence.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NoiseSource {
    /// From the end of one event to the start of the next.
    pub interval_s: Distribution,
    pub duration_ms: Distribution,
}

impl NoiseSource {
    /// Returns the events from time 0 until `end_us`, in order.
    pub fn draw_events_us(&self, mut stream: RandomStream, end_us: u64) -> Vec<Range<u64>> {
        let (mut events_us, mut start_us) = (Vec::new(), self.interval_s.sample_s_as_us(&mut stream));
        while start_us < end_us {
            let event_end_us = end_us.min(start_us + self.duration_ms.sample_ms_as_us(&mut stream));
            events_us.push(start_us..event_end_us);
            start_us = event_end_us + self.interval_s.sample_s_as_us(&mut stream).max(1);
        }
        events_us
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NoiseKind {
    /// The process does not run.
    Pause,
    /// A sync that begins during the event lasts as long as the whole event.
    SlowSync,
}

/// One pause or slow sync of one server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NoiseEvent {
    pub kind: NoiseKind,
    pub server: usize,
    pub start_us: u64,
    pub end_us: u64,
}

impl FaultPlan {
    pub(super) fn schedule_noise(&mut self, scenario: &Scenario) {
        let Noise { pause, slow_sync } = &scenario.noise;
        for (kind, source) in [(NoiseKind::Pause, pause), (NoiseKind::SlowSync, slow_sync)] {
            let Some(source) = source else { continue };
            for server in 0..self.servers.len() {
                let stream = scenario.derive_stream("noise", server as u64).derive_index(kind as u64);
                for Range { start, end } in source.draw_events_us(stream, self.end_us) {
                    self.schedule_step(start, Step::BeginNoise { kind, server, duration_us: end - start });
                }
            }
        }
    }

    /// Returns the events that have begun, in that order.
    pub fn get_noise_events(&self) -> &[NoiseEvent] {
        &self.noise_events
    }

    pub(super) fn begin_noise(&mut self, now_us: u64, kind: NoiseKind, server: usize, duration_us: u64) {
        let state = &mut self.servers[server];
        if state.process != Process::Running {
            return;
        }
        match kind {
            NoiseKind::Pause => self.begin_pause(server, NOISE_OWNER, false),
            NoiseKind::SlowSync => {
                // The latest impairment of the disk applies, so that of a fault must stay behind this one.
                let fsync_ms = (duration_us as f64 / 1e3).into();
                state.impairments.insert(0, (NOISE_OWNER, Impairment::SlowDisk { fsync_ms }));
                self.emit_impairments(server);
            }
        }
        let event = NoiseEvent { kind, server, start_us: now_us, end_us: now_us + duration_us };
        self.schedule_step(event.end_us, Step::EndNoise { event_index: self.noise_events.len() });
        self.noise_events.push(event);
    }

    pub(super) fn end_noise(&mut self, now_us: u64, event_index: usize) {
        self.noise_events[event_index].end_us = now_us;
        let NoiseEvent { kind, server, .. } = self.noise_events[event_index];
        match kind {
            NoiseKind::Pause => self.end_pause(server, NOISE_OWNER),
            NoiseKind::SlowSync => self.remove_impairments(server, NOISE_OWNER),
        }
    }
}
