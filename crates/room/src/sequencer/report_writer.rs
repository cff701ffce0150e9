//! Logs what only a leader can measure for the match's report, and counts it in the node's histograms.

use std::ops::Range;

use framelog_protocol::{LeaderChangeReason, LinkSample, Phase, ReportAnnotation, SeatReport, SeatSet, SeatStatus};
use framelog_replication::Replica;

use super::tail::Tail;
use super::wait_meter::WaitMeter;
use super::{MAX_UNCOMMITTED_US, SequencerContext};
use crate::Host;

/// A leader that fails loses at most this much of its measurements.
const SAMPLE_INTERVAL_US: u64 = 5_000_000;
/// A pause is a gap between two confirmed frames that exceeds their interval by more. No wait for an input is that long.
pub(crate) const MIN_PAUSE_US: i64 = 300_000;
/// The report's time may be this far behind the leader's clock in a running match.
const MAX_LOG_TIME_ERROR_US: i64 = 200_000;
/// The value of `commit_us` before the first frame.
const NO_COMMIT_US: i64 = i64::MAX - MIN_PAUSE_US;

#[derive(Debug)]
pub(crate) struct ReportWriter {
    /// When the newest frame was committed.
    commit_us: i64,
    committed_frame_count: u32,
    /// The frame count at which the next samples are logged. It is 0 until the takeover is.
    next_frame_count: u32,
    cold: Box<ColdState>,
}

#[derive(Debug, Default)]
struct ColdState {
    takeover: Option<Takeover>,
    /// A gap in this replica's commits that ended just before its newest one, until the takeover is logged.
    commit_gap_us: Option<Range<u64>>,
    /// The committed frames before the latest pause that was logged ahead of its last commit.
    open_pause_frame_count: u32,
    /// Whether the connections' counters have been reset since the takeover.
    has_baseline: bool,
    /// What has not been logged yet, for each token.
    samples: Vec<(SeatSet, LinkSample)>,
    /// The seats as of the latest samples, or of the takeover.
    previous_seats: Vec<SeatReport>,
}

#[derive(Clone, Copy, Debug)]
struct Takeover {
    room_age_us: u64,
    /// `None` in the room's first term.
    reason: Option<LeaderChangeReason>,
    /// This replica has not followed the match since its start, so only the wall clock shows when the latest frame closed.
    has_restarted: bool,
}

fn get_commit_us(context: &SequencerContext) -> i64 {
    if context.committed_frame_count == 0 { NO_COMMIT_US } else { context.frame_commit_us as i64 }
}

impl ReportWriter {
    pub(super) fn new(context: &SequencerContext, tail: &Tail, room_age_us: u64) -> Self {
        let takeover = Some(Takeover { room_age_us, reason: None, has_restarted: context.schedule.is_none() });
        let samples = tail.get_creation().seat_groups.iter().map(|seats| (*seats, LinkSample::default())).collect();
        let cold = Box::new(ColdState { takeover, samples, ..ColdState::default() });
        Self {
            commit_us: get_commit_us(context),
            committed_frame_count: context.committed_frame_count,
            next_frame_count: 0,
            cold,
        }
    }

    pub fn set_takeover_reason(&mut self, reason: Option<LeaderChangeReason>) {
        self.cold.takeover.iter_mut().for_each(|takeover| takeover.reason = reason);
    }

    /// Takes in [`crate::committed::CommittedLog::get_commit_gap_us`] at the takeover.
    pub fn inherit_commit_gap(&mut self, gap_us: Option<Range<u64>>) {
        self.cold.commit_gap_us = gap_us.filter(|gap_us| self.commit_us < gap_us.end as i64 + MIN_PAUSE_US);
    }

    /// Takes in what the connections have measured since the previous call.
    pub fn record_link_samples(&mut self, samples: impl Iterator<Item = (SeatSet, LinkSample)>) {
        let has_baseline = std::mem::replace(&mut self.cold.has_baseline, true);
        for (seats, sample) in samples.filter(|_| has_baseline) {
            let totals = self.cold.samples.iter_mut().filter(|(other_seats, _)| *other_seats == seats);
            totals.for_each(|(_, total)| total.add_sample(&sample));
        }
    }

    /// Appends what is due. The samples follow a frame at once, so that they share its datagrams and its sync.
    #[inline]
    pub(super) fn advance(
        &mut self,
        context: &mut SequencerContext,
        tail: &mut Tail,
        waits: &mut WaitMeter,
        host: &mut impl Host,
    ) {
        if tail.get_frame_count() >= self.next_frame_count {
            self.log_progress(context, tail, waits, host);
        }
        let previous_frame_count = std::mem::replace(&mut self.committed_frame_count, context.committed_frame_count);
        if previous_frame_count == context.committed_frame_count {
            if context.now_us as i64 > self.commit_us + MIN_PAUSE_US {
                self.log_open_pause(context, tail, host);
            }
            return;
        }
        let previous_us = std::mem::replace(&mut self.commit_us, get_commit_us(context));
        if context.frame_commit_us as i64 > previous_us + MIN_PAUSE_US && !has_backend_pause(tail, previous_frame_count)
        {
            log_pause(context.frame_commit_us as i64 - previous_us, context, tail, host);
        }
    }

    /// Logs a pause so far, once a frame is closed that can end it. A successor may commit that frame before this leader
    /// does, and cannot tell the pause from a stall of its own.
    #[cold]
    fn log_open_pause(&mut self, context: &mut SequencerContext, tail: &mut Tail, host: &mut impl Host) {
        let frame_count = context.committed_frame_count;
        if tail.get_frame_count() > frame_count
            && self.cold.open_pause_frame_count != frame_count
            && !(tail.is_paused() || has_backend_pause(tail, frame_count))
            && annotate_pause(context.now_us as i64 - self.commit_us, context, tail, host).is_some()
        {
            self.cold.open_pause_frame_count = frame_count;
        }
    }

    #[cold]
    fn log_progress(
        &mut self,
        context: &mut SequencerContext,
        tail: &mut Tail,
        waits: &mut WaitMeter,
        host: &mut impl Host,
    ) {
        match self.cold.takeover.take() {
            Some(takeover) => self.log_takeover(takeover, context, tail, host),
            None => self.log_samples(context.replica, tail, waits, host),
        }
        // The time of frame 0 follows from no earlier entry.
        self.next_frame_count = match tail.get_frame_count() {
            0 => 1,
            frame_count => frame_count + tail.get_settings().count_frames(SAMPLE_INTERVAL_US),
        };
    }

    fn log_takeover(
        &mut self,
        takeover: Takeover,
        context: &mut SequencerContext,
        tail: &mut Tail,
        host: &mut impl Host,
    ) {
        let leader_id = host.get_local().id.node_id.server_id;
        // A match that an earlier release has started gets no report.
        if tail.get_created_unix_ms().is_none() && tail.get_phase() == Phase::Waiting {
            let unix_ms = host.get_unix_time_ms().saturating_sub(takeover.room_age_us / 1000);
            tail.annotate_report(context.replica, &ReportAnnotation::Created { unix_ms, leader_id }, host);
        }
        let Some(time_ms) = tail.read_report_time_ms(host) else { return };
        let idle_ms = time_ms.saturating_sub(tail.get_report_time_ms());
        let logged_us = context.now_us as i64 - i64::from(idle_ms) * 1000;
        if takeover.has_restarted && self.commit_us != NO_COMMIT_US {
            self.commit_us = self.commit_us.min(logged_us);
        } else if let Some(gap_us) = self.cold.commit_gap_us.take()
            && logged_us + tail.get_settings().get_round_us() as i64 + MAX_LOG_TIME_ERROR_US < gap_us.end as i64
            && !tail.has_all_frames()
            && !has_backend_pause(tail, tail.get_frame_count())
        {
            // The log has nothing from the gap's end, so the whole room has stalled, and the previous leader has not
            // logged that. It had gone on closing frames for `MAX_UNCOMMITTED_US`.
            let start_us = (gap_us.start as i64).max(logged_us - MAX_UNCOMMITTED_US as i64);
            log_pause(context.now_us as i64 - start_us, context, tail, host);
            self.commit_us = context.now_us as i64;
        }
        if let Some(reason) = takeover.reason {
            tail.annotate_report(
                context.replica,
                &ReportAnnotation::LeaderChanged { time_ms, leader_id, reason },
                host,
            );
        }
        self.cold.previous_seats = tail.build_report().unwrap_or_default().seats;
    }

    /// Logs the measurements since the previous call.
    pub(super) fn log_samples(
        &mut self,
        replica: &mut Replica,
        tail: &mut Tail,
        waits: &mut WaitMeter,
        host: &mut impl Host,
    ) {
        let (Some(time_ms), Some(report)) = (tail.read_report_time_ms(host), tail.build_report()) else { return };
        if tail.has_all_frames() || !replica.can_propose() {
            return;
        }
        let mut samples = Vec::new();
        for (seats, sample) in &mut self.cold.samples {
            let sample = LinkSample { wait_ms: waits.take_wait_ms(*seats), ..std::mem::take(sample) };
            samples.extend((sample != LinkSample::default()).then_some((*seats, sample)));
            let seat = seats.iter().next().unwrap_or(0);
            if let Some(previous) = self.cold.previous_seats.get(seat) {
                record_interval(&sample, previous, &report.seats[seat], tail, host);
            }
        }
        self.cold.previous_seats = report.seats;
        tail.annotate_report(replica, &ReportAnnotation::Time { time_ms, samples }, host);
    }

    /// Call it once, when the match has had its last frame.
    pub(super) fn record_reconnects(&self, tail: &Tail, host: &mut impl Host) {
        let Some(report) = tail.build_report() else { return };
        for seat in tail.get_creation().seat_groups.iter().filter_map(|seats| seats.iter().next()) {
            if tail.get_seats()[seat].status != SeatStatus::Unclaimed {
                host.get_counters().quality.reconnect_count.record_value(report.seats[seat].reconnect_count);
            }
        }
    }
}

/// Counts the interval in which a seat has gone from `previous` to `current`, if its player was connected in it.
fn record_interval(
    sample: &LinkSample,
    previous: &SeatReport,
    current: &SeatReport,
    tail: &Tail,
    host: &mut impl Host,
) {
    let count_connected_frames = |seat: &SeatReport| seat.frame_count - seat.absent_input_count;
    let connected_frame_count = count_connected_frames(current).saturating_sub(count_connected_frames(previous));
    // A shorter interval, as at the start and the end of a match, gives no meaningful ratios.
    if connected_frame_count < tail.get_settings().tick_hz {
        return;
    }
    let interval_us = tail.get_settings().get_frame_time_us(current.frame_count.saturating_sub(previous.frame_count));
    let histograms = &mut host.get_counters().quality;
    sample.get_mean_round_trip_ms().inspect(|round_trip_ms| histograms.round_trip_ms.record_value(*round_trip_ms));
    histograms.loss_ratio.record_ratio(sample.lost_datagram_count, sample.datagram_count);
    let late_count = current.late_input_count.saturating_sub(previous.late_input_count);
    histograms.missed_input_ratio.record_ratio(late_count, connected_frame_count);
    histograms.wait_ratio.record_ratio(sample.wait_ms, (interval_us / 1000) as u32);
}

/// Returns whether the backend has paused the match right after `frame_count` frames. Such a gap is no fault.
#[cold]
pub(super) fn has_backend_pause(tail: &Tail, frame_count: u32) -> bool {
    tail.get_supervision().is_some_and(|state| state.pause_change_count > 0 && state.pause_frame_count == frame_count)
}

/// Logs and counts the `gap_us` before the newest commit, unless the tick rate explains it.
#[cold]
fn log_pause(gap_us: i64, context: &mut SequencerContext, tail: &mut Tail, host: &mut impl Host) {
    if let Some(duration_ms) = annotate_pause(gap_us, context, tail, host) {
        host.get_counters().quality.pause_ms.record_value(duration_ms);
    }
}

/// Returns the duration that it has logged. The report merges overlapping pauses.
fn annotate_pause(gap_us: i64, context: &mut SequencerContext, tail: &mut Tail, host: &mut impl Host) -> Option<u32> {
    (gap_us > tail.get_settings().get_round_us() as i64 + MIN_PAUSE_US).then(|| {
        let duration_ms = u32::try_from(gap_us / 1000).unwrap_or(u32::MAX);
        if let Some(time_ms) = tail.read_report_time_ms(host) {
            tail.annotate_report(context.replica, &ReportAnnotation::PauseEnded { time_ms, duration_ms }, host);
        }
        duration_ms
    })
}
