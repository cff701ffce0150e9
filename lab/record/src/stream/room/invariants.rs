//! One check for each invariant on a room's frames.

use super::{RoomChecker, StreamContext};
use crate::ViolationKind::*;
use crate::series::Interval;
use crate::summary::{Outcome, Seconds};
use crate::{FrameInputs, Role, RoomInfo};

impl RoomChecker {
    /// P1: compares a frame with its first value, or stores that. Returns `false` if the match has no such frame.
    #[inline]
    pub(super) fn check_frame(
        &mut self,
        context: &mut StreamContext,
        now_us: u64,
        index: usize,
        frame: u32,
        inputs: &FrameInputs,
    ) -> bool {
        context.totals.checked_receipt_count += 1;
        if self.clients[index].role == Role::Intruder {
            self.report(context, now_us, index, SeatViolations, format_args!("received frame {frame}"));
        }
        let frame_limit = self.summary.final_frame_count.unwrap_or(self.summary.info.frame_limit);
        if frame < self.summary.frame_count {
            if self.history.is_conflicting(frame, inputs) {
                let detail = format_args!("frame {frame} differs from its first confirmed value: {inputs:02x?}");
                self.report(context, now_us, index, ConflictingFrames, detail);
            }
        } else if frame >= frame_limit.min(self.summary.info.frame_limit) {
            let detail = format_args!("received frame {frame} of a match that ends after {frame_limit} frames");
            self.report(context, now_us, index, ConflictingFrames, detail);
            return false;
        } else {
            self.append_frame(context, now_us, index, frame, inputs);
        }
        true
    }

    /// P1: every copy of a log entry is the same, those that the client discards included.
    #[inline]
    pub(super) fn check_entry(
        &mut self,
        context: &mut StreamContext,
        now_us: u64,
        index: usize,
        entry_index: u32,
        payload: &[u8],
    ) {
        context.totals.checked_entry_count += 1;
        if self.clients[index].role == Role::Intruder {
            self.report(context, now_us, index, SeatViolations, format_args!("received log entry {entry_index}"));
        }
        if !self.history.merge_entry(entry_index, payload) {
            let frame_count = self.summary.frame_count;
            let detail = format_args!(
                "log entry {entry_index} differs from its first copy, at {frame_count} frames: {payload:02x?}"
            );
            self.report(context, now_us, index, ConflictingFrames, detail);
        }
    }

    /// P3: each input of a new frame is what its seat sent for that frame. Returns when the newest one was sent.
    pub(super) fn check_inputs(
        &mut self,
        context: &mut StreamContext,
        now_us: u64,
        index: usize,
        frame: u32,
        inputs: &FrameInputs,
    ) -> Option<u64> {
        let RoomInfo { seat_count, input_bytes, .. } = self.summary.info;
        if inputs.bytes.len() != seat_count * input_bytes {
            let detail = format_args!("frame {frame} has {} input bytes for {seat_count} seats", inputs.bytes.len());
            self.report(context, now_us, index, AlteredInputs, detail);
        }
        let mut newest_sent_us = None;
        for seat in 0..seat_count {
            let Some(input) = inputs.get_input(seat, input_bytes) else { continue };
            let mut senders = self.seat_sessions[seat]
                .iter()
                .filter_map(|&sender| Some((sender, self.clients[sender].sent_inputs.find_sent_time(frame, input)?)));
            match (senders.next(), senders.next()) {
                (None, _) => {
                    let (label, time) = (self.summary.get_label(Some(Role::Player { seat })), Seconds(now_us));
                    let message =
                        format_args!("{label}, at {time}: frame {frame} holds {input:02x?}, which was not sent for it");
                    context.totals.violations.add(AlteredInputs, message);
                }
                (Some((sender, sent_us)), None) => {
                    newest_sent_us = newest_sent_us.max(Some(sent_us));
                    self.check_seat_holder(context, now_us, sender, frame, seat, sent_us);
                }
                // Two sessions sent the same bytes, so the frame does not tell which of them holds the seat.
                (Some(first), Some(second)) => newest_sent_us = newest_sent_us.max(Some(first.1.min(second.1))),
            }
        }
        newest_sent_us
    }

    /// P7, P19: a session that was refused or displaced places no further input.
    fn check_seat_holder(
        &mut self,
        context: &mut StreamContext,
        now_us: u64,
        sender: usize,
        frame: u32,
        seat: usize,
        sent_us: u64,
    ) {
        let summary = &mut self.clients[sender].player.summary;
        summary.confirmed_input_times.get_or_insert(Interval::new(sent_us, sent_us)).end_us = sent_us;
        let was_refused = matches!(summary.outcome, Some((refused_us, Outcome::Refused(_))) if sent_us > refused_us);
        let displaced_us = self.clients[sender].displaced_us;
        if was_refused
            || self.was_kicked_before(sender, sent_us)
            || displaced_us.is_some_and(|displaced_us| sent_us > displaced_us)
        {
            let detail = format_args!("frame {frame} holds an input that was sent after the session lost its seat");
            self.report(context, now_us, sender, SeatViolations, detail);
        }
        if displaced_us.is_none()
            && sent_us >= self.clients[sender].restarted_us
            && let Some(holder) = self.seat_holders[seat].replace(sender).filter(|&holder| holder != sender)
        {
            self.clients[holder].displaced_us = Some(now_us);
        }
    }

    /// P4: the frames handed to the game rise by exactly one.
    #[inline]
    pub(super) fn check_delivery(
        &mut self,
        context: &mut StreamContext,
        now_us: u64,
        index: usize,
        frame: u32,
        inputs: &FrameInputs,
    ) {
        self.check_frame(context, now_us, index, frame, inputs);
        context.totals.delivered_frame_count += u64::from(context.measured_time.contains(now_us));
        let delivered_count = &mut self.clients[index].player.summary.delivered_frame_count;
        let expected_frame = std::mem::replace(delivered_count, frame.saturating_add(1));
        if frame != expected_frame {
            let detail = format_args!("the game got frame {frame} instead of frame {expected_frame}");
            self.report(context, now_us, index, GapsOrReorders, detail);
        }
    }

    /// P4: only a game's first frames may be replaced by a snapshot, and only confirmed ones. The state hashes of the
    /// following frames check its content.
    pub(super) fn check_snapshot(&mut self, context: &mut StreamContext, now_us: u64, index: usize, frame: u32) {
        let (client, frame_count) = (&mut self.clients[index], self.summary.frame_count);
        let delivered_count = std::mem::replace(&mut client.player.summary.delivered_frame_count, frame);
        client.received_frame_count = frame;
        if delivered_count > 0 || frame > frame_count {
            let detail =
                format_args!("restored a snapshot at frame {frame} after {delivered_count} of {frame_count} frames");
            self.report(context, now_us, index, GapsOrReorders, detail);
        }
    }

    /// P11, P21: everyone agrees on the end, and a finished client has every frame that any client received.
    pub(super) fn check_end(&mut self, context: &mut StreamContext, now_us: u64, index: usize, frame_count: u32) {
        let agreed_count = *self.summary.final_frame_count.get_or_insert(frame_count);
        let delivered_count = self.clients[index].player.summary.delivered_frame_count;
        let received_count = self.summary.frame_count;
        if frame_count != agreed_count || frame_count != delivered_count || frame_count < received_count {
            let detail = format_args!(
                "the match ended after {frame_count} frames and the game got {delivered_count}, but clients received \
                 {received_count} and the first notice of the end named {agreed_count}"
            );
            self.report(context, now_us, index, LostConfirmedFrames, detail);
        }
    }
}
