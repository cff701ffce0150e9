//! P2, P8: a server that is cut off from all others confirms no input that was first sent after the cut.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use crate::series::Interval;
use crate::summary::{Receipt, RoomSummary, Seconds, SourceRun};
use crate::violation::Violations;
use crate::{Timeline, ViolationKind};

pub(super) struct MinorityChecker {
    /// For each server address, the server's index and the intervals in which it could not reach a majority.
    isolations: BTreeMap<SocketAddr, (usize, Vec<Interval>)>,
    is_timeline_empty: bool,
}

impl MinorityChecker {
    pub fn new(timeline: &Timeline) -> Self {
        let all_time = Interval::new(0, u64::MAX);
        let connected_times: Vec<Vec<Interval>> =
            (timeline.servers.iter()).map(|server| all_time.subtract(server.iter_isolations())).collect();
        let mut isolations = BTreeMap::new();
        for (index, server) in timeline.servers.iter().enumerate() {
            // A server is also alone while every other server is isolated.
            let others = connected_times.iter().enumerate().filter(|&(other_index, _)| other_index != index);
            let alone_times = all_time.subtract(others.flat_map(|(_, intervals)| intervals.iter().copied()));
            let mut intervals: Vec<_> = server.iter_isolations().collect();
            // Only own isolations that overlap are joined: the socket buffer of a paused server carries packets from
            // one isolation to the next.
            intervals.sort_unstable_by_key(|interval| interval.start_us);
            intervals.dedup_by(|next, previous| {
                let is_overlapping = next.start_us < previous.end_us;
                if is_overlapping {
                    previous.end_us = previous.end_us.max(next.end_us);
                }
                is_overlapping
            });
            intervals.extend(alone_times);
            for interval in &mut intervals {
                interval.start_us = interval.start_us.saturating_add(timeline.clock_tolerance_us);
                interval.end_us = interval.end_us.saturating_sub(timeline.clock_tolerance_us);
            }
            isolations.extend(server.client_addresses.iter().map(|&address| (address, (index, intervals.clone()))));
        }
        Self { isolations, is_timeline_empty: timeline.servers.is_empty() }
    }

    pub fn check_room(&self, room: &RoomSummary, violations: &mut Violations) {
        let label = room.get_label(None);
        for run in &room.source_runs {
            let Some((server_index, isolations)) = self.isolations.get(&run.source) else {
                if !self.is_timeline_empty {
                    let message = format_args!("{label}: frames came from {}, which the timeline lacks", run.source);
                    violations.add(ViolationKind::HarnessFailures, message);
                }
                continue;
            };
            for &isolation in isolations {
                if let Some(frame) = find_confirmed_frame(run, isolation) {
                    let (start, end) = (Seconds(isolation.start_us), Seconds(isolation.end_us));
                    let message = format_args!(
                        "{label}: server {server_index} confirmed an input at about frame {frame} that was first sent \
                         while it was cut off from all other servers, between {start} and {end}"
                    );
                    violations.add(ViolationKind::MinorityConfirmations, message);
                }
            }
        }
    }
}

/// Returns a frame of `run` with an input that was both sent and confirmed during `isolation`.
fn find_confirmed_frame(run: &SourceRun, isolation: Interval) -> Option<u32> {
    let is_inside = |receipt: &Receipt| {
        receipt.sent_us.is_some_and(|sent_us| sent_us > isolation.start_us) && receipt.received_us < isolation.end_us
    };
    if let Some(receipt) = [run.first, run.last].into_iter().find(is_inside) {
        return Some(receipt.frame);
    }
    // Every frame that the run delivered in this interval is younger than the isolation.
    let run_time = Interval::new(run.first.received_us, run.last.received_us);
    let certain_time =
        Interval::new(isolation.start_us.saturating_add(run.max_age_us), isolation.end_us).intersect(run_time);
    (run.first.sent_us.is_some() && certain_time.get_duration_us() > run.max_gap_us).then(|| {
        let frame_count = u64::from(run.last.frame - run.first.frame);
        let elapsed_us = certain_time.start_us - run_time.start_us;
        run.first.frame + (frame_count * elapsed_us).div_ceil(run_time.get_duration_us()) as u32
    })
}
