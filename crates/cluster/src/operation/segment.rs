//! Reads one segment of a live room. Committed entries are the same on every replica, so any of them may supply a part.

use std::ops::{ControlFlow, Range};

use framelog_protocol::{Member, RoomId, RoomSettings, Segment, split_entries};

use super::{Round, SILENCE_TIMEOUT_US};
use crate::message::{Context, Reply, Request};
use crate::{RoomInfo, SegmentStatus};

/// A replica gets this many consecutive attempts, because the first may only start a read of its disk.
const ATTEMPTS_PER_REPLICA: usize = 2;

#[derive(PartialEq, Eq)]
pub(crate) struct SegmentRead {
    index: u32,
    delay_ms: u32,
    room: Option<(RoomId, RoomSettings)>,
    /// The entries that `stream` still lacks.
    remaining_indices: Range<u32>,
    stream: Vec<u8>,
    failure_count: usize,
}

impl SegmentRead {
    pub fn new(index: u32, delay_ms: u32) -> Self {
        Self { index, delay_ms, room: None, remaining_indices: 0..0, stream: Vec::new(), failure_count: 0 }
    }

    /// Asks one of the replicas that have given `descriptions`, of which `newest` has the most frames. Like spectators,
    /// it prefers a follower, unless that is over half a second behind.
    pub fn start_attempt(
        &mut self,
        round: &mut Round,
        context: &mut Context,
        newest: &RoomInfo,
        mut descriptions: Vec<(Member, u32)>,
    ) {
        if self.room.replace((newest.room_id, newest.settings)).is_none() {
            self.remaining_indices = Segment::get_entry_range(&newest.settings, self.index);
        }
        let is_lagging = |frame_count: u32| frame_count + newest.settings.tick_hz.div_ceil(2) < newest.frame_count;
        descriptions.sort_by_key(|(holder, frame_count)| (is_lagging(*frame_count), Some(holder.id) == newest.leader));
        let (holder, _) = descriptions[self.failure_count / ATTEMPTS_PER_REPLICA % descriptions.len()];
        self.request_entries(round, context, newest.room_id, holder);
    }

    fn request_entries(&self, round: &mut Round, context: &mut Context, room_id: RoomId, holder: Member) {
        let request =
            Request::ReadEntries { room_id, indices: self.remaining_indices.clone(), delay_ms: self.delay_ms };
        round.broadcast_request(context, &[holder], request);
    }

    /// Breaks with the result, or with `None` if the attempt has failed.
    pub fn poll_attempt(&mut self, round: &mut Round, context: &mut Context) -> ControlFlow<Option<SegmentStatus>> {
        let (room_id, settings) = self.room.expect("an attempt has started");
        let reply = round.iter_replies().next().map(|(holder, reply)| (*holder, reply.clone()));
        match reply {
            Some((_, Reply::Entries { visible_length, .. })) if visible_length < self.remaining_indices.end => {
                let wait_us = settings.get_frame_time_us(self.remaining_indices.end - visible_length);
                ControlFlow::Break(Some(SegmentStatus::Pending { wait_us }))
            }
            Some((holder, Reply::Entries { stream, .. })) if !stream.is_empty() => {
                self.remaining_indices.start += split_entries(&stream).count() as u32;
                self.stream.extend(stream);
                if self.remaining_indices.is_empty() {
                    return ControlFlow::Break(Some(SegmentStatus::Ready(std::mem::take(&mut self.stream))));
                }
                self.request_entries(round, context, room_id, holder);
                ControlFlow::Continue(())
            }
            _ if round.is_settled(context, SILENCE_TIMEOUT_US) => {
                self.failure_count += 1;
                ControlFlow::Break(None)
            }
            _ => ControlFlow::Continue(()),
        }
    }
}
