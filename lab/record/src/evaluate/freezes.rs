//! What players feel: the freezes that the reference sequencer did not have on the same links, and their causes.

mod causes;

use std::collections::{BTreeMap, BTreeSet};

use framelog_scenario::{RoomPlan, Scenario};
use serde::{Deserialize, Serialize};

pub use self::causes::FreezeCause;
use self::causes::{CauseFinder, Delay};
use super::reference::ReferenceResult;
use super::result::ShardResult;
use crate::merge::{Merge, merge_fields};
use crate::series::Interval;
use crate::summary::{ClientSummary, RoomSummary, Seconds};
use crate::{MAX_UNRECORDED_JITTER_US, Role, Timeline};

/// The reference samples in another phase and repairs a loss without a round trip. So its freeze also explains this
/// many ticks before and after it.
const REFERENCE_TOLERANCE_TICKS: u64 = 4;
const MAX_DESCRIBED_FREEZE_COUNT: usize = 5;

/// The freezes and missed inputs of the measured players in the measured time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FreezeResult {
    pub all_links: LinkClassResult,
    /// Only the players whose links have no loss, spike, reordering, rate limit or scripted action, and at most 10 ms of
    /// jitter. Their roommates may have any link.
    pub clean_links: LinkClassResult,
    /// The sum over matches of the measured time in which they ran.
    pub(crate) observed_us: u64,
    /// The longest excess freezes on clean links, the longest first.
    pub(crate) longest: Vec<DescribedFreeze>,
}

impl Merge for FreezeResult {
    fn merge_from(&mut self, Self { all_links, clean_links, observed_us, longest }: Self) {
        self.all_links.merge_from(all_links);
        self.clean_links.merge_from(clean_links);
        self.observed_us += observed_us;
        self.longest.extend(longest);
        self.longest.sort_unstable_by(|left, right| right.cmp(left));
        self.longest.truncate(MAX_DESCRIBED_FREEZE_COUNT);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct DescribedFreeze {
    tick_count: u64,
    pub description: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LinkClassResult {
    pub matches: MatchCounts,
    pub causes: BTreeMap<FreezeCause, CauseCounts>,
}

merge_fields!(LinkClassResult { matches, causes });

impl LinkClassResult {
    pub(crate) fn count_excess_freezes(&self) -> u64 {
        self.causes.iter().filter(|(cause, _)| cause.is_excess()).map(|(_, counts)| counts.freeze_count).sum()
    }

    /// Returns the result of one match, from the counts of each of its players in this class.
    fn from_players<'a>(players: impl Iterator<Item = &'a PlayerCauses>) -> Self {
        let mut result = Self::default();
        for causes in players {
            result.matches.total_count = 1;
            result.causes.merge_from(causes.clone());
        }
        result.causes.values_mut().for_each(|counts| counts.match_count = counts.freeze_count.min(1));
        result.matches.frozen_count = result.count_excess_freezes().min(1);
        result
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct MatchCounts {
    pub total_count: u64,
    /// The matches with a freeze for which [`FreezeCause::is_excess`] holds.
    pub frozen_count: u64,
}

merge_fields!(MatchCounts { total_count, frozen_count });

impl MatchCounts {
    pub(crate) fn get_clean_share(&self) -> Option<f64> {
        (self.total_count > 0).then(|| 1.0 - self.frozen_count as f64 / self.total_count as f64)
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CauseCounts {
    /// The matches with a freeze of this cause.
    pub match_count: u64,
    /// A freeze is one player's run of consecutive frozen ticks.
    pub freeze_count: u64,
    pub frozen_tick_count: u64,
    pub missed_tick_count: u64,
}

merge_fields!(CauseCounts { match_count, freeze_count, frozen_tick_count, missed_tick_count });

type PlayerCauses = BTreeMap<FreezeCause, CauseCounts>;

pub(super) struct FreezeMeter<'a> {
    scenario: &'a Scenario,
    room: &'a RoomSummary,
    reference: &'a [ReferenceResult],
    finder: CauseFinder<'a>,
}

impl<'a> FreezeMeter<'a> {
    /// `reference` has one element for each of the room's clients.
    pub fn new(
        scenario: &'a Scenario,
        timeline: &'a Timeline,
        harness_delays: &'a [Interval],
        room: &'a RoomSummary,
        reference: &'a [ReferenceResult],
    ) -> Self {
        Self {
            scenario,
            room,
            reference,
            finder: CauseFinder::new(scenario, timeline, harness_delays, room, reference),
        }
    }

    pub fn measure_match(&self, measured_time: Interval, result: &mut ShardResult) {
        let Some(play_time) = self.room.play_time else { return };
        let (plan, mut freezes) = (RoomPlan::new(self.scenario, self.room.info.arrival), FreezeResult::default());
        let mut players = Vec::new();
        for (client_index, player) in self.room.clients.iter().enumerate() {
            if player.is_measured && player.online.iter().any(|time| time.overlaps(measured_time)) {
                let has_clean_link = self.has_clean_link(&plan, player);
                let descriptions = has_clean_link.then_some(&mut freezes.longest);
                players.push((player, has_clean_link, self.count_causes(client_index, measured_time, descriptions)));
            }
        }
        if players.is_empty() {
            return;
        }
        freezes.observed_us = play_time.intersect(measured_time).get_duration_us();
        freezes.all_links = LinkClassResult::from_players(players.iter().map(|(_, _, causes)| causes));
        let clean_players = players.iter().filter(|(_, has_clean_link, _)| *has_clean_link);
        freezes.clean_links = LinkClassResult::from_players(clean_players.map(|(_, _, causes)| causes));
        result.freezes.merge_from(freezes);
        for profile in BTreeSet::from_iter(players.iter().map(|(player, ..)| &player.info.profile)) {
            let profile_players = players.iter().filter(|(player, ..)| player.info.profile == *profile);
            let matches = LinkClassResult::from_players(profile_players.map(|(_, _, causes)| causes)).matches;
            result.profiles.entry(profile.clone()).or_default().matches.merge_from(matches);
        }
    }

    fn has_clean_link(&self, plan: &RoomPlan, player: &ClientSummary) -> bool {
        let Role::Player { seat } = player.info.role else { return false };
        plan.clients.get(seat).is_some_and(|client| {
            let profile = self.scenario.get_profile(client.profile_index).1;
            client.actions.is_empty()
                && profile.gilbert_elliott.is_none()
                && profile.spikes.is_empty()
                && profile.reorder_probability == 0.0
                && profile.uplink_kbps.is_none()
                && profile.downlink_kbps.is_none()
                && profile.jitter_ms.get_bounds().1 * 1e3 <= MAX_UNRECORDED_JITTER_US as f64
        })
    }

    /// Adds each excess freeze to `descriptions`, if that is given.
    fn count_causes(
        &self,
        client_index: usize,
        measured_time: Interval,
        mut descriptions: Option<&mut Vec<DescribedFreeze>>,
    ) -> PlayerCauses {
        let (player, period_us) = (&self.room.clients[client_index], self.room.get_period_us());
        let mut causes = PlayerCauses::new();
        let select_measured =
            |run: Interval| Some(run.intersect(measured_time)).filter(|_| run.overlaps(measured_time));
        for run in player.freezes.iter_runs(period_us).filter_map(select_measured) {
            let tick_count = run.get_duration_us().div_ceil(period_us);
            let unexplained_count = self.measure_excess_us(client_index, run) / period_us;
            let excess_count = unexplained_count.saturating_sub(self.finder.count_generator_ticks(run));
            for (cause, count, remaining_count) in [
                (FreezeCause::Reference, tick_count, unexplained_count),
                (FreezeCause::LoadGenerator, unexplained_count, excess_count),
            ] {
                if remaining_count < count {
                    let counts = causes.entry(cause).or_default();
                    counts.freeze_count += u64::from(remaining_count == 0);
                    counts.frozen_tick_count += count - remaining_count;
                }
            }
            if excess_count == 0 {
                continue;
            }
            let Delay { cause, duration_us } = self.finder.find_freeze_cause(client_index, run);
            let counts = causes.entry(cause).or_default();
            counts.freeze_count += 1;
            counts.frozen_tick_count += excess_count;
            if let Some(descriptions) = descriptions.as_mut() {
                let (label, time) = (self.room.get_label(Some(player.info.role)), Seconds(run.start_us));
                let delay_ms = duration_us / 1000;
                let description = format!("{label}: {excess_count} ticks at {time}, after {delay_ms} ms of {cause}");
                descriptions.push(DescribedFreeze { tick_count: excess_count, description });
            }
        }
        for run in player.misses.iter_runs(period_us).filter_map(select_measured) {
            let tick_count = run.get_duration_us().div_ceil(period_us);
            let cause = match tick_count <= self.finder.count_generator_ticks(run) {
                true => FreezeCause::LoadGenerator,
                false => self.finder.find_miss_cause(client_index, run).cause,
            };
            causes.entry(cause).or_default().missed_tick_count += tick_count;
        }
        causes
    }

    /// Returns the part of `run` that no freeze of the reference explains.
    fn measure_excess_us(&self, client_index: usize, run: Interval) -> u64 {
        let tolerance_us = REFERENCE_TOLERANCE_TICKS * self.room.get_period_us();
        let freezes = &self.reference[client_index].freezes;
        let first_index = freezes.partition_point(|freeze| freeze.end_us < run.start_us.saturating_sub(tolerance_us));
        let explained_times = freezes[first_index..].iter().map(|freeze| freeze.widen(tolerance_us, tolerance_us));
        run.get_uncovered_us(explained_times.take_while(|time| time.start_us < run.end_us))
    }
}
