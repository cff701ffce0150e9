//! The part of the checker that runs once the fault timeline is known: it turns room summaries into a shard result.

mod disturbances;
pub(crate) mod freezes;
pub(crate) mod incidents;
mod liveness;
mod minority;
pub(crate) mod phases;
mod reachability;
mod reference;
pub(crate) mod result;
mod windows;

use framelog_scenario::Scenario;

use self::disturbances::DisturbanceMeter;
pub use self::disturbances::get_stall_limit_us;
use self::freezes::FreezeMeter;
use self::liveness::{LivenessChecker, MatchOutcome};
use self::minority::MinorityChecker;
use self::result::{ShardResult, TickCounts};
use self::windows::RoomWindows;
use crate::histogram::Histogram;
use crate::merge::Merge;
use crate::plan::Plan;
use crate::series::{Interval, get_overlap_us};
use crate::summary::{ClientSummary, Outcome, RoomSummary, SourceRun};
use crate::{AbsenceKind, CreationReply, ShardRecord, Timeline};

const SECOND_US: u64 = 1_000_000;
/// A change of leader or a lagging replica this soon after a heal is still an effect of the fault.
const FAULT_AFTERMATH_US: u64 = 5_000_000;

impl ShardRecord {
    /// Judges the shard's rooms against `timeline`, and runs the reference sequencer on their links.
    pub fn evaluate(&self, scenario: &Scenario, timeline: &Timeline) -> ShardResult {
        let plan = Plan::new(scenario);
        let mut result = ShardResult { totals: self.totals.clone(), ..ShardResult::default() };
        result.faults.resize_with(timeline.faults.len(), Default::default);
        result.events.resize_with(plan.events.len(), Default::default);
        for (name, samples) in &self.profiles {
            result.profiles.entry(name.clone()).or_default().samples = samples.clone();
        }
        self.harness_stalls.iter().for_each(|stall| result.harness_stall_us.record(stall.get_duration_us()));
        let minority_checker = MinorityChecker::new(timeline);
        for room in &self.rooms {
            minority_checker.check_room(room, &mut result.totals.violations);
            let windows = &RoomWindows::new(&plan, timeline, room);
            RoomEvaluator {
                scenario,
                plan: &plan,
                timeline,
                harness_stalls: &self.harness_stalls,
                harness_delays: &self.harness_delays,
                room,
                windows,
                result: &mut result,
            }
            .evaluate_room();
        }
        result
    }
}

struct RoomEvaluator<'a> {
    scenario: &'a Scenario,
    plan: &'a Plan,
    timeline: &'a Timeline,
    harness_stalls: &'a [Interval],
    harness_delays: &'a [Interval],
    room: &'a RoomSummary,
    windows: &'a RoomWindows<'a>,
    result: &'a mut ShardResult,
}

impl RoomEvaluator<'_> {
    fn evaluate_room(&mut self) {
        let Self { scenario, timeline, harness_stalls, room, windows, .. } = *self;
        let violations = &mut self.result.totals.violations;
        let match_outcome =
            LivenessChecker { room, windows, scenario, timeline, harness_stalls, violations }.check_room();
        self.count_room(match_outcome);
        self.add_load();
        self.find_unprovoked_failovers();
        let meter = DisturbanceMeter {
            room,
            windows,
            harness_stalls,
            stall_limit_us: get_stall_limit_us(scenario, room.get_period_us()),
        };
        meter.measure_stalls(&mut self.result.stalls);
        for (fault, result) in windows.faults.iter().zip(&mut self.result.faults) {
            meter.measure_fault(fault, result);
        }
        for (event_index, (event, result)) in self.plan.events.iter().zip(&mut self.result.events).enumerate() {
            meter.measure_event(event_index, event, result);
        }
        let counted_times =
            self.plan.measured_time.subtract(windows.select_fault_windows(|fault| fault.allows_pause()));
        let reference = reference::run_reference(scenario, room, self.plan.measured_time, &counted_times);
        FreezeMeter::new(scenario, timeline, self.harness_delays, room, &reference)
            .measure_match(self.plan.measured_time, self.result);
        for (player, reference) in room.clients.iter().zip(&reference).filter(|(client, _)| client.is_measured) {
            let profile = self.result.profiles.entry(player.info.profile.clone()).or_default();
            profile.player_count += 1;
            profile.online_us += get_overlap_us(&player.online, &[self.plan.measured_time]);
            profile.changed_missed_count += player.changed_misses.count_within(&counted_times, room.get_period_us());
            profile.ticks.merge_from(count_ticks(room, player, &counted_times));
            profile.reference_ticks.merge_from(reference.ticks);
            reference.rebind_gaps_us.iter().for_each(|&gap_us| self.result.rebind_gap_us.record(gap_us));
            self.measure_missed_runs(player);
            self.measure_answers(player);
            self.measure_catch_ups(player);
            if room.info.arrival.is_probe {
                self.measure_probe(player);
            }
        }
    }

    fn count_room(&mut self, match_outcome: MatchOutcome) {
        let (room, counts) = (self.room, &mut self.result.rooms);
        counts.requested_count += 1;
        match room.creation_reply {
            Some((_, CreationReply::Admitted { .. })) => counts.admitted_count += 1,
            Some((_, CreationReply::Refused)) if room.info.is_optional => counts.unsupported_count += 1,
            Some((time_us, CreationReply::Refused)) => {
                self.result.refusal_us.record(time_us.saturating_sub(room.lifetime.start_us))
            }
            None => {}
        }
        if room.info.is_hot {
            return;
        }
        counts.completed_count += u64::from(match_outcome == MatchOutcome::Completed);
        counts.incomplete_count += u64::from(match_outcome == MatchOutcome::Incomplete);
        if let Some(play_time) =
            room.play_time.filter(|&time| room.info.arrival.is_probe && !self.windows.overlaps_pause(time))
            && self.windows.is_unaffected(play_time)
        {
            counts.steady_play_us += play_time.get_duration_us();
            counts.steady_nominal_us += u64::from(room.frame_count - 1) * SECOND_US / u64::from(room.info.tick_hz);
        }
    }

    fn add_load(&mut self) {
        let (room, measured_time, load) = (self.room, self.plan.measured_time, &mut self.result.load);
        load.resize(measured_time.end_us.div_ceil(SECOND_US) as usize, Default::default());
        let is_admitted = matches!(room.creation_reply, Some((_, CreationReply::Admitted { .. })));
        if room.info.is_optional && !is_admitted {
            return;
        }
        let requested_us = room.lifetime.start_us;
        if let Some(sample) = load.get_mut((requested_us / SECOND_US) as usize) {
            sample.requested_count += 1;
            sample.admitted_count += u64::from(is_admitted);
        }
        let answered_us = room.creation_reply.map_or(room.lifetime.end_us, |(time_us, _)| time_us);
        let is_paused = self.windows.overlaps_pause(Interval::new(requested_us, answered_us + 1));
        if is_paused && !is_admitted {
            return;
        }
        if !is_paused {
            self.result.creation_us.record(answered_us.saturating_sub(requested_us));
        }
        let nominal_end_us = requested_us + u64::from(room.info.frame_limit) * room.get_period_us();
        let offered_time = Interval::new(requested_us, room.play_time.map_or(nominal_end_us, |time| time.end_us));
        let seconds = load.iter_mut().zip(0..).skip((requested_us / SECOND_US) as usize);
        for (sample, second) in seconds.take_while(|(_, second)| second * SECOND_US < offered_time.end_us) {
            let time = Interval::new(second * SECOND_US, (second + 1) * SECOND_US);
            if offered_time.contains(time.start_us) {
                sample.offered_room_count += 1;
                sample.live_room_count += u64::from(is_admitted && (is_paused || answered_us < time.end_us));
            }
            if let Some(play_time) = room.play_time {
                sample.play_us += play_time.intersect(time).intersect(measured_time).get_duration_us();
                sample.retained_frame_count += time.start_us.saturating_sub(play_time.start_us) / room.get_period_us();
            }
        }
    }

    fn find_unprovoked_failovers(&mut self) {
        let Some(play_time) = self.room.play_time else { return };
        for &(former_leader, learned_us) in &self.room.leader_changes {
            // The change happened after the former leader's last frame, which is long ago if all clients were absent.
            let runs = self.room.source_runs.iter().filter(|run| run.source == former_leader);
            let run_times = runs.map(SourceRun::get_time).filter(|time| time.start_us < learned_us);
            let contact_time_us = run_times.map(|time| time.end_us).fold(self.room.lifetime.start_us, u64::max);
            let change_time = Interval::new(contact_time_us.min(learned_us), learned_us + 1);
            let is_provoked = self.timeline.faults.iter().any(|fault| {
                let end_us = fault.heal_us.unwrap_or(fault.start_us) + FAULT_AFTERMATH_US;
                Interval::new(fault.start_us, end_us).overlaps(change_time)
            });
            if !is_provoked
                && self.plan.measured_time.intersect(play_time).contains(learned_us)
                && let Some(server_index) = self.timeline.find_server(former_leader)
            {
                self.result.unprovoked_failovers.insert((server_index, learned_us / SECOND_US));
            }
        }
    }

    /// P18: measures the longest time in which the player's packets arrived, but none of its inputs was confirmed.
    fn measure_missed_runs(&mut self, player: &ClientSummary) {
        let excused_times = || self.windows.select_permitted_pauses().chain(player.attempts.iter_link_outages());
        let runs = player.misses.iter_runs(self.room.get_period_us());
        self.result.missed_run_us.record(runs.map(|run| run.get_uncovered_us(excused_times())).max().unwrap_or(0));
    }

    /// Measures the time until the client is seated, and the time from its latest attempt or return until a refusal.
    fn measure_answers(&mut self, player: &ClientSummary) {
        let get_wait_us = |answered_us: u64| {
            let returns = player.absences.iter().filter_map(|absence| absence.restored_us);
            let start_us = returns.filter(|&time_us| time_us <= answered_us).fold(player.first_attempt_us, u64::max);
            let wait = Interval::new(start_us, answered_us);
            (self.plan.measured_time.contains(start_us) && !self.windows.overlaps_pause(wait))
                .then(|| wait.get_duration_us())
        };
        if let Some(wait_us) = player.joined_us.and_then(get_wait_us) {
            self.result.join_us.record(wait_us);
        }
        let is_attempting = player.joined_us.is_none()
            || player
                .absences
                .last()
                .is_some_and(|absence| absence.restored_us.is_some() && absence.caught_up_us.is_none());
        if let Some((refused_us, Outcome::Refused(_))) = player.outcome.filter(|_| is_attempting)
            && let Some(wait_us) = get_wait_us(refused_us)
        {
            self.result.refusal_us.record(wait_us);
        }
    }

    fn measure_catch_ups(&mut self, player: &ClientSummary) {
        for (absence_index, absence) in player.absences.iter().enumerate() {
            let Some(restored_us) = absence.restored_us.filter(|_| absence.kind != AbsenceKind::Hitch) else {
                continue;
            };
            // A catch-up that was interrupted took at least until the interruption.
            let next_start_us = player.absences.get(absence_index + 1).map(|next| next.start_us);
            let end_us = match (absence.caught_up_us.or(next_start_us), player.outcome) {
                (Some(time_us), _) | (None, Some((time_us, Outcome::Aborted))) => time_us,
                (None, None) => self.room.lifetime.end_us,
                (None, Some(_)) => continue,
            };
            // A player who returns before the match starts has nothing to catch up on until then.
            let Some(play_time) = self.room.play_time else { continue };
            let catch_up = Interval::new(restored_us.max(play_time.start_us), end_us);
            if absence.start_us < self.plan.measured_time.start_us || self.windows.overlaps_pause(catch_up) {
                continue;
            }
            let is_cause =
                |&index: &usize| player.find_event_absence(index).is_some_and(|found| std::ptr::eq(found, absence));
            let histogram = match (0..self.plan.events.len())
                .filter(|&index| self.plan.events[index].return_us.is_some())
                .find(is_cause)
            {
                Some(event_index) => &mut self.result.events[event_index].catch_up_us,
                None => &mut self.result.behavior_catch_up_us,
            };
            histogram.record(catch_up.get_duration_us());
            let profile = self.result.profiles.entry(player.info.profile.clone()).or_default();
            profile.catch_up_us.record(catch_up.get_duration_us());
        }
    }

    fn measure_probe(&mut self, player: &ClientSummary) {
        let probe = &mut self.result.probe;
        let quiet_times = self.windows.get_quiet_time(self.plan.measured_time);
        probe.ticks.merge_from(count_ticks(self.room, player, &quiet_times));
        let (baseline_time, drift_times) = (self.plan.get_baseline_time(self.timeline), self.plan.get_drift_times());
        let is_quiet = |sample: Interval| quiet_times.iter().any(|time| time.intersect(sample) == sample);
        for sample in player.latencies.iter() {
            let latency_us = sample.get_duration_us();
            if baseline_time.intersect(sample) == sample {
                probe.baseline_latency_us.record(latency_us);
            }
            if !is_quiet(sample) {
                continue;
            }
            probe.latency_us.record(latency_us);
            match drift_times {
                Some([early, _]) if early.contains(sample.start_us) => probe.early_latency_us.record(latency_us),
                Some([_, late]) if late.contains(sample.start_us) => probe.late_latency_us.record(latency_us),
                _ => {}
            }
        }
        for sample in player.change_latencies.iter().filter(|&sample| is_quiet(sample)) {
            probe.change_latency_us.record(sample.get_duration_us());
        }
    }
}

/// Counts a player's ticks inside `windows`, which are disjoint.
fn count_ticks(room: &RoomSummary, player: &ClientSummary, windows: &[Interval]) -> TickCounts {
    let period_us = room.get_period_us();
    TickCounts {
        online_count: get_overlap_us(&player.online, windows).div_ceil(period_us),
        freeze_count: player.freezes.count_within(windows, period_us),
        missed_count: player.misses.count_within(windows, period_us),
    }
}

/// Records the latency of each input that `players` sampled in `window`.
fn record_latencies<'a>(players: impl Iterator<Item = &'a ClientSummary>, window: Interval, histogram: &mut Histogram) {
    for player in players {
        let samples = player.latencies.iter().take_while(|sample| sample.start_us < window.end_us);
        samples
            .filter(|sample| sample.start_us >= window.start_us)
            .for_each(|sample| histogram.record(sample.get_duration_us()));
    }
}
