//! Classifies the stalls of a seed that exceed the limit of P9.

use std::collections::BTreeMap;
use std::fmt;

use framelog_record::{LongStall, MAX_STALL_US};

/// The circumstances of a stall.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StallKind {
    pub has_distant_zones: bool,
    /// The phase or episode in which the stall exceeded the limit.
    pub phase: &'static str,
    pub is_spectator: bool,
}

impl fmt::Display for StallKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let role = if self.is_spectator { "spectator" } else { "player" };
        let zones = if self.has_distant_zones { ", distant zones" } else { "" };
        formatter.pad(&format!("{}, {role}{zones}", self.phase))
    }
}

/// The start time and the name of each phase of a run, in order.
#[derive(Debug, Default)]
pub(super) struct Phases(Vec<(u64, &'static str)>);

impl Phases {
    pub fn begin_phase(&mut self, now_us: u64, name: &'static str) {
        self.0.push((now_us, name));
    }

    fn find_phase(&self, time_us: u64) -> &'static str {
        self.0.iter().rfind(|(start_us, _)| *start_us <= time_us).map_or("faults", |(_, name)| name)
    }

    /// Returns the duration of the longest of `stalls` of each kind that exceeds the limit.
    pub fn classify_stalls(&self, stalls: &[LongStall], has_distant_zones: bool) -> BTreeMap<StallKind, u64> {
        let mut durations_us = BTreeMap::new();
        for stall in stalls.iter().filter(|stall| stall.duration_us > MAX_STALL_US) {
            let phase = self.find_phase(stall.end_us - (stall.duration_us - MAX_STALL_US));
            let kind = StallKind { has_distant_zones, phase, is_spectator: stall.is_spectator };
            tracing::info!("STALL ({kind}) {}", stall.description);
            let duration_us = durations_us.entry(kind).or_default();
            *duration_us = stall.duration_us.max(*duration_us);
        }
        durations_us
    }
}
