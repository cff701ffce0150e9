//! The leader's part: it turns claims, inputs and the passage of time into log entries.
//!
//! It works on the history at the end of the log, committed or not, and lives for one term.

use arrayvec::ArrayVec;
use framelog_protocol::{
    EndReason, Entry, FrameDelta, History, MAX_FRAME_INPUT_BYTES, Member, Phase, SeatSet, SeatStatus, SessionId,
    SlotKind, SlotKinds, Upstream,
};
use framelog_replication::{Ballot, Replica};

use crate::Host;
use crate::access::{get_expiry_delay_us, get_logged_absence_us};
use crate::checksums::ChecksumComparer;
use crate::connection_table::ConnectionTable;
use crate::contact::RECONNECT_WINDOW_US;
use crate::deadline::{DeadlinePolicy, LatenessBudget};
use crate::input_buffer::FrameArrivals;
use crate::resumption::{Resumption, ResumptionStep};
use crate::room::PlannedTransfer;
use crate::schedule::Schedule;
use crate::seats::{Seats, get_presence_timeout_us};

/// The time from the start entry until frame 0 is due, in which clients align their clocks.
const START_LEAD_US: u64 = 400_000;
/// The first frames after a pause wait this much longer, because clients sample them only once they hear of its end.
const PAUSE_GRACE_US: u64 = 200_000;
/// An inherited schedule is discarded if it puts the newest frame this far in the future.
const MAX_SCHEDULE_LEAD_US: u64 = 100_000;
/// A sequencer that runs this much later than it asked to was stalled, and may not have read all inputs yet.
const MAX_WAKE_DELAY_US: u64 = 15_000;
/// The time that a returning player gets to align its clock.
const RETURN_SYNC_US: u64 = 1_000_000;
/// The sequencer stops when this much of the match is uncommitted, because a majority is then missing.
const MAX_UNCOMMITTED_US: u64 = 300_000;

/// A new leader waits at least this long for claims, because none could commit while the room had no leader.
const TAKEOVER_JOIN_GRACE_US: u64 = 2_000_000;

/// A leader that has no connection of a player cannot read its datagrams, and adds this to the window for a new handshake.
const HANDSHAKE_GRACE_US: u64 = 700_000;

/// A complete frame closes up to this long before it is due, which takes the clients' safety margin out of the latency.
const MAX_EARLY_CLOSE_US: u64 = 5000;

/// How long after the last frame a leader waits for its checksums. It is half of the room API's timeout for an end.
const FINAL_CHECKSUM_TIMEOUT_US: u64 = 1_500_000;

/// The parts of a room that the sequencer works on.
pub(crate) struct SequencerContext<'a> {
    pub now_us: u64,
    pub replica: &'a mut Replica,
    pub seats: &'a mut Seats,
    pub connections: &'a ConnectionTable,
    pub schedule: &'a mut Option<Schedule>,
    pub committed_frame_count: u32,
}

#[derive(Debug)]
pub(crate) struct Sequencer {
    pub ballot: Ballot,
    /// The state after the whole log, except for internal entries appended since the takeover.
    pub tail: History,
    /// Whether the next frame is due and waits for inputs, so that any arrival may close it.
    pub is_waiting: bool,
    is_stalled: bool,
    /// When the next frame asked to be looked at again.
    frame_deadline_us: u64,
    pub join_deadline_us: u64,
    deadline_policy: DeadlinePolicy,
    resumption: Resumption,
    checksums: Option<Box<ChecksumComparer>>,
    checksum_deadline_us: Option<u64>,
    pub planned_transfer: Option<PlannedTransfer>,
    pub started_us: u64,
}

impl Sequencer {
    pub fn new(context: &mut SequencerContext, tail: History, created_us: u64) -> Self {
        let (now_us, settings) = (context.now_us, tail.get_settings());
        context.seats.discard_superseded_inputs(&tail);
        context.seats.assume_presence(now_us, &tail);
        context.seats.players.iter_mut().for_each(|player| player.silent_frame_count = 0);
        if tail.get_frame_count() > 0 {
            context
                .seats
                .players
                .iter_mut()
                .for_each(|player| player.lateness_budget = LatenessBudget::inherit(now_us));
        }
        // An inherited schedule that is far ahead comes from a report that was delayed.
        let latest_due_us = now_us + if tail.get_frame_count() == 0 { START_LEAD_US } else { MAX_SCHEDULE_LEAD_US };
        let previous_frame = tail.get_frame_count().saturating_sub(1);
        context.schedule.take_if(|schedule| schedule.get_due_us(settings, previous_frame) > latest_due_us);
        let join_timeout_us = u64::from(settings.join_timeout_ms) * 1000;
        Self {
            ballot: context.replica.get_ballot(),
            join_deadline_us: (created_us + join_timeout_us).max(now_us + join_timeout_us.min(TAKEOVER_JOIN_GRACE_US)),
            tail,
            is_waiting: false,
            is_stalled: false,
            frame_deadline_us: u64::MAX,
            deadline_policy: DeadlinePolicy::resume(now_us),
            resumption: Resumption::default(),
            checksums: None,
            checksum_deadline_us: None,
            planned_transfer: None,
            started_us: now_us,
        }
    }

    /// Takes in a message from a client with the token for `seats`. Returns whether it appended an entry.
    #[inline]
    pub fn handle_upstream(
        &mut self,
        context: &mut SequencerContext,
        seats: SeatSet,
        session_id: SessionId,
        upstream: &Upstream,
        host: &mut impl Host,
    ) -> bool {
        let tail = &self.tail;
        if tail.has_ended()
            || tail.get_refusal(seats, session_id).is_some()
            || context.seats.find_player(tail, seats).is_none()
        {
            return false;
        }
        let old_length = tail.get_length();
        let is_holder = tail.get_group_state(seats).is_some_and(|state| state.session_id == Some(session_id));
        let is_claiming = upstream.wants_entries || upstream.is_leaving;
        if is_holder || (is_claiming && self.propose(context.replica, Entry::Claimed { seats, session_id }, host)) {
            context.seats.handle_upstream(context.now_us, &self.tail, seats, session_id, upstream);
            if upstream.is_leaving && !self.tail.has_all_frames() {
                self.propose(context.replica, Entry::Left { seats }, host);
            }
            self.compare_checksums(context, seats, upstream, host);
        }
        self.tail.get_length() != old_length
    }

    fn compare_checksums(
        &mut self,
        context: &mut SequencerContext,
        seats: SeatSet,
        upstream: &Upstream,
        host: &mut impl Host,
    ) {
        let Some(batch) = upstream.checksums else { return };
        let frame_count = self.tail.get_frame_count();
        let present_players = context.seats.players.iter().filter(|player| player.is_present(context.now_us));
        let expected_seats = present_players.flat_map(|player| player.seats.iter()).collect();
        let comparer = self.checksums.get_or_insert_with(|| Box::new(ChecksumComparer::new(&self.tail)));
        comparer.insert(seats, batch, frame_count, expected_seats);
        self.propose_desync(context.replica, host);
    }

    fn propose_desync(&mut self, replica: &mut Replica, host: &mut impl Host) {
        if let Some(desync) = self.checksums.as_ref().and_then(|comparer| comparer.find_unlogged_desync(&self.tail))
            && self.propose(replica, Entry::Desync(desync), host)
        {
            host.get_counters().desync_total += 1;
        }
    }

    /// Appends the entry after which no frame follows, unless the log has it.
    pub fn stop(&mut self, replica: &mut Replica, reason: EndReason, host: &mut impl Host) {
        match self.tail.get_frame_count() {
            _ if self.tail.has_all_frames() => {}
            0 => self.end(replica, reason, host),
            _ => _ = self.propose(replica, Entry::Stopped(reason), host),
        }
    }

    fn end(&mut self, replica: &mut Replica, reason: EndReason, host: &mut impl Host) {
        let comparer = self.checksums.get_or_insert_with(|| Box::new(ChecksumComparer::new(&self.tail)));
        let end = comparer.finish(reason, self.tail.get_frame_count());
        self.propose_desync(replica, host);
        self.propose(replica, Entry::Ended(end), host);
    }

    /// Appends whatever is due, and returns when it must run again, a commit or an input aside.
    #[inline]
    pub fn advance(&mut self, context: &mut SequencerContext, host: &mut impl Host) -> u64 {
        self.is_waiting = false;
        loop {
            let seat_states = self.tail.get_seats();
            let has_status = |status| seat_states.iter().any(|state| state.status == status);
            let uncommitted_frame_count = self.tail.get_frame_count().saturating_sub(context.committed_frame_count);
            let settings = self.tail.get_settings();
            if !context.replica.can_propose() || uncommitted_frame_count > settings.count_frames(MAX_UNCOMMITTED_US) {
                self.is_stalled = true;
                return u64::MAX;
            }
            let old_length = self.tail.get_length();
            match self.tail.get_phase() {
                Phase::Ended(_) => self.record_finished_players(context, host),
                Phase::Waiting if has_status(SeatStatus::Unclaimed) && context.now_us < self.join_deadline_us => {
                    return self.join_deadline_us;
                }
                Phase::Running if self.tail.has_all_frames() => {
                    let seats = (0..seat_states.len()).filter(|seat| {
                        seat_states[*seat].status == SeatStatus::Claimed
                            && settings.get_frame_time_us(seat_states[*seat].absent_frame_count)
                                < FINAL_CHECKSUM_TIMEOUT_US
                    });
                    let seats: SeatSet = seats.collect();
                    let deadline_us =
                        *self.checksum_deadline_us.get_or_insert(context.now_us + FINAL_CHECKSUM_TIMEOUT_US);
                    let is_complete = seats.is_empty()
                        || self.checksums.as_ref().is_some_and(|comparer| comparer.has_final_batches(seats));
                    if !is_complete && context.now_us < deadline_us {
                        return deadline_us;
                    }
                    self.end(context.replica, self.tail.get_stop_reason().expect("the match has all frames"), host);
                }
                _ if seat_states.iter().all(|state| state.is_closed()) => {
                    self.stop(context.replica, EndReason::Abandoned, host);
                }
                Phase::Waiting => {
                    if self.propose(context.replica, Entry::Started, host) {
                        self.replace_schedule(context, START_LEAD_US, host);
                    }
                }
                Phase::Running if self.tail.get_frame_count() >= settings.frame_limit => {
                    self.stop(context.replica, EndReason::FrameLimit, host);
                }
                Phase::Running => {
                    if let Some(deadline_us) = self.advance_frame(context, host) {
                        self.frame_deadline_us = deadline_us;
                        return deadline_us;
                    }
                }
            }
            if self.tail.get_length() == old_length {
                return u64::MAX;
            }
        }
    }

    /// Logs which players have the end, so that a restarted replica refuses their tokens too.
    fn record_finished_players(&mut self, context: &mut SequencerContext, host: &mut impl Host) {
        for player in &context.seats.players {
            if player.has_finished && !self.tail.has_finished(player.seats) {
                self.propose(context.replica, Entry::Finished { seats: player.seats }, host);
            }
        }
    }

    /// Returns whether the next frame has every seat's input and is nearly due.
    #[inline]
    pub fn can_close_early(&self, context: &SequencerContext) -> bool {
        let (settings, frame) = (self.tail.get_settings(), self.tail.get_frame_count());
        context.seats.get_arrivals(frame).received == SeatSet::from_count(settings.seat_count)
            && context
                .schedule
                .is_some_and(|schedule| schedule.get_due_us(settings, frame) <= context.now_us + MAX_EARLY_CLOSE_US)
    }

    /// Closes the next frame, or returns the time until which it stays open.
    #[inline]
    fn advance_frame(&mut self, context: &mut SequencerContext, host: &mut impl Host) -> Option<u64> {
        let (now_us, frame) = (context.now_us, self.tail.get_frame_count());
        let wake_delay_us = now_us.saturating_sub(std::mem::replace(&mut self.frame_deadline_us, u64::MAX));
        if wake_delay_us > MAX_WAKE_DELAY_US {
            context.seats.discount_stall(now_us, wake_delay_us, self.tail.get_settings());
            self.is_stalled = true;
        }
        if std::mem::take(&mut self.is_stalled) {
            self.deadline_policy = DeadlinePolicy::resume(now_us);
        }
        let due_us = context.schedule.map(|schedule| schedule.get_due_us(self.tail.get_settings(), frame));
        let overdue_us = match due_us {
            Some(due_us) if now_us < due_us && !self.can_close_early(context) => return Some(due_us),
            Some(due_us) => now_us.saturating_sub(due_us),
            None => u64::MAX,
        };
        if let Some(return_deadline_us) = self.resumption.detect_pause(now_us, overdue_us) {
            if frame == 0 {
                self.resumption = Resumption::default();
                return Some(self.rebase(context, START_LEAD_US, host));
            }
            context.seats.assume_presence(return_deadline_us, &self.tail);
        }
        let arrivals = context.seats.get_arrivals(frame);
        let mut awaited = SeatSet::EMPTY;
        for player in context.seats.players.iter().filter(|player| !player.seats.is_subset(arrivals.received)) {
            let state = self.tail.get_group_state(player.seats).copied().unwrap_or_default();
            if state.status == SeatStatus::Claimed && !player.seats.is_subset(arrivals.skipped) {
                let is_expected = player.is_playing && player.is_present(now_us) && now_us >= player.returning_until_us;
                awaited.0 |= if is_expected { player.seats.0 } else { 0 };
            }
        }
        let was_awaiting_players = matches!(self.resumption, Resumption::AwaitingPlayers { .. });
        let step = self.resumption.get_step(now_us, overdue_us, arrivals.received, awaited);
        if was_awaiting_players && matches!(step, ResumptionStep::Close | ResumptionStep::Rebase) {
            // A player who did not return in time is not waited for again until it is heard.
            context.seats.players.iter_mut().for_each(|player| player.is_playing &= !player.seats.is_subset(awaited));
        }
        let deadline_us = match step {
            ResumptionStep::ApplyDeadline => self.deadline_policy.get_deadline_us(
                now_us,
                now_us - overdue_us,
                &mut context.seats.players,
                awaited,
                || host.take_spike_budget(),
            ),
            ResumptionStep::WaitUntil(deadline_us) => Some(deadline_us),
            ResumptionStep::Close => {
                self.deadline_policy = DeadlinePolicy::resume(now_us + PAUSE_GRACE_US);
                None
            }
            ResumptionStep::Rebase => return Some(self.rebase(context, 0, host)),
        };
        self.is_waiting = deadline_us.is_some();
        if deadline_us.is_none() {
            self.close_frame(context, arrivals, host);
        }
        deadline_us
    }

    #[inline]
    fn close_frame(&mut self, context: &mut SequencerContext, arrivals: FrameArrivals, host: &mut impl Host) {
        let frame = self.tail.get_frame_count();
        let (mut kinds, mut changed_seats) = (SlotKinds::default(), SeatSet::EMPTY);
        let mut changed_inputs = ArrayVec::<u8, MAX_FRAME_INPUT_BYTES>::new();
        let mut present_seats = SeatSet::EMPTY;
        let settings = self.tail.get_settings();
        let presence_frame_count = settings.count_frames(get_presence_timeout_us(settings)) + 1;
        for player in &mut context.seats.players {
            let is_present = player.is_present(context.now_us);
            let has_contact = std::mem::take(&mut player.has_unrecorded_contact);
            player.silent_frame_count = if has_contact { 0 } else { player.silent_frame_count.saturating_add(1) };
            let is_heard = has_contact || (is_present && player.silent_frame_count <= presence_frame_count);
            present_seats.0 |= if is_heard { player.seats.0 } else { 0 };
            if player.seats.is_subset(arrivals.received) {
                player.returning_until_us = 0;
            } else if !is_present {
                player.returning_until_us = context.now_us + RETURN_SYNC_US;
            }
        }
        for (seat, state) in self.tail.get_seats().iter().enumerate() {
            match &context.seats.inputs {
                _ if state.is_closed() => kinds.set(seat, SlotKind::Left),
                _ if state.status == SeatStatus::Unclaimed => kinds.set(seat, SlotKind::Absent),
                Some(inputs) if arrivals.received.contains(seat) => {
                    let input = inputs.get_input(frame, seat);
                    if input != self.tail.get_latest_input(seat) {
                        changed_seats.insert(seat);
                        changed_inputs.extend(input.iter().copied());
                    }
                }
                _ if present_seats.contains(seat) => {
                    kinds.set(seat, SlotKind::Late);
                    host.get_counters().late_input_total += 1;
                }
                _ => kinds.set(seat, SlotKind::Absent),
            }
        }
        let changed_kinds = (kinds != self.tail.get_slot_kinds()).then_some(kinds);
        let delta = FrameDelta { kinds: changed_kinds, changed_seats, changed_inputs: &changed_inputs };
        if self.propose(context.replica, Entry::Frame(delta), host) {
            host.get_counters().sequenced_frame_total += 1;
            if kinds != SlotKinds::default() {
                self.expire_seats(context, host);
            }
        }
    }

    /// Expires the seats that both the log and all replicas' contacts show as silent for the reconnect window.
    fn expire_seats(&mut self, context: &mut SequencerContext, host: &mut impl Host) {
        let delay_us = get_expiry_delay_us(host);
        for player in &context.seats.players {
            let absence_us = get_logged_absence_us(&self.tail, player.seats);
            if absence_us >= RECONNECT_WINDOW_US + delay_us
                && (absence_us >= RECONNECT_WINDOW_US + delay_us + HANDSHAKE_GRACE_US
                    || context.connections.has_player(player.seats))
                && player.contact.get_restored_age_us(&self.tail) >= RECONNECT_WINDOW_US + delay_us
                && context.now_us >= player.contact.get_deadline_us() + delay_us
                && self.propose(context.replica, Entry::Expired { seats: player.seats }, host)
            {
                host.get_counters().expired_seat_total += 1;
            }
        }
    }

    /// Moves the schedule past a pause, and returns when the next frame is due.
    fn rebase(&mut self, context: &mut SequencerContext, lead_us: u64, host: &mut impl Host) -> u64 {
        tracing::debug!(frame = self.tail.get_frame_count(), "rebasing the schedule");
        host.get_counters().rebase_total += 1;
        let due_us = self.replace_schedule(context, lead_us, host);
        self.deadline_policy = DeadlinePolicy::resume(due_us + PAUSE_GRACE_US);
        due_us
    }

    fn replace_schedule(&mut self, context: &mut SequencerContext, lead_us: u64, host: &mut impl Host) -> u64 {
        let id_step = 1 + (host.get_random() % 255) as u8;
        let id = context.schedule.map_or(0, |schedule| schedule.id).wrapping_add(id_step);
        let members: Vec<Member> = context.replica.get_members().copied().collect();
        let (settings, frame) = (self.tail.get_settings(), self.tail.get_frame_count());
        let schedule = Schedule::align(id, settings, frame, context.now_us + lead_us, host.choose_tick_phase(&members));
        context.schedule.insert(schedule).get_due_us(settings, frame)
    }

    /// Appends `entry` to the log and the tail. Returns `false` if the log accepts no entry now.
    #[inline]
    fn propose(&mut self, replica: &mut Replica, entry: Entry, host: &mut impl Host) -> bool {
        let mut payload = ArrayVec::<u8, { MAX_FRAME_INPUT_BYTES + 16 }>::new();
        entry.encode(&mut payload);
        let is_appended = replica.propose(&payload, host).is_ok();
        if is_appended {
            self.tail.apply(&payload).expect("the sequencer proposes only entries that its history accepts");
            if !matches!(entry, Entry::Frame(_)) {
                tracing::debug!(?entry, frame_count = self.tail.get_frame_count(), "proposed");
            }
        }
        is_appended
    }
}
