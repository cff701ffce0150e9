//! The phases of a run, each as a set of requests with a start and an end: how long they took, and how long the players'
//! links alone would take.

use std::collections::BTreeMap;

use framelog_scenario::{Expectation, Link, RoomPlan, Scenario};
use serde::{Deserialize, Serialize};

use super::incidents::Incident;
use super::windows::RoomWindows;
use crate::histogram::Histogram;
use crate::merge::Merge;
use crate::plan::Plan;
use crate::series::Interval;
use crate::summary::{ClientSummary, RoomSummary};
use crate::{Role, ShardRecord, Timeline};

/// What the requests of a phase are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PhaseKind {
    /// From a creation request in the warm-up until its reply.
    Creation,
    /// From the first attempt of a player of such a room until it is seated.
    Join,
    /// From the sampling of a probe player's input until its confirmation, outside all faults and client events.
    Frame,
    /// From the start of a fault until a room that it hit delivers new frames.
    Failover { fault_index: usize },
    /// From a player's return after a client event until it has all frames.
    CatchUp { event_index: usize },
    /// After the measured time: from a match's last frame, or the request to end it, until a player knows the end.
    End,
}

/// The requests of one phase in one shard, or in several merged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PhaseSamples {
    pub kind: PhaseKind,
    /// The start of the first request.
    pub start_us: u64,
    /// The end of the last request.
    pub end_us: u64,
    /// The same if only the players' links took time.
    pub link_end_us: u64,
    pub duration_us: Histogram,
    /// The part of each request that the player's link needs without jitter or loss.
    pub link_duration_us: Histogram,
    /// The requests that had no end when their room was closed. They count with that time.
    pub unfinished_count: u64,
    pub slowest: Incident,
    /// The servers that took the rooms over in a failover, each with the end of its last request.
    pub successor_ends_us: BTreeMap<usize, u64>,
}

impl PhaseSamples {
    /// Adds `other` to the element of `phases` that has its kind. `phases` stays sorted by kind.
    pub fn merge_into(phases: &mut Vec<Self>, other: Self) {
        let phase = match phases.binary_search_by_key(&other.kind, |phase| phase.kind) {
            Ok(index) => &mut phases[index],
            Err(index) => return phases.insert(index, other),
        };
        if other.duration_us.get_max() > phase.duration_us.get_max() {
            phase.slowest = other.slowest;
        }
        phase.start_us = phase.start_us.min(other.start_us);
        phase.end_us = phase.end_us.max(other.end_us);
        phase.link_end_us = phase.link_end_us.max(other.link_end_us);
        phase.duration_us.merge_from(other.duration_us);
        phase.link_duration_us.merge_from(other.link_duration_us);
        phase.unfinished_count += other.unfinished_count;
        other.successor_ends_us.into_iter().for_each(|(index, end_us)| phase.add_successor(index, end_us));
    }

    fn add_successor(&mut self, server_index: usize, end_us: u64) {
        let last_end_us = self.successor_ends_us.entry(server_index).or_default();
        *last_end_us = end_us.max(*last_end_us);
    }
}

struct Request {
    start_us: u64,
    end_us: Option<u64>,
    link_duration_us: u64,
}

impl ShardRecord {
    /// Returns the phases that have a request, sorted by kind.
    pub fn measure_phases(&self, scenario: &Scenario, timeline: &Timeline) -> Vec<PhaseSamples> {
        let (plan, mut phases) = (Plan::new(scenario), Vec::new());
        for room in &self.rooms {
            let mut meter = PhaseMeter { record: self, timeline, room, phases: &mut phases };
            meter.measure_room(scenario, &plan);
        }
        phases
    }
}

struct PhaseMeter<'a> {
    record: &'a ShardRecord,
    timeline: &'a Timeline,
    room: &'a RoomSummary,
    phases: &'a mut Vec<PhaseSamples>,
}

impl PhaseMeter<'_> {
    fn measure_room(&mut self, scenario: &Scenario, plan: &Plan) {
        let (room, room_plan) = (self.room, RoomPlan::new(scenario, self.room.info.arrival));
        let find_round_trip = |player: &'_ ClientSummary| {
            let Role::Player { seat } = player.info.role else { return None };
            Some(Link::new(scenario, room_plan.clients.get(seat)?).get_base_rtt_us())
        };
        let players =
            Vec::from_iter(room.iter_measured_players().filter_map(|player| Some((player, find_round_trip(player)?))));
        let iter_players = || players.iter().copied();
        if room.lifetime.start_us < plan.measured_time.start_us {
            let end_us = room.creation_reply.filter(|_| room.get_room_id().is_some()).map(|(time_us, _)| time_us);
            self.add_requests(
                PhaseKind::Creation,
                [Request { start_us: room.lifetime.start_us, end_us, link_duration_us: 0 }],
            );
            let joins = iter_players().map(|(player, round_trip_us)| Request {
                start_us: player.first_attempt_us,
                end_us: player.joined_us,
                link_duration_us: round_trip_us,
            });
            self.add_requests(PhaseKind::Join, joins);
        }
        let windows = RoomWindows::new(plan, self.timeline, room);
        let quiet_times = &windows.get_quiet_time(plan.measured_time);
        let frames = iter_players().flat_map(|(player, link_duration_us)| {
            let is_quiet = |sample: &Interval| quiet_times.iter().any(|time| time.intersect(*sample) == *sample);
            let samples = player.latencies.iter().filter(is_quiet);
            samples.map(move |sample| Request {
                start_us: sample.start_us,
                end_us: Some(sample.end_us),
                link_duration_us,
            })
        });
        self.add_requests(PhaseKind::Frame, frames);
        for (fault_index, fault) in windows.faults.iter().enumerate() {
            if fault.is_affected && fault.record.expect == Expectation::Failover {
                self.measure_failover(fault_index);
            }
        }
        for event_index in 0..plan.events.len() {
            let catch_ups = iter_players().filter_map(|(player, link_duration_us)| {
                let absence = player.find_event_absence(event_index)?;
                // A player whose match ended in its absence has an outcome instead.
                let end_us = absence.caught_up_us.or(player.outcome.map(|(time_us, _)| time_us));
                Some(Request { start_us: absence.restored_us?, end_us, link_duration_us })
            });
            self.add_requests(PhaseKind::CatchUp { event_index }, catch_ups);
        }
        let end_start_us = room.end_requested_us.or(room.play_time.map(|time| time.end_us));
        if let Some(start_us) = end_start_us.filter(|time_us| *time_us >= plan.measured_time.end_us) {
            let ends = iter_players().map(|(player, round_trip_us)| Request {
                start_us,
                end_us: player.outcome.map(|(time_us, _)| time_us),
                link_duration_us: round_trip_us / 2,
            });
            self.add_requests(PhaseKind::End, ends.filter(|end| end.end_us.is_none_or(|end_us| end_us >= start_us)));
        }
    }

    fn measure_failover(&mut self, fault_index: usize) {
        let (fault, kind) = (&self.timeline.faults[fault_index], PhaseKind::Failover { fault_index });
        // A follower may still stream frames from before the fault. A frame without any input has no time.
        let runs = self
            .room
            .source_runs
            .iter()
            .filter(|run| run.last.sent_us.unwrap_or(run.last.received_us) >= fault.start_us);
        let resumption = runs
            .filter_map(|run| Some((run.first.received_us, self.timeline.find_server(run.source)?)))
            .find(|(time_us, index)| !fault.targets.contains(index) || *time_us >= fault.get_time().end_us);
        let has_ended_before = self.room.play_time.is_none_or(|time| time.end_us <= fault.start_us)
            && self.room.final_frame_count == Some(self.room.frame_count);
        // A room also counts as hit if the target only followed it, and streamed to a player.
        if has_ended_before || resumption.is_some_and(|(time_us, _)| time_us <= fault.start_us) {
            return;
        }
        let end_us = resumption.map(|(time_us, _)| time_us);
        self.add_requests(kind, [Request { start_us: fault.start_us, end_us, link_duration_us: 0 }]);
        let phase = self.phases.iter_mut().find(|phase| phase.kind == kind).expect("it has a request");
        resumption.into_iter().for_each(|(end_us, server_index)| phase.add_successor(server_index, end_us));
    }

    fn add_requests(&mut self, kind: PhaseKind, requests: impl IntoIterator<Item = Request>) {
        let (mut duration_us, mut link_duration_us) = (Histogram::default(), Histogram::default());
        let (mut start_us, mut end_us, mut link_end_us, mut unfinished_count) = (u64::MAX, 0, 0, 0);
        let mut slowest_time = None;
        for request in requests {
            let request_end_us = request.end_us.unwrap_or(self.room.lifetime.end_us).max(request.start_us);
            let time = Interval::new(request.start_us, request_end_us);
            if Some(time.get_duration_us()) > duration_us.get_max() {
                slowest_time = Some(time);
            }
            duration_us.record(time.get_duration_us());
            link_duration_us.record(request.link_duration_us);
            (start_us, end_us) = (start_us.min(time.start_us), end_us.max(time.end_us));
            link_end_us = link_end_us.max(time.start_us + request.link_duration_us);
            unfinished_count += u64::from(request.end_us.is_none());
        }
        let Some(slowest_time) = slowest_time else { return };
        let slowest = self.record.describe_gap(self.timeline, self.room, slowest_time);
        let successor_ends_us = BTreeMap::new();
        let samples = PhaseSamples {
            kind,
            start_us,
            end_us,
            link_end_us,
            duration_us,
            link_duration_us,
            unfinished_count,
            slowest,
            successor_ends_us,
        };
        PhaseSamples::merge_into(self.phases, samples);
    }
}
