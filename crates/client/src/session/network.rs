//! The network's side of a session: what each round of messages holds, and what a received message changes.

use std::net::SocketAddr;

use framelog_protocol::{
    DatagramQueue, Downstream, GapRanges, GapReport, LossLevel, MAX_MESSAGE_BYTES, Phase, Refusal, RepeatCredit,
    ReplicaRole, SILENCE_GRACE_US, StreamBuffer, Upstream,
};

use super::{Lifecycle, Session};
use crate::connections::{Received, Round};
use crate::input_repeats::{MAX_FULL_REPEAT_BYTES, RoundSize};
use crate::{Observer, SessionError};

/// The interval between rounds that no tick causes. It keeps the server's 250 ms subscription alive through loss.
const IDLE_ROUND_INTERVAL_US: u64 = 50_000;
const SPECTATOR_ROUND_INTERVAL_US: u64 = 80_000;
/// The interval between acknowledgements during catch-up, which the server's send window waits for.
const CATCH_UP_ROUND_INTERVAL_US: u64 = 20_000;
/// The silence after which a player hedges: just over two ticks at 60 Hz, so that one lost datagram does not cause it.
const MIN_SILENCE_TIMEOUT_US: u64 = 35_000;
/// The same for a spectator of a running match: just over two of the server's 45 ms batches.
const SPECTATOR_SILENCE_TIMEOUT_US: u64 = 110_000;
/// The same for a player's catch-up, in which the successor may not know the client's address, and so cannot announce itself.
/// It leaves half of the 300 ms limit on stalls for the round trips to that successor.
const CATCH_UP_SILENCE_TIMEOUT_US: u64 = 150_000;
const IDLE_SILENCE_TIMEOUT_US: u64 = 300_000;
/// A game that sends no round for this long has stalled, and the server may have stopped its stream.
const MIN_STALL_US: u64 = 250_000;
const IP_UDP_HEADER_BYTES: usize = 28;
/// The most messages that one round of a long input queue takes.
const MAX_MESSAGES_PER_ROUND: usize = 16;

impl Session {
    /// Processes a received datagram, decrypting it in place. It can bring `get_next_deadline_us` forward.
    pub fn handle_datagram(&mut self, now_us: u64, source: SocketAddr, datagram: &mut [u8]) {
        self.handle_datagram_observed(now_us, source, datagram, &mut ());
    }

    /// Like [`Self::handle_datagram`], for a datagram that arrived `queue_delay_us` ago. That time is no part of `rtt_us`.
    pub fn handle_queued_datagram(
        &mut self,
        now_us: u64,
        queue_delay_us: u64,
        source: SocketAddr,
        datagram: &mut [u8],
    ) {
        self.link_quality.queue_delay_us = queue_delay_us;
        self.handle_datagram(now_us, source, datagram);
        self.link_quality.queue_delay_us = 0;
    }

    pub fn handle_datagram_observed(
        &mut self,
        now_us: u64,
        source: SocketAddr,
        datagram: &mut [u8],
        observer: &mut impl Observer,
    ) {
        // A dual-stack socket reports IPv4 sources as mapped addresses.
        let route_source = SocketAddr::new(source.ip().to_canonical(), source.port());
        let Some(source) = self.connections.find_server(route_source).filter(|_| !self.is_closed()) else { return };
        let previous_leader = self.connections.get_leader();
        let mut stream = StreamBuffer::new();
        let Some(Received { message, sent_us, lost_count }) =
            self.connections.receive(now_us, route_source, datagram, &mut stream, observer)
        else {
            return;
        };
        if !message.transfer.is_empty() {
            return self.handle_transfer(now_us, source, message.transfer);
        }
        if let Some(refusal) = message.refusal {
            return self.handle_refusal(refusal);
        }
        if let Lifecycle::Leaving { answer_us, .. } = &mut self.lifecycle {
            *answer_us = now_us;
        }
        self.is_seated |= message.is_seated;
        self.downlink_loss.handle_arrival(lost_count);
        let lost_count = lost_count.unwrap_or(0);
        self.link_quality.handle_arrival(lost_count);
        if self.connections.get_leader() != previous_leader {
            self.checksums.clear_acknowledgements();
            self.input_repeats.start_repair();
        }
        if message.role == ReplicaRole::Leader && self.connections.get_leader() == Some(source) {
            let frame_count = message.frames_per_datagram.map_or(1, u32::from);
            self.clock.set_frames_per_datagram(frame_count.max(self.settings.frames_per_datagram));
            self.are_copies_declined = message.declines_copies;
        }
        if let Some(frame_count) = message.checksum_acknowledgement {
            self.checksums.handle_acknowledgement(frame_count);
        }
        if let Some((sent_us, timing)) = sent_us.zip(message.timing) {
            if self.clock.handle_timing(now_us, sent_us, &timing, self.local_inputs.get_next_frame()) {
                self.other_entry_count = 0;
            }
            let round_trip_start_us = sent_us.saturating_add(timing.hold_time_us).min(now_us);
            self.link_quality.handle_round_trip(
                round_trip_start_us,
                now_us,
                now_us >= self.last_round_us + MIN_STALL_US,
            );
            let downlink_delay_us = self.downlink_queue.handle_timing(now_us, &timing);
            self.input_repeats.losses.handle_report(timing.echoed_sequence, message.upstream_loss_mask);
            self.input_repeats.handle_report(
                now_us,
                round_trip_start_us,
                downlink_delay_us,
                message.upstream_loss_mask,
            );
        }
        let has_grown = message.entries.is_some_and(|span| {
            self.log.receive_span((source, message.epoch), &span, message.receipt_tag, &self.settings, observer)
        });
        // The backend's pause samples no inputs. It ends with a new schedule.
        if self.log.is_paused() {
            self.clock.clear_schedule();
        }
        if has_grown {
            self.input_repeats.handle_progress(now_us, self.settings.get_round_us() + self.get_group_delay_us());
        }
        self.check_downlink(now_us, &message, lost_count);
        // Before the start, and during a spectator's delay, a healthy room has no entries to send.
        let may_be_idle = self.log.get_phase() == Phase::Waiting || self.is_spectator();
        // Entries that a server has announced and does not send may be in a lost prefix.
        let is_idle = may_be_idle && self.log.get_backlog_count() == 0;
        if has_grown || (is_idle && message.is_seated && message.role != ReplicaRole::Leaderless) {
            (self.stalled_us, self.stall_check_us) = (0, self.stall_check_us.max(now_us));
        }
        // A replica serves an ended room's log without a claim.
        self.is_seated |= self.log.has_ended();
        if self.log.get_backlog_count() > 0 {
            let interval_us = CATCH_UP_ROUND_INTERVAL_US + self.get_group_delay_us();
            self.next_round_us = self.next_round_us.min(self.last_round_us + interval_us);
        }
    }

    /// Fails a player who falls further and further behind. A spectator just watches with a growing delay.
    fn check_downlink(&mut self, now_us: u64, message: &Downstream<'_>, lost_count: u32) {
        let is_limited_by_server = message.is_throttled || message.frames_per_datagram.is_some();
        if is_limited_by_server || self.is_spectator() || self.lifecycle != Lifecycle::Active {
            self.downlink_monitor.reset();
        } else if message.entries.is_some() {
            let (length, backlog_count) = (self.log.get_length(), self.log.get_backlog_count());
            let is_too_slow = self.downlink_monitor.handle_span(now_us, length, backlog_count, lost_count);
            if is_too_slow {
                self.lifecycle = Lifecycle::Failed(SessionError::DownlinkTooSlow { backlog_frames: backlog_count });
            } else if self.downlink_monitor.take_replica_change() {
                self.connections.leave_slow_primary();
            }
        }
    }

    /// Returns whether so many entries are missing that predicting is useless. Fewer are a gap under repair.
    pub(super) fn has_backlog(&self) -> bool {
        self.log.get_backlog_count() > self.config.prediction_window_frames || self.log.is_backlog_unknown()
    }

    /// Returns whether a backlog has just been arriving, and not behind a queue in the downlink.
    fn is_catching_up_quickly(&self, now_us: u64) -> bool {
        self.log.get_backlog_count() > 0
            && self.stalled_us < IDLE_SILENCE_TIMEOUT_US
            && !self.downlink_queue.has_queue(now_us)
    }

    /// Returns what an overloaded leader's groups of frames add to the time between datagrams.
    fn get_group_delay_us(&self) -> u64 {
        let frame_count = self.clock.get_cadence().get_frames_per_datagram() - self.settings.frames_per_datagram;
        u64::from(frame_count) * self.clock.get_tick_us()
    }

    /// Returns for how many ticks a frame may be late without freezing this client.
    fn count_slack_ticks(&self) -> u64 {
        if self.is_spectator() { u64::MAX } else { self.clock.get_wait_tolerance_us() / self.clock.get_tick_us() }
    }

    fn handle_refusal(&mut self, refusal: Refusal) {
        match self.lifecycle {
            Lifecycle::Leaving { .. } => self.lifecycle = Lifecycle::Left,
            Lifecycle::Active if !self.log.has_ended() => {
                self.lifecycle = Lifecycle::Failed(SessionError::Refused(refusal));
            }
            _ => {}
        }
    }

    /// Appends the datagrams that are due to `datagrams`. Call it after `advance`.
    pub fn transmit(&mut self, now_us: u64, datagrams: &mut DatagramQueue) {
        self.transmit_observed(now_us, datagrams, &mut ());
    }

    pub fn transmit_observed(&mut self, now_us: u64, datagrams: &mut DatagramQueue, observer: &mut impl Observer) {
        self.transmit_round(now_us, datagrams, observer);
        self.send_transfers(now_us, datagrams, observer);
    }

    fn transmit_round(&mut self, now_us: u64, datagrams: &mut DatagramQueue, observer: &mut impl Observer) {
        let is_round_due = now_us >= self.next_round_us;
        if self.is_closed() || self.local_room.is_some() || !(is_round_due || self.connections.is_reply_due()) {
            return;
        }
        let has_backlog = self.has_backlog();
        let is_live =
            self.clock.get_tick_count() > 0 && !self.log.has_all_frames() && !self.log.is_paused() && !has_backlog;
        let min_silence_timeout_us = match self.is_spectator() {
            _ if self.log.is_paused() => IDLE_SILENCE_TIMEOUT_US,
            true if self.log.get_phase() == Phase::Running && !has_backlog => SPECTATOR_SILENCE_TIMEOUT_US,
            false if is_live => MIN_SILENCE_TIMEOUT_US,
            // The match ends once the leader has the final checksums.
            false if self.log.has_all_frames() => SPECTATOR_SILENCE_TIMEOUT_US,
            false if self.is_catching_up_quickly(now_us) => CATCH_UP_SILENCE_TIMEOUT_US,
            _ => IDLE_SILENCE_TIMEOUT_US,
        };
        // An overloaded leader loses datagrams, and hedges would add to the load.
        let overload_margin_us = 3 * self.get_group_delay_us();
        let can_afford_copy = self.input_repeats.can_afford_copy() && !self.are_copies_declined;
        let may_copy_inputs = is_live && can_afford_copy && !self.is_spectator() && !self.connections.is_relayed();
        let round = Round {
            now_us,
            rtt_us: self.link_quality.get_rtt_us(),
            silence_timeout_us: (2 * self.clock.get_tick_us()).clamp(min_silence_timeout_us, IDLE_SILENCE_TIMEOUT_US)
                + overload_margin_us,
            deferral_us: if is_live { self.clock.get_cadence().get_deferral_us() + overload_margin_us } else { 0 },
            grace_us: if may_copy_inputs { SILENCE_GRACE_US } else { 0 },
            overload_margin_us,
            receipt: self.log.receipt.filter(|receipt| receipt.length >= self.log.get_length()),
            frame_count: self.log.get_frame_count(),
            has_unchanged_input: self
                .log
                .get_history()
                .is_some_and(|history| self.local_inputs.repeats_latest_input(history)),
            next_input_frame: self.local_inputs.get_next_frame(),
            has_backlog,
            has_narrow_uplink: self.input_repeats.is_uplink_narrow(),
            has_narrow_downlink: self.downlink_queue.is_narrow(now_us),
            has_downlink_queue: self.downlink_queue.has_queue(now_us),
            can_afford_copy,
            is_reply_only: !is_round_due,
        };
        if self.lifecycle == Lifecycle::Ending {
            self.connections.broadcast_next_round();
        }
        self.send_round(&round, datagrams, observer);
        if !is_round_due {
            return;
        }
        let interval_us = now_us.saturating_sub(std::mem::replace(&mut self.last_round_us, now_us));
        if interval_us >= MIN_STALL_US {
            self.link_quality.stall_end_us = now_us;
            self.downlink_monitor.discount_stall(interval_us, self.settings.count_frames(interval_us));
        }
        self.next_round_us = now_us
            + if self.is_spectator() { SPECTATOR_ROUND_INTERVAL_US } else { IDLE_ROUND_INTERVAL_US }
            + self.get_group_delay_us();
        self.lifecycle = match self.lifecycle {
            Lifecycle::Ending if self.rollback.requests.is_drained() => Lifecycle::Ended,
            Lifecycle::Leaving { start_us, answer_us } => {
                let start_us = start_us.unwrap_or(now_us);
                match self.is_departure_pending() && !self.is_leave_overdue(now_us, start_us, answer_us) {
                    true => Lifecycle::Leaving { start_us: Some(start_us), answer_us },
                    false => Lifecycle::Left,
                }
            }
            lifecycle => lifecycle,
        };
    }

    /// Returns whether a leave that began at `start_us` ends unconfirmed. No seat expires in a pause, so it waits for the
    /// pause timeout, unless the reconnect window has passed since `answer_us` and no outcome or last
    /// checksum would be lost.
    fn is_leave_overdue(&self, now_us: u64, start_us: u64, answer_us: u64) -> bool {
        let (duration_us, window_us) = (now_us.saturating_sub(start_us), self.settings.get_reconnect_window_us());
        let timeout_us = u64::from(self.get_pause_timeout_ms()) * 1000;
        let may_have_expired =
            now_us >= answer_us + window_us && !self.has_unlogged_outcome() && !self.log.has_all_frames();
        duration_us >= window_us && (may_have_expired || duration_us >= timeout_us)
    }

    fn send_round(&mut self, round: &Round, datagrams: &mut DatagramQueue, observer: &mut impl Observer) {
        let is_active = self.lifecycle == Lifecycle::Active;
        let is_leaving = matches!(self.lifecycle, Lifecycle::Leaving { .. });
        let next_input_frame = self.local_inputs.get_next_frame();
        let actions = if round.is_reply_only && !self.log.has_all_frames() && !is_leaving {
            Vec::new()
        } else {
            self.poll_actions(round.now_us)
        };
        let mut gap_ranges = GapRanges::new();
        let base_message = Upstream {
            // A match that has stopped refuses no departure, and only its log shows that.
            wants_entries: (is_active || is_leaving) && !self.log.has_ended(),
            is_playing: is_active
                && self.is_seated
                && !self.is_spectator()
                && next_input_frame >= round.frame_count
                && !self.is_awaiting_snapshot(),
            is_leaving,
            has_finished: self.lifecycle == Lifecycle::Ending,
            loss_level: match self.downlink_loss.get_level(self.count_slack_ticks()) {
                LossLevel::Severe if self.get_group_delay_us() > 0 => LossLevel::Ordinary,
                level => level,
            },
            awaits_snapshot: self.is_awaiting_snapshot(),
            acknowledged_length: self.log.get_length(),
            gaps: self.log.build_gap_report(&mut gap_ranges),
            loss_run_length: self.downlink_loss.get_run_length(),
            tolerates_silence: round.grace_us > 0,
            accepts_compact_form: true,
            wait_tolerance_2ms: self.clock.get_wait_tolerance_2ms(),
            ..Upstream::default()
        };
        let has_stalled = round.now_us >= self.last_round_us + MIN_STALL_US;
        if is_leaving || (is_active && (has_stalled || self.log.has_all_frames())) {
            self.flush_older_checksums(round, base_message, datagrams, observer);
        }
        if self.log.has_all_frames() {
            let is_final = (is_active && self.rollback.has_all_checksums()) || (is_leaving && self.has_last_checksum());
            let checksums = is_final.then(|| self.checksums.get_final_batch());
            return self.connections.send(
                round,
                &Upstream { checksums, actions: &actions, ..base_message },
                datagrams,
                observer,
            );
        }
        if is_leaving {
            // The leader takes no checksums after the first of these messages that arrives.
            let checksums = Some(self.checksums.get_newest_batch()).filter(|batch| !batch.checksums.is_empty());
            let message = Upstream { checksums, actions: &actions, ..base_message };
            return self.connections.send(round, &message, datagrams, observer);
        }
        if !actions.is_empty() {
            self.connections.send(round, &Upstream { actions: &actions, ..base_message }, datagrams, observer);
        }
        if !round.is_reply_only && self.has_unlogged_outcome() {
            // The match may have stopped already, and then this batch can have the checksum of its last frame.
            let actions = &self.encode_outcome();
            let checksums = self.checksums.poll_batch(round.now_us, usize::MAX);
            if checksums.is_some() {
                self.connections.send(round, &Upstream { checksums, actions, ..base_message }, datagrams, observer);
            }
        }
        self.send_inputs(round, base_message, datagrams, observer);
    }

    /// Sends a backlog of checksums at once, because a later round may come too late.
    fn flush_older_checksums(
        &mut self,
        round: &Round,
        base_message: Upstream<'_>,
        datagrams: &mut DatagramQueue,
        observer: &mut impl Observer,
    ) {
        // A round of replies or probes sends only its first message.
        if round.is_reply_only || self.connections.is_interrupted(round.now_us) {
            return;
        }
        self.checksums.start_flush(round.now_us);
        while let checksums @ Some(_) = self.checksums.poll_older_batch(round.now_us) {
            self.connections.send(
                round,
                &Upstream { checksums, is_leaving: false, ..base_message },
                datagrams,
                observer,
            );
        }
    }

    /// A queue too long for one message is sent as its oldest frames, which delay confirmation, and its recent frames,
    /// which were never or rarely sent. The frames between become the oldest in turn.
    fn send_inputs(
        &mut self,
        round: &Round,
        base_message: Upstream<'_>,
        datagrams: &mut DatagramQueue,
        observer: &mut impl Observer,
    ) {
        let is_duplicated = !round.is_reply_only
            && self.get_group_delay_us() == 0
            && self.input_repeats.can_use_duplicates(self.count_slack_ticks());
        let (local_inputs, writer, repeats) = (&self.local_inputs, &mut self.runs_writer, &mut self.input_repeats);
        let max_bytes = MAX_MESSAGE_BYTES
            - Upstream::MAX_FIXED_BYTES
            - base_message.gaps.map_or(0, |_| GapReport::MAX_ENCODED_BYTES);
        let oldest_frame = local_inputs.get_oldest_frame(round.frame_count);
        let recent_frame = repeats.get_recent_frame().max(oldest_frame);
        local_inputs.encode_runs(repeats.get_unsent_frame().max(oldest_frame), usize::MAX, writer);
        let (new_bytes, first_index) = (writer.get_runs().map_or(0, |runs| runs.bytes.len()), datagrams.len());
        let is_small = || local_inputs.encode_runs(oldest_frame, MAX_FULL_REPEAT_BYTES, writer).is_none();
        let (mut standby_frame, mut message_bytes) = (self.connections.find_standby_frame(round, &base_message), 0);
        let mut start_frame = match standby_frame {
            _ if repeats.is_full_repeat_due(round.now_us, oldest_frame, is_small) => oldest_frame,
            Some(frame) => frame.clamp(oldest_frame, recent_frame),
            None => recent_frame,
        };
        let tracks_losses = repeats.is_uplink_narrow() && !round.is_reply_only && self.lifecycle == Lifecycle::Active;
        repeats.losses.remove_frames_before(oldest_frame);
        if let Some(frames) = repeats.losses.find_lost_frames(oldest_frame).filter(|_| tracks_losses) {
            if frames.end >= start_frame {
                start_frame = start_frame.min(frames.start);
            } else {
                writer.reset(frames.start);
                let omitted_frame =
                    frames.clone().find(|&frame| !writer.push(local_inputs.get_input(frame), max_bytes));
                let inputs = writer.get_runs();
                self.connections.send(round, &Upstream { inputs, ..base_message }, datagrams, observer);
                message_bytes += RepeatCredit::DATAGRAM_OVERHEAD_BYTES + inputs.map_or(0, |runs| runs.bytes.len());
                if let Some(sequence) = self.connections.get_primary_sequence() {
                    repeats.losses.record_datagram(sequence, frames.start..omitted_frame.unwrap_or(frames.end));
                }
            }
        }
        for _ in 0..MAX_MESSAGES_PER_ROUND {
            let omitted_frame = local_inputs.encode_runs(start_frame, max_bytes, writer);
            let inputs = writer.get_runs().filter(|_| self.lifecycle == Lifecycle::Active);
            let input_bytes = inputs.map_or(0, |runs| runs.bytes.len());
            let checksums = match omitted_frame.is_none() && !round.is_reply_only {
                true => self.checksums.poll_batch(round.now_us, max_bytes - input_bytes),
                false => None,
            };
            self.connections.send(round, &Upstream { inputs, checksums, ..base_message }, datagrams, observer);
            if tracks_losses && let Some(sequence) = self.connections.get_primary_sequence() {
                repeats.losses.record_datagram(sequence, start_frame..omitted_frame.unwrap_or(round.next_input_frame));
            }
            // The frame stays due if the round was not one that is copied.
            let is_copied =
                standby_frame.take().is_some() && self.connections.find_standby_frame(round, &base_message).is_none();
            let mut copy_count = 1 + usize::from(is_copied);
            if is_duplicated && omitted_frame.is_none() && inputs.is_some() {
                self.connections.send(round, &Upstream { inputs, ..base_message }, datagrams, observer);
                copy_count += 1;
            }
            message_bytes += copy_count * (RepeatCredit::DATAGRAM_OVERHEAD_BYTES + input_bytes);
            let Some(frame) = omitted_frame else { break };
            start_frame = frame.max(recent_frame);
        }
        // The primary does not get a round of replies.
        if !round.is_reply_only {
            let wire_bytes =
                datagrams.iter().skip(first_index).map(|(_, bytes)| IP_UDP_HEADER_BYTES + bytes.len()).sum();
            repeats.handle_round(
                oldest_frame,
                local_inputs.get_next_frame(),
                RoundSize { new_bytes, message_bytes, wire_bytes },
            );
        }
    }
}
