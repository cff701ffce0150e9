//! Reads a replay from the node that asked for a copy of it, at a bounded rate.

use framelog_protocol::{Member, Replay};

use super::{Operation, Outcome, Round};
use crate::RoomInfo;
use crate::message::{Context, REPLAY_PIECE_BYTES, Reply, Request};
use crate::view::View;

/// One window per interval is 1.6 MB/s.
const WINDOW_BYTES: u64 = 16 * REPLAY_PIECE_BYTES as u64;
const WINDOW_INTERVAL_US: u64 = 10_000;
const READ_TIMEOUT_US: u64 = 1_000_000;

pub(crate) struct Download {
    source: Member,
    info: Box<RoomInfo>,
    replay_size: u64,
    expiry_us: u64,
    replay: Vec<u8>,
    requested_bytes: u64,
}

impl Download {
    pub fn new(source: Member, info: Box<RoomInfo>, replay_size: u64, expiry_us: u64) -> Self {
        Self { source, info, replay_size, expiry_us, replay: Vec::new(), requested_bytes: 0 }
    }
}

impl Operation for Download {
    fn poll(&mut self, round: &mut Round, context: &mut Context, _view: &View) -> Option<Outcome> {
        let is_paced = self.requested_bytes > 0 && !round.is_older_than(context, WINDOW_INTERVAL_US);
        if is_paced || !round.is_settled(context, READ_TIMEOUT_US) {
            return None;
        }
        for (_, reply) in round.iter_replies() {
            if let Reply::ReplayPiece(piece) = reply {
                self.replay.extend_from_slice(piece);
            }
        }
        if self.replay.len() as u64 != self.requested_bytes || self.requested_bytes == self.replay_size {
            let replay = Some(std::mem::take(&mut self.replay)).filter(|replay| Replay::has_valid_digest(replay));
            return Some(Outcome::Downloaded { info: self.info.clone(), replay, expiry_us: self.expiry_us });
        }
        round.restart(context.now_us);
        let end_offset = self.replay_size.min(self.requested_bytes + WINDOW_BYTES);
        for offset in (self.requested_bytes..end_offset).step_by(REPLAY_PIECE_BYTES) {
            round.send_request(context, self.source, Request::ReadReplay { room_id: self.info.room_id, offset });
        }
        self.requested_bytes = end_offset;
        None
    }
}
