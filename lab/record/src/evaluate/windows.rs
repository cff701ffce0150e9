//! The times at which faults and client events may disturb one room, and whether they hit it.

use crate::plan::Plan;
use crate::series::Interval;
use crate::summary::RoomSummary;
use crate::{Expectation, FaultRecord, Timeline};

const FAILOVER_WINDOW_US: u64 = 1_000_000;
/// A room is affected by a fault if it got a frame from a target within this time before it.
const AFFECTED_LOOKBACK_US: u64 = 1_000_000;
/// Stalls less than this far apart are one pause: a frame followed by another stall is no resumption.
const STALL_CHAIN_US: u64 = 100_000;
/// The time after a room resumes in which the first frame reaches its other players.
pub(super) const RESUME_SPREAD_US: u64 = 200_000;
/// The time after a fault, a drop or a return in which other rooms are compared with the baseline.
pub(super) const BYSTANDER_WINDOW_US: u64 = 2_000_000;

/// One fault as one room sees it.
pub(super) struct RoomFault<'a> {
    pub record: &'a FaultRecord,
    pub window: Interval,
    pub is_affected: bool,
    /// When frames flowed again after the heal. It is the time of the heal if they had not stopped.
    pub resumed_us: Option<u64>,
}

impl RoomFault<'_> {
    /// Returns whether the fault allows the room to pause.
    pub fn allows_pause(&self) -> bool {
        matches!(self.record.expect, Expectation::Pause | Expectation::Abort)
    }

    /// Returns whether the window lasts until the room resumes after the heal.
    pub fn lasts_until_resumption(&self) -> bool {
        self.allows_pause() || self.record.expect == Expectation::Degraded
    }
}

/// One client event as one room sees it.
pub(super) struct RoomEvent {
    pub window: Interval,
    pub is_affected: bool,
}

pub(super) struct RoomWindows<'a> {
    pub faults: Vec<RoomFault<'a>>,
    pub events: Vec<RoomEvent>,
}

impl<'a> RoomWindows<'a> {
    pub fn new(plan: &Plan, timeline: &'a Timeline, room: &RoomSummary) -> Self {
        let faults = timeline.faults.iter().map(|record| locate_fault(timeline, record, room)).collect();
        let locate_event = |(event_index, event): (usize, &crate::plan::EventPlan)| {
            let selected_clients = || room.clients.iter().filter(|client| client.find_selection(event_index).is_some());
            let returns = selected_clients().filter_map(|client| client.find_event_absence(event_index)?.restored_us);
            let end_us = returns.fold(event.end_us, u64::max) + BYSTANDER_WINDOW_US;
            RoomEvent {
                window: Interval::new(event.start_us, end_us),
                is_affected: selected_clients().next().is_some(),
            }
        };
        Self { faults, events: plan.events.iter().enumerate().map(locate_event).collect() }
    }

    pub fn select_fault_windows(&self, predicate: impl Fn(&RoomFault) -> bool) -> impl Iterator<Item = Interval> {
        self.faults.iter().filter(move |fault| predicate(fault)).map(|fault| fault.window)
    }

    pub fn overlaps_pause(&self, interval: Interval) -> bool {
        self.select_fault_windows(|fault| fault.allows_pause()).any(|window| window.overlaps(interval))
    }

    /// Returns the windows in which a room may stall for longer than a failover takes.
    pub fn select_permitted_pauses(&self) -> impl Iterator<Item = Interval> {
        self.select_fault_windows(|fault| fault.lasts_until_resumption())
    }

    /// Returns the parts of `interval` outside all fault and client event windows.
    pub fn get_quiet_time(&self, interval: Interval) -> Vec<Interval> {
        interval.subtract(self.select_fault_windows(|_| true).chain(self.events.iter().map(|event| event.window)))
    }

    /// Returns whether the room is a bystander throughout `interval`.
    pub fn is_unaffected(&self, interval: Interval) -> bool {
        let is_hit_by_fault = self.faults.iter().any(|fault| {
            let end_us = fault.window.end_us.max(fault.record.start_us + BYSTANDER_WINDOW_US);
            (fault.is_affected || fault.allows_pause())
                && Interval::new(fault.record.start_us, end_us).overlaps(interval)
        });
        !is_hit_by_fault && !self.events.iter().any(|event| event.is_affected && event.window.overlaps(interval))
    }
}

fn locate_fault<'a>(timeline: &Timeline, record: &'a FaultRecord, room: &RoomSummary) -> RoomFault<'a> {
    let lookback = Interval::new(record.start_us.saturating_sub(AFFECTED_LOOKBACK_US), record.start_us);
    let is_affected = room.source_runs.iter().any(|run| {
        run.get_time().overlaps(lookback)
            && timeline.find_server(run.source).is_some_and(|server| record.targets.contains(&server))
    });
    let resumed_us = record.heal_us.map(|heal_us| {
        let extend = |resumed_us: u64, stall: &Interval| match stall.start_us < resumed_us + STALL_CHAIN_US {
            true => resumed_us.max(stall.end_us),
            false => resumed_us,
        };
        room.pauses.iter().fold(heal_us, extend)
    });
    let end_us = match record.expect {
        Expectation::None => record.start_us,
        Expectation::Failover => record.start_us + FAILOVER_WINDOW_US,
        _ => resumed_us.map_or(u64::MAX, |resumed_us| resumed_us + RESUME_SPREAD_US),
    };
    let majority_times_us = room.get_room_id().and_then(|room_id| timeline.majority_times_us.get(&room_id));
    let majority_time_us = (majority_times_us.into_iter().flatten())
        .find(|time_us| record.expect == Expectation::Pause && time_us.contains(&record.start_us));
    let start_us = majority_time_us.map_or(record.start_us, |time_us| time_us.end);
    RoomFault { record, window: Interval::new(start_us, end_us), is_affected, resumed_us }
}
