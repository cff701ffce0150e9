//! What one room contributes to the metrics of each fault and client event.

use framelog_scenario::{Scenario, convert_ms_to_us};

use super::result::{DisturbanceResult, LongStall, LongestStalls, StallResult};
use super::windows::{BYSTANDER_WINDOW_US, RESUME_SPREAD_US, RoomFault, RoomWindows};
use super::{FAULT_AFTERMATH_US, count_ticks, record_latencies};
use crate::histogram::Histogram;
use crate::merge::Merge;
use crate::plan::{BASELINE_US, EventPlan};
use crate::series::{Interval, LatencySeries};
use crate::summary::{ClientSummary, MAX_COUNTED_PERIOD_US, MIN_KEPT_STALL_US, Outcome, RoomSummary, Seconds};
use crate::{Expectation, MAX_STALL_US, Role};

/// Latency has recovered once it has stayed normal for this long.
const RECOVERY_QUIET_US: u64 = 1_000_000;
/// The round trips between servers in a failover: a poll, a vote, a first commit, and one for a voter that lacks entries.
const FAILOVER_ROUND_TRIP_COUNT: u64 = 4;
/// The time for a failure's detection, a wait for late inputs and the syncs.
const FAILOVER_BASE_US: u64 = 160_000;

/// Returns the limit of P9 for a room with a tick of `period_us`: [`MAX_STALL_US`], unless a tick and a failover between
/// the zones of `scenario` take longer.
pub fn get_stall_limit_us(scenario: &Scenario, period_us: u64) -> u64 {
    let round_trip_us = convert_ms_to_us(scenario.infrastructure.inter_zone_rtt_ms.get_bounds().1);
    let base_us = FAILOVER_BASE_US + period_us.min(MAX_COUNTED_PERIOD_US);
    MAX_STALL_US.max(base_us.saturating_add(round_trip_us.saturating_mul(FAILOVER_ROUND_TRIP_COUNT)))
}

pub(super) struct DisturbanceMeter<'a> {
    pub room: &'a RoomSummary,
    pub windows: &'a RoomWindows<'a>,
    pub harness_stalls: &'a [Interval],
    pub stall_limit_us: u64,
}

impl DisturbanceMeter<'_> {
    /// P9: adds the longest stall of each client outside permitted pauses.
    pub fn measure_stalls(&self, result: &mut StallResult) {
        for client in &self.room.clients {
            let longest = self.iter_stalls(client).max();
            let stall_us = longest.map_or(0, |(duration_us, _)| duration_us).max(client.stalls.longest_short_us);
            match client.info.role {
                _ if stall_us == 0 => {}
                Role::Spectator => result.spectator_stall_us.record(stall_us),
                _ => result.player_stall_us.record(stall_us),
            }
            for (duration_us, gap) in
                self.iter_stalls(client).filter(|&(duration_us, _)| duration_us >= MIN_KEPT_STALL_US)
            {
                let (label, profile) = (self.room.get_label(Some(client.info.role)), &client.info.profile);
                let (start, end, duration) = (Seconds(gap.start_us), Seconds(gap.end_us), Seconds(duration_us));
                let tick_hz = self.room.info.tick_hz;
                let description =
                    format!("{label}, {tick_hz} Hz, profile {profile}: {duration} between {start} and {end}");
                let stall =
                    LongStall { duration_us, start_us: gap.start_us, limit_us: self.stall_limit_us, description };
                result.longest.merge_from(LongestStalls(vec![stall]));
            }
        }
    }

    /// Yields each long gap of `client`, after the part of its duration that the service caused.
    fn iter_stalls(&self, client: &ClientSummary) -> impl Iterator<Item = (u64, Interval)> {
        client.stalls.long.iter().map(|stall| (stall.get_duration_us(self.iter_excused_times(stall.gap)), stall.gap))
    }

    /// Queued frames can arrive while a room still waits for its players, and absent players observe no pause at all.
    /// So a permitted pause lasts at least until the run of frames that confirms an input sent after the heal.
    /// A recovery can take several attempts, so a client's `gap` across the heal is all pause.
    fn iter_excused_times(&self, gap: Interval) -> impl Iterator<Item = Interval> {
        let pauses = self.windows.faults.iter().filter(|fault| fault.lasts_until_resumption()).map(move |fault| {
            let heal_us = fault.record.get_time().end_us;
            let is_still_paused = fault.allows_pause() && gap.contains(heal_us);
            let runs = self.room.source_runs.iter().filter(|_| !is_still_paused);
            let resumed_us = runs
                .filter(|run| run.last.sent_us >= Some(heal_us))
                .map(|run| run.first.received_us + RESUME_SPREAD_US)
                .fold(heal_us.saturating_add(FAULT_AFTERMATH_US), u64::min);
            Interval::new(fault.window.start_us, fault.window.end_us.max(resumed_us))
        });
        pauses.chain(self.harness_stalls.iter().copied())
    }

    pub fn measure_fault(&self, fault: &RoomFault, result: &mut DisturbanceResult) {
        result.affected_room_count += u64::from(fault.is_affected);
        if fault.lasts_until_resumption() {
            self.measure_resumption(fault, result);
        }
        if fault.record.expect == Expectation::Failover {
            let stalls = self.room.clients.iter().flat_map(|client| self.iter_stalls(client));
            for (duration_us, _) in stalls.filter(|(_, gap)| gap.overlaps(fault.window)) {
                result.client_stall_us.record(duration_us);
            }
        }
        if !self.room.info.arrival.is_probe || fault.allows_pause() {
            return;
        }
        let start_us = fault.record.start_us;
        let aftermath = Interval::new(start_us, start_us + BYSTANDER_WINDOW_US);
        self.measure_bystanders(aftermath, 0, result);
        let window = if fault.record.expect == Expectation::None { aftermath } else { fault.window };
        let is_exempt = |gap: Interval| {
            let is_other_degradation =
                |other: &RoomFault| other.lasts_until_resumption() && !std::ptr::eq(other.record, fault.record);
            self.windows.select_fault_windows(is_other_degradation).any(|window| window.overlaps(gap))
        };
        let Some(stall_us) = self.find_longest_gap(self.room.iter_measured_players(), window, is_exempt) else {
            return;
        };
        result.stall_us.record(stall_us);
        let counted_times = window.subtract(self.windows.select_fault_windows(|other| other.allows_pause()));
        for player in self.room.iter_measured_players() {
            result.probe_ticks.merge_from(count_ticks(self.room, player, &counted_times));
        }
        if fault.is_affected {
            result.affected_stall_us.record(stall_us);
            self.measure_recovery(start_us, start_us, &mut result.recovery_us);
            if fault.record.expect == Expectation::Degraded {
                self.measure_recovery(start_us, fault.record.get_time().end_us, &mut result.latency_recovery_us);
            }
        }
    }

    pub fn measure_event(&self, event_index: usize, event: &EventPlan, result: &mut DisturbanceResult) {
        let is_affected = self.windows.events[event_index].is_affected;
        result.affected_room_count += u64::from(is_affected);
        if !self.room.info.arrival.is_probe {
            return;
        }
        for (instant_index, instant_us) in std::iter::once(event.start_us).chain(event.return_us).enumerate() {
            let window = Interval::new(instant_us, instant_us + BYSTANDER_WINDOW_US);
            self.measure_bystanders(window, instant_index, result);
            let is_hit_by_fault = |fault: &RoomFault| fault.is_affected || fault.allows_pause();
            if !is_affected || self.windows.select_fault_windows(is_hit_by_fault).any(|other| other.overlaps(window)) {
                continue;
            }
            let is_selected = |player: &ClientSummary| {
                player.selections.iter().any(|&(index, _)| {
                    self.windows.events.get(index).is_some_and(|event| event.window.overlaps(window))
                })
            };
            let roommates = || self.room.iter_measured_players().filter(|player| !is_selected(player));
            if let Some(stall_us) = self.find_longest_gap(roommates(), window, |_| false) {
                result.other_player_stall_us.record(stall_us);
                record_latencies(
                    roommates(),
                    window,
                    get_or_insert(&mut result.other_player_latency_us, instant_index),
                );
            }
        }
    }

    fn measure_bystanders(&self, window: Interval, instant_index: usize, result: &mut DisturbanceResult) {
        let players = || self.room.iter_measured_players();
        if self.windows.is_unaffected(window)
            && let Some(stall_us) = self.find_longest_gap(players(), window, |gap| !self.windows.is_unaffected(gap))
        {
            result.bystander_stall_us.record(stall_us);
            record_latencies(players(), window, get_or_insert(&mut result.bystander_latency_us, instant_index));
        }
    }

    /// Returns the longest gap between new frames that overlaps `window`, or `None` if no player was online in it.
    /// Gaps under one and a half ticks count as one tick.
    fn find_longest_gap<'a>(
        &self,
        players: impl Iterator<Item = &'a ClientSummary>,
        window: Interval,
        is_exempt: impl Fn(Interval) -> bool,
    ) -> Option<u64> {
        let get_longest_gap = |player: &ClientSummary| {
            let gaps = player.gaps.iter().copied().filter(|&gap| gap.overlaps(window) && !is_exempt(gap));
            gaps.map(Interval::get_duration_us).fold(self.room.get_period_us(), u64::max)
        };
        players.filter(|player| player.online.iter().any(|online| online.overlaps(window))).map(get_longest_gap).max()
    }

    /// Records how long after `start_us` each player's latency is that before `fault_us` again.
    /// Deferred frames raise the baseline of all frames by a tick, so those with a roommate's change also have their own.
    fn measure_recovery(&self, fault_us: u64, start_us: u64, recovery_us: &mut Histogram) {
        let Some(limit_us) = self.find_latency_limit_us(fault_us, |player| &player.latencies) else { return };
        let change_limit_us = self.find_latency_limit_us(fault_us, |player| &player.change_latencies);
        for player in self.room.iter_measured_players() {
            let find_recovery_us = |latencies: &LatencySeries, limit_us: u64| {
                let mut recovered_us = start_us;
                for sample in latencies.iter().filter(|sample| sample.end_us > start_us) {
                    if sample.start_us > recovered_us + RECOVERY_QUIET_US {
                        break;
                    }
                    if sample.get_duration_us() > limit_us && !self.windows.overlaps_pause(sample) {
                        recovered_us = recovered_us.max(sample.end_us);
                    }
                }
                recovered_us - start_us
            };
            let change_recovery_us = find_recovery_us(&player.change_latencies, change_limit_us.unwrap_or(limit_us));
            recovery_us.record(find_recovery_us(&player.latencies, limit_us).max(change_recovery_us));
        }
    }

    /// Returns one tick more than the p99 of the room's `get_latencies` in the baseline time before `start_us`.
    fn find_latency_limit_us(&self, start_us: u64, get_latencies: fn(&ClientSummary) -> &LatencySeries) -> Option<u64> {
        let mut baseline = Histogram::default();
        let baseline_time = Interval::new(start_us.saturating_sub(BASELINE_US), start_us);
        let samples = self.room.iter_measured_players().flat_map(|player| get_latencies(player).iter());
        let quiet_times = self.windows.get_quiet_time(baseline_time);
        // An earlier disturbance may cover the whole baseline.
        let baseline_times = if quiet_times.is_empty() { vec![baseline_time] } else { quiet_times };
        let is_in_baseline = |sample: &Interval| baseline_times.iter().any(|time| time.intersect(*sample) == *sample);
        samples.filter(is_in_baseline).for_each(|sample| baseline.record(sample.get_duration_us()));
        Some(baseline.get_percentile(99)? + self.room.get_period_us())
    }

    fn measure_resumption(&self, fault: &RoomFault, result: &mut DisturbanceResult) {
        let (Some(heal_us), Some(resumed_us)) = (fault.record.heal_us, fault.resumed_us) else { return };
        if self.room.info.is_hot || !self.room.lifetime.overlaps(fault.window) {
            return;
        }
        // A room that several faults hold up can go on only after the last of their heals.
        let get_delay_us = |time_us: u64| {
            let overlapping_faults = (self.windows.faults.iter())
                .filter(|other| other.lasts_until_resumption() && other.window.overlaps(fault.window));
            let heal_times =
                overlapping_faults.filter_map(|other| other.record.heal_us).filter(|&other_us| other_us <= time_us);
            time_us.saturating_sub(heal_times.fold(heal_us, u64::max))
        };
        let is_cut_short = self.room.frame_count < self.room.info.frame_limit && self.room.end_requested_us.is_none();
        let notice_times = self.room.iter_measured_players().filter_map(|player| match player.outcome? {
            (time_us, Outcome::Aborted) => Some(time_us),
            (time_us, Outcome::Completed) if is_cut_short => Some(time_us),
            _ => None,
        });
        let has_resumed = self.room.play_time.is_some_and(|play_time| play_time.end_us >= resumed_us);
        match notice_times.filter(|&time_us| time_us >= fault.record.start_us).max() {
            Some(notice_us) if fault.record.expect == Expectation::Abort && !has_resumed => {
                result.abort_notice_us.record(get_delay_us(notice_us));
            }
            _ if fault.is_affected || resumed_us > heal_us => result.resume_us.record(get_delay_us(resumed_us)),
            _ => {}
        }
    }
}

fn get_or_insert(histograms: &mut Vec<Histogram>, index: usize) -> &mut Histogram {
    if histograms.len() <= index {
        histograms.resize_with(index + 1, Histogram::default);
    }
    &mut histograms[index]
}
