//! Attributes a freeze or a run of missed inputs to the longest delay that the frames in question met.
//!
//! This is evidence from timing, and no proof: of two delays at once, only the longer one is named.

use std::fmt;

use framelog_scenario::{Direction, NoiseKind, Scenario};
use serde::{Deserialize, Serialize};

use crate::Timeline;
use crate::evaluate::reference::ReferenceResult;
use crate::series::Interval;
use crate::summary::{ClientSummary, RoomSummary};

/// A game's clock settles within this time after its first frame, or after a catch-up.
const SETTLING_US: u64 = 1_000_000;

/// Of two equally long delays, the later variant is the cause.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FreezeCause {
    /// The reference sequencer froze too.
    Reference,
    /// The load generator ran the game at least this late.
    LoadGenerator,
    Unknown,
    /// The prediction window was not full: the game's clock ran slowly, to follow a later schedule or a faster link.
    TimeSync,
    /// The game had just simulated its first frame.
    MatchStart,
    /// The player had just returned from an absence.
    CatchUp,
    /// A fault other than a pause or a slow disk was acting on one of the room's servers.
    ServerFault,
    /// The player's own link lost or held packets.
    OwnLink,
    /// A roommate's uplink did, or the roommate went offline.
    OtherPlayer,
    /// A sync was slow on the leader, or on a follower while another server was slow or paused.
    SlowSync,
    /// The leader was paused, or two of the room's servers were.
    ServerPause,
    LeaderChange,
}

impl FreezeCause {
    /// Returns whether a freeze of this cause makes its match unclean.
    pub fn is_excess(self) -> bool {
        !matches!(self, Self::Reference | Self::LoadGenerator)
    }
}

impl fmt::Display for FreezeCause {
    /// Writes the name that the JSON report has.
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// Ordered by duration first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Delay {
    pub duration_us: u64,
    pub cause: FreezeCause,
}

/// A time in which one of the room's servers was paused, slow or faulty.
struct ServerDelay {
    server: usize,
    time: Interval,
    cause: FreezeCause,
}

pub(super) struct CauseFinder<'a> {
    timeline: &'a Timeline,
    harness_delays: &'a [Interval],
    room: &'a RoomSummary,
    reference: &'a [ReferenceResult],
    /// From sampling an input until the game freezes without its frame.
    window_us: u64,
    server_delays: Vec<ServerDelay>,
}

impl<'a> CauseFinder<'a> {
    pub fn new(
        scenario: &Scenario,
        timeline: &'a Timeline,
        harness_delays: &'a [Interval],
        room: &'a RoomSummary,
        reference: &'a [ReferenceResult],
    ) -> Self {
        let noise = timeline.noise.iter().map(|event| ServerDelay {
            server: event.server,
            time: Interval::new(event.start_us, event.end_us),
            cause: match event.kind {
                NoiseKind::Pause => FreezeCause::ServerPause,
                NoiseKind::SlowSync => FreezeCause::SlowSync,
            },
        });
        let faults = timeline.faults.iter().flat_map(|fault| {
            let cause = match fault.kind.as_str() {
                "pause" => FreezeCause::ServerPause,
                "slow_disk" => FreezeCause::SlowSync,
                _ => FreezeCause::ServerFault,
            };
            fault.targets.iter().map(move |&server| ServerDelay { server, time: fault.get_time(), cause })
        });
        // Clients send to the room's replicas and to no other server.
        let deliveries = room.clients.iter().flat_map(|client| &client.attempts.deliveries);
        let servers = Vec::from_iter(deliveries.filter_map(|(address, _)| timeline.find_server(*address)));
        let server_delays = noise.chain(faults).filter(|delay| servers.contains(&delay.server)).collect();
        let window_frames = scenario.client.prediction_window_frames + scenario.client.input_delay_frames;
        let window_us = u64::from(window_frames) * room.get_period_us();
        Self { timeline, harness_delays, room, reference, window_us, server_delays }
    }

    /// Returns how many ticks of a freeze or of a run of missed inputs the load generator's greatest lateness explains.
    pub fn count_generator_ticks(&self, run: Interval) -> u64 {
        get_longest_overlap_us(self.harness_delays, run.widen(self.window_us, 0)).div_ceil(self.room.get_period_us())
    }

    /// The frames that a frozen game lacks were sampled up to a prediction window before the freeze.
    pub fn find_freeze_cause(&self, client_index: usize, run: Interval) -> Delay {
        let time = run.widen(self.window_us, 0);
        let roommates = self.room.clients.iter().zip(self.reference).enumerate();
        let other_player_delays =
            roommates.filter(|(index, _)| *index != client_index).map(|(_, (roommate, reference))| {
                let uplink_us = get_longest_overlap_us(&reference.link_delays[Direction::Uplink as usize], time);
                let duration_us = uplink_us.max(self.measure_wait_after_departure_us(roommate, time));
                Delay { duration_us, cause: FreezeCause::OtherPlayer }
            });
        let delay = self.select_longest_delay(client_index, time, other_player_delays);
        let mut blocked_runs = self.room.clients[client_index].blocked_ticks.iter_runs(self.room.get_period_us());
        if blocked_runs.any(|blocked_run| blocked_run.overlaps(run)) {
            delay
        } else {
            Delay { duration_us: run.get_duration_us(), cause: FreezeCause::TimeSync }
        }
    }

    /// An input is missed when its frame closes, up to a prediction window after it was sampled.
    pub fn find_miss_cause(&self, client_index: usize, run: Interval) -> Delay {
        self.select_longest_delay(client_index, run.widen(self.window_us, self.window_us), std::iter::empty())
    }

    /// A delay of less than a tick explains nothing. A circumstance without a duration counts as one tick.
    fn select_longest_delay(&self, client_index: usize, time: Interval, others: impl Iterator<Item = Delay>) -> Delay {
        let (player, period_us) = (&self.room.clients[client_index], self.room.get_period_us());
        let link_delays = self.reference[client_index].link_delays.iter();
        let own_link_us = link_delays.map(|delays| get_longest_overlap_us(delays, time)).sum();
        let has_rebound = player.rebinds.iter().any(|rebind| time.widen(self.window_us, 0).contains(rebind.time_us));
        let settling_index =
            player.online.iter().rposition(|online| time.widen(SETTLING_US, 0).contains(online.start_us));
        let settling_cause =
            settling_index.map(|index| if index == 0 { FreezeCause::MatchStart } else { FreezeCause::CatchUp });
        let circumstances = [Some(FreezeCause::Unknown), settling_cause, has_rebound.then_some(FreezeCause::OwnLink)];
        let delays = circumstances.into_iter().flatten().map(|cause| Delay { duration_us: period_us, cause });
        let own_link = Delay { duration_us: own_link_us, cause: FreezeCause::OwnLink };
        delays.chain(others).chain(self.find_server_delay(time)).fold(own_link, Delay::max)
    }

    /// Returns the part of `time` after `roommate` went offline, if it did so within `time` and before the match ended.
    fn measure_wait_after_departure_us(&self, roommate: &ClientSummary, time: Interval) -> u64 {
        let play_end_us = self.room.play_time.map_or(0, |play_time| play_time.end_us);
        let departures_us = roommate.online.iter().map(|online| online.end_us).filter(|end_us| *end_us < play_end_us);
        let recent_departures_us = departures_us.filter(|end_us| time.widen(self.window_us, 0).contains(*end_us));
        recent_departures_us.map(|end_us| time.end_us - end_us.max(time.start_us)).max().unwrap_or(0)
    }

    /// Returns the longest delay on the room's servers. If the leader changed, that is the cause.
    fn find_server_delay(&self, time: Interval) -> Option<Delay> {
        let period_us = self.room.get_period_us();
        let delays = Vec::from_iter(self.server_delays.iter().filter(|delay| delay.time.overlaps(time)));
        let leader = self.find_leader(time.start_us).filter(|_| !delays.is_empty());
        let on_leader =
            delays.iter().filter(|delay| Some(delay.server) == leader).map(|delay| (delay.time, delay.cause));
        let on_two_servers = delays.iter().flat_map(|first| {
            let others = delays.iter().filter(|second| second.server > first.server);
            others.map(|second| (first.time.intersect(second.time), first.cause.min(second.cause)))
        });
        let on_any_server = delays.iter().filter(|delay| delay.cause == FreezeCause::ServerFault);
        let longest = (on_leader.chain(on_two_servers).chain(on_any_server.map(|delay| (delay.time, delay.cause))))
            .map(|(delay_time, cause)| {
                let limit_us = if cause == FreezeCause::ServerFault { period_us } else { u64::MAX };
                Delay { duration_us: delay_time.intersect(time).get_duration_us().min(limit_us), cause }
            })
            .max();
        // A client learns of a new leader with that leader's first frame, which may end the freeze.
        let learning_time = time.widen(0, 2 * period_us);
        if !self.room.leader_changes.iter().any(|(_, learned_us)| learning_time.contains(*learned_us)) {
            return longest;
        }
        let stall_us = get_longest_overlap_us(&self.room.stalls, time);
        let duration_us = stall_us.max(longest.map_or(0, |delay| delay.duration_us)).max(period_us);
        Some(Delay { duration_us, cause: FreezeCause::LeaderChange })
    }

    /// Returns the index of the server that the clients took for the leader at `time_us`.
    fn find_leader(&self, time_us: u64) -> Option<usize> {
        let next_change = self.room.leader_changes.iter().find(|(_, learned_us)| *learned_us > time_us);
        self.timeline.find_server(next_change.map(|(former_leader, _)| *former_leader).or(self.room.last_leader)?)
    }
}

/// `intervals` are sorted by their start and by their end.
fn get_longest_overlap_us(intervals: &[Interval], time: Interval) -> u64 {
    let first_index = intervals.partition_point(|interval| interval.end_us <= time.start_us);
    let overlapping = intervals[first_index..].iter().take_while(|interval| interval.start_us < time.end_us);
    overlapping.map(|interval| interval.intersect(time).get_duration_us()).max().unwrap_or(0)
}
