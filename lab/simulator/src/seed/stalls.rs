//! Classifies the stalls of a seed that exceed the limit of P9.

use std::collections::BTreeMap;
use std::fmt;

use framelog_record::{LongStall, MAX_STALL_US};
use framelog_scenario::{Scenario, convert_ms_to_us};

use super::variation::Variation;

/// The round trips between servers that a failover adds: a poll, a vote and a first commit, and one more for a voter
/// that lacks entries of the successor.
const FAILOVER_ROUND_TRIP_COUNT: u64 = 4;
/// With this much loss between servers, a failover often includes a retransmission.
const MIN_HIGH_LOSS_PROBABILITY: f64 = 0.01;

/// What a seed's shape means for its stalls.
pub(super) struct Conditions {
    max_stall_us: u64,
    has_distant_zones: bool,
    has_server_loss: bool,
    has_absences: bool,
}

impl Conditions {
    pub fn new(scenario: &Scenario, variation: &Variation, has_reliable_players: bool) -> Self {
        let (infrastructure, has_distant_zones) = (&scenario.infrastructure, variation.has_distant_zones);
        let round_trip_us =
            if has_distant_zones { convert_ms_to_us(infrastructure.inter_zone_rtt_ms.get_bounds().1) } else { 0 };
        Self {
            max_stall_us: MAX_STALL_US + FAILOVER_ROUND_TRIP_COUNT * round_trip_us,
            has_distant_zones,
            has_server_loss: infrastructure.server_loss_probability >= MIN_HIGH_LOSS_PROBABILITY,
            has_absences: !has_reliable_players,
        }
    }
}

/// The circumstances of a stall.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StallKind {
    pub has_clean_link: bool,
    pub has_distant_zones: bool,
    pub is_spectator: bool,
    /// Players may be absent. While a replica lags, spectators and new sessions wait for their acknowledgements.
    pub has_absences: bool,
    pub has_server_loss: bool,
    /// The phase or episode in which the stall began.
    pub phase: &'static str,
}

impl StallKind {
    /// Returns whether such a stall fails its seed. The other kinds still occur, and are counted.
    pub(super) fn is_gated(&self) -> bool {
        self.has_clean_link
            && !(self.is_spectator || self.has_absences || self.has_server_loss || self.has_distant_zones)
            && self.phase.starts_with("episode.")
            && self.phase != "episode.empty_disk_deploy"
    }
}

impl fmt::Display for StallKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let role = if self.is_spectator { "spectator" } else { "player" };
        let link = if self.has_clean_link { ", clean link" } else { "" };
        let zones = if self.has_distant_zones { ", distant zones" } else { "" };
        let absences = if self.has_absences { ", absences" } else { "" };
        let loss = if self.has_server_loss { ", loss" } else { "" };
        formatter.pad(&format!("{}, {role}{link}{absences}{loss}{zones}", self.phase))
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
    pub fn classify_stalls(&self, stalls: &[LongStall], conditions: &Conditions) -> BTreeMap<StallKind, u64> {
        let Conditions { max_stall_us, has_distant_zones, has_server_loss, has_absences } = *conditions;
        let mut durations_us = BTreeMap::new();
        for stall in stalls.iter().filter(|stall| stall.duration_us > max_stall_us) {
            let phase = self.find_phase(stall.start_us);
            let kind = StallKind {
                has_distant_zones,
                has_server_loss,
                phase,
                has_clean_link: stall.has_clean_link,
                is_spectator: stall.is_spectator,
                has_absences,
            };
            tracing::info!("STALL ({kind}) {}", stall.description);
            let duration_us = durations_us.entry(kind).or_default();
            *duration_us = stall.duration_us.max(*duration_us);
        }
        durations_us
    }
}
