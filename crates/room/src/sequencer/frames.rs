//! Closes each frame: on schedule, after a wait for late inputs, or on a new schedule after a pause.

use arrayvec::ArrayVec;
use framelog_protocol::{
    Annotation, Entry, FrameDelta, History, MAX_FRAME_INPUT_BYTES, Member, RoomSettings, SeatSet, SeatStatus, SlotKind,
    SlotKinds, Writer, apply_frame_groups,
};

use super::SequencerContext;
use super::deadline::{DeadlinePolicy, OpenFrame};
use super::log_clock::LogClock;
use super::resumption::{RESEND_TIMEOUT_US, Resumption, ResumptionStep};
use super::schedule::Schedule;
use super::tail::Tail;
use super::wait_meter::WaitMeter;
use crate::Host;

/// The time from the start entry until frame 0 is due, in which clients align their clocks.
const START_LEAD_US: u64 = 400_000;
/// The same after the backend's pause. It is less than a client's clock can be ahead and still wait for the schedule.
const RESUME_LEAD_US: u64 = 200_000;
/// An inherited schedule is discarded if it puts the newest frame this far in the future.
const MAX_SCHEDULE_LEAD_US: u64 = 100_000;
/// A sequencer that runs this much later than it asked to was stalled, and may not have read all inputs yet.
const MAX_WAKE_DELAY_US: u64 = 15_000;
/// The host detects no smaller jump of the local clock.
const MIN_CLOCK_JUMP_US: u64 = 300_000;
/// After a longer stall, this is how long and how often the host is asked whether it was a jump of the local clock.
const CLOCK_CHECK_DURATION_US: u64 = 100_000;
const CLOCK_CHECK_INTERVAL_US: u64 = 10_000;
/// A complete frame closes up to this long before it is due, which takes the clients' safety margin out of the latency.
const MAX_EARLY_CLOSE_US: u64 = 5000;
/// The frames that players have queued in a pause close within this time.
const MAX_BURST_DURATION_US: u64 = 100_000;
/// The players learn within this time that their groups of frames have become smaller.
const GROUP_CHANGE_DURATION_US: u64 = 500_000;

#[derive(Debug)]
pub(super) struct FrameCloser {
    /// Whether the next frame is due and waits for inputs, so that any arrival may close it.
    is_waiting: bool,
    /// Since when it has been waiting, without a stall that lasted as long as a wait for resends.
    wait_start_us: u64,
    is_stalled: bool,
    /// When the next frame asked to be looked at again.
    wake_us: Option<u64>,
    clock_check_end_us: u64,
    burst_end_us: u64,
    /// The frames that are due together.
    frames_per_datagram: u32,
    /// Until the time in it, the players may still send groups of this larger size.
    previous_groups: (u32, u64),
    deadline_policy: DeadlinePolicy,
    resumption: Resumption,
    pub log_clock: LogClock,
}

impl FrameCloser {
    /// Takes over the inputs and the schedule that this replica has kept as a follower.
    pub fn new(context: &mut SequencerContext, tail: &History) -> Self {
        let now_us = context.now_us;
        context.inputs.prepare_takeover(now_us, tail, context.presence);
        // An inherited schedule that is far ahead comes from a delayed report, or from a leader whose clock jumped.
        let latest_due_us = now_us + if tail.get_frame_count() == 0 { START_LEAD_US } else { MAX_SCHEDULE_LEAD_US };
        let previous_frame = tail.get_frame_count().saturating_sub(1);
        let discarded = context
            .schedule
            .take_if(|schedule| schedule.get_due_us(tail.get_settings(), previous_frame) > latest_due_us);
        let frame_count = tail.get_frame_count().saturating_sub(context.committed_frame_count) + 1;
        let next_due_us = context.frame_commit_us + tail.get_settings().get_frame_time_us(frame_count);
        let next_due_us = next_due_us + if context.committed_frame_count == 0 { START_LEAD_US } else { 0 };
        // Without a schedule the room would count as paused, and wait for its players to reconnect.
        if let Some(Schedule { id, .. }) = discarded.filter(|_| tail.get_frame_count() > 0) {
            let room_time_us = tail.get_settings().get_frame_time_us(tail.get_frame_count());
            let origin_us = next_due_us.min(now_us) as i64 - room_time_us as i64;
            *context.schedule = Some(Schedule { id: id.wrapping_add(1), origin_us });
        }
        Self {
            is_waiting: false,
            wait_start_us: 0,
            is_stalled: false,
            wake_us: None,
            clock_check_end_us: 0,
            burst_end_us: 0,
            frames_per_datagram: tail.get_settings().frames_per_datagram,
            previous_groups: (1, 0),
            deadline_policy: DeadlinePolicy::new(now_us, next_due_us, tail),
            resumption: Resumption::default(),
            log_clock: LogClock::new(context, tail),
        }
    }

    /// Notes that the player of `seats` was heard.
    #[inline(always)]
    pub fn handle_message(&mut self, context: &SequencerContext, seats: SeatSet, tail: &History) {
        self.deadline_policy.handle_message(context.now_us, seats, tail, context.inputs);
    }

    #[inline]
    pub fn get_wait_meter(&mut self) -> &mut WaitMeter {
        &mut self.deadline_policy.wait_meter
    }

    /// Notes that the log takes no frames for now.
    pub fn handle_stall(&mut self) {
        (self.is_waiting, self.is_stalled) = (false, true);
    }

    /// Schedules the frame after the backend's pause. The inputs that the players have queued take their usual ticks.
    pub fn resume_match(&mut self, context: &mut SequencerContext, tail: &History, host: &mut impl Host) {
        let lead_us = if tail.get_frame_count() == 0 { START_LEAD_US } else { RESUME_LEAD_US };
        let due_us = replace_schedule(context, tail, lead_us, host);
        self.deadline_policy.handle_pause_end(due_us, tail.get_settings());
        (self.wake_us, self.resumption) = (None, Resumption::default());
    }

    /// Returns whether the inputs that have arrived may let [`Self::advance`] close a frame.
    #[inline(always)]
    pub fn may_close(&self, context: &SequencerContext, tail: &History) -> bool {
        self.is_waiting || self.can_close_early(context, tail)
    }

    /// Closes the next frame, or returns the time until which it stays open.
    #[inline]
    pub fn advance(&mut self, context: &mut SequencerContext, tail: &mut Tail, host: &mut impl Host) -> Option<u64> {
        let now_us = context.now_us;
        let wake_delay_us = self.wake_us.map_or(0, |wake_us| now_us.saturating_sub(wake_us));
        if wake_delay_us > MAX_WAKE_DELAY_US {
            context.inputs.discount_stall(now_us, wake_delay_us, tail.get_settings());
            self.is_stalled = true;
            if wake_delay_us > MIN_CLOCK_JUMP_US {
                self.clock_check_end_us = now_us + CLOCK_CHECK_DURATION_US;
            }
        }
        if now_us < self.clock_check_end_us {
            self.follow_clock_jump(context, host);
        }
        if self.is_stalled || host.get_client_queue_delay_us() > MAX_WAKE_DELAY_US {
            self.deadline_policy.resume(now_us);
        }
        if !self.is_waiting || wake_delay_us >= RESEND_TIMEOUT_US {
            self.wait_start_us = now_us;
        }
        (self.is_waiting, self.is_stalled) = (false, false);
        self.wake_us = self.update_deadline(context, tail, host);
        if self.wake_us.is_none() {
            self.log_clock.log_next_frame(context, tail, host);
            let is_queued = now_us < self.burst_end_us && self.resumption != Resumption::Running;
            close_frame(context, tail, is_queued, host);
            let is_grouped = self.frames_per_datagram > tail.get_settings().frames_per_datagram;
            host.get_counters().grouped_frame_total += u64::from(is_grouped);
        }
        self.wake_us
    }

    /// Returns the time until which the next frame stays open, or `None` if it closes now.
    #[inline]
    fn update_deadline(&mut self, context: &mut SequencerContext, tail: &History, host: &mut impl Host) -> Option<u64> {
        let (now_us, frame) = (context.now_us, tail.get_frame_count());
        let player_settings = self.update_groups(
            now_us,
            tail.get_settings(),
            context.group_duration_us.max(host.get_group_duration_us()),
        );
        let overdue_us = match self.get_due_us(context, tail) {
            Some(due_us) if now_us < due_us && !self.can_close_early(context, tail) => return Some(due_us),
            Some(due_us) => now_us.saturating_sub(due_us),
            None => u64::MAX,
        };
        // A replica without a schedule has restarted, and has only just applied its old frames.
        let get_idle_us = || {
            let expected_us = context.frame_commit_us + tail.get_settings().get_frame_time_us(1);
            context.schedule.map_or(u64::MAX, |_| now_us.saturating_sub(expected_us + host.estimate_failover_us()))
        };
        if let Some(return_deadline_us) =
            self.resumption.detect_pause(now_us, overdue_us, self.wait_start_us, get_idle_us)
        {
            if frame == 0 {
                self.resumption = Resumption::default();
                return Some(self.rebase(context, tail, START_LEAD_US, host));
            }
            context.inputs.assume_presence(return_deadline_us, tail);
        }
        let awaited = context.inputs.find_awaited_seats(now_us, tail);
        let was_awaiting_players = matches!(self.resumption, Resumption::AwaitingPlayers { .. });
        let step = self.resumption.take_step(now_us, overdue_us, context.inputs.get_arrivals(frame).received, awaited);
        if was_awaiting_players && matches!(step, ResumptionStep::Close | ResumptionStep::Rebase) {
            context.inputs.stop_awaiting(awaited);
            self.burst_end_us = now_us + MAX_BURST_DURATION_US;
        }
        let deadline_us = match step {
            ResumptionStep::ApplyDeadline => {
                let mut due_us = now_us - overdue_us;
                if player_settings.frames_per_datagram > self.frames_per_datagram {
                    due_us = context.schedule.map_or(due_us, |schedule| schedule.get_due_us(&player_settings, frame));
                }
                let frame = OpenFrame { now_us, due_us, tail, settings: &player_settings };
                self.deadline_policy.update_deadline(frame, context.inputs, awaited, host)
            }
            ResumptionStep::WaitUntil(deadline_us) if now_us < self.clock_check_end_us => {
                Some(deadline_us.min(now_us + CLOCK_CHECK_INTERVAL_US))
            }
            ResumptionStep::WaitUntil(deadline_us) => Some(deadline_us),
            ResumptionStep::Close => {
                self.deadline_policy.handle_pause_end(now_us, tail.get_settings());
                None
            }
            ResumptionStep::Rebase => return Some(self.rebase(context, tail, 0, host)),
        };
        self.is_waiting = deadline_us.is_some();
        deadline_us
    }

    /// Follows `group_duration_us`, and returns `settings` with the largest groups that the players may be sending.
    #[inline]
    fn update_groups(&mut self, now_us: u64, settings: &RoomSettings, group_duration_us: u64) -> RoomSettings {
        self.frames_per_datagram = apply_frame_groups(settings, group_duration_us).frames_per_datagram;
        if self.frames_per_datagram >= self.previous_groups.0 || now_us >= self.previous_groups.1 {
            self.previous_groups = (self.frames_per_datagram, now_us + GROUP_CHANGE_DURATION_US);
        }
        settings.with_frames_per_datagram(self.previous_groups.0)
    }

    /// Returns when the frame after `tail` is due, which is with the last of its group.
    #[inline]
    fn get_due_us(&self, context: &SequencerContext, tail: &History) -> Option<u64> {
        let last_frame = tail.get_frame_count() | (self.frames_per_datagram - 1);
        context.schedule.map(|schedule| schedule.get_due_us(tail.get_settings(), last_frame))
    }

    /// Returns whether the next frame has every seat's input and is nearly due.
    #[inline(always)]
    fn can_close_early(&self, context: &SequencerContext, tail: &History) -> bool {
        context.inputs.get_arrivals(tail.get_frame_count()).received
            == SeatSet::from_count(tail.get_settings().seat_count)
            && self.get_due_us(context, tail).is_some_and(|due_us| due_us <= context.now_us + MAX_EARLY_CLOSE_US)
    }

    /// Moves the schedule with the local clock, if the apparent pause was a jump of that clock.
    #[cold]
    fn follow_clock_jump(&mut self, context: &mut SequencerContext, host: &mut impl Host) {
        if let (Resumption::AwaitingPlayers { .. }, Some(schedule), Some(jump_us)) =
            (self.resumption, *context.schedule, host.get_clock_jump_us())
        {
            let (id, origin_us) = (draw_schedule_id(context, host), schedule.origin_us + jump_us as i64);
            *context.schedule = Some(Schedule { id, origin_us });
            (self.resumption, self.is_stalled, self.clock_check_end_us) = (Resumption::Running, true, 0);
        }
    }

    /// Moves the schedule past a pause, and returns when the next frame is due.
    fn rebase(&mut self, context: &mut SequencerContext, tail: &History, lead_us: u64, host: &mut impl Host) -> u64 {
        tracing::debug!(frame = tail.get_frame_count(), "rebasing the schedule");
        host.get_counters().rebase_total += 1;
        let due_us = replace_schedule(context, tail, lead_us, host);
        self.deadline_policy.handle_pause_end(due_us, tail.get_settings());
        due_us
    }
}

/// Appends the start entry, and schedules frame 0.
pub(super) fn start_match(context: &mut SequencerContext, tail: &mut Tail, host: &mut impl Host) {
    if tail.propose(context.replica, Entry::Started, host) {
        replace_schedule(context, tail, START_LEAD_US, host);
    }
}

/// Returns an id that differs from the current schedule's.
fn draw_schedule_id(context: &SequencerContext, host: &mut impl Host) -> u8 {
    let id_step = 1 + (host.get_random() % 255) as u8;
    context.schedule.map_or(0, |schedule| schedule.id).wrapping_add(id_step)
}

/// Makes the next frame due at least `lead_us` from now, and returns when.
fn replace_schedule(context: &mut SequencerContext, tail: &History, lead_us: u64, host: &mut impl Host) -> u64 {
    let id = draw_schedule_id(context, host);
    let members: Vec<Member> = context.replica.get_members().copied().collect();
    let (settings, frame) = (tail.get_settings(), tail.get_frame_count());
    let schedule = Schedule::align(id, settings, frame, context.now_us + lead_us, host.choose_tick_phase(&members));
    context.schedule.insert(schedule).get_due_us(settings, frame)
}

#[inline]
fn close_frame(context: &mut SequencerContext, tail: &mut Tail, is_queued: bool, host: &mut impl Host) {
    let frame = tail.get_frame_count();
    let (mut kinds, mut changed_seats) = (SlotKinds::default(), SeatSet::EMPTY);
    let mut changed_inputs = ArrayVec::<u8, MAX_FRAME_INPUT_BYTES>::new();
    let (present_seats, silent_seats) =
        context.inputs.finish_frame(context.now_us, tail, context.presence.take_unrecorded_seats(), is_queued);
    let silences = if silent_seats.is_empty() { Vec::new() } else { build_silences(tail, silent_seats) };
    let (received, inputs) = (context.inputs.get_arrivals(frame).received, context.inputs.get_inputs(frame));
    let input_bytes = tail.get_settings().input_bytes;
    for (seat, state) in tail.get_seats().iter().enumerate() {
        if tail.has_former_player_commands(SeatSet::from_seat(seat)) {
            kinds.set(seat, SlotKind::Left);
            continue;
        }
        match received.contains(seat).then(|| &inputs[seat * input_bytes..][..input_bytes]) {
            _ if state.is_closed() => kinds.set(seat, SlotKind::Left),
            _ if state.status == SeatStatus::Unclaimed => kinds.set(seat, SlotKind::Absent),
            Some(input) if input == tail.get_latest_input(seat) => {}
            Some(input) => {
                changed_seats.insert(seat);
                changed_inputs.write_bytes(input);
            }
            None if present_seats.contains(seat) => {
                kinds.set(seat, SlotKind::Late);
                host.get_counters().late_input_total += 1;
            }
            None => kinds.set(seat, SlotKind::Absent),
        }
    }
    let changed_kinds = (kinds != tail.get_slot_kinds()).then_some(kinds);
    tail.compress_inputs(changed_seats, &mut changed_inputs);
    let delta = FrameDelta { kinds: changed_kinds, changed_seats, changed_inputs: &changed_inputs };
    let is_appended = tail.propose(context.replica, Entry::Frame(delta), host);
    host.get_counters().sequenced_frame_total += u64::from(is_appended);
    for silence in silences {
        tail.annotate(context.replica, silence, host);
    }
}

/// Returns what must follow the frame after `tail`, so that the queued inputs of `silent_seats` count as no contact.
#[cold]
fn build_silences(tail: &History, silent_seats: SeatSet) -> Vec<Annotation> {
    let is_claimed =
        |seats: &SeatSet| tail.get_group_state(*seats).is_some_and(|state| state.status == SeatStatus::Claimed);
    let groups = tail.get_creation().seat_groups.iter().copied();
    groups
        .filter(|seats| seats.is_subset(silent_seats) && is_claimed(seats))
        .map(|seats| Annotation::Silence { seats, frame_count: tail.get_silent_frame_count(seats) + 1 })
        .collect()
}
