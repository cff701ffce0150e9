//! What the backend and a referee have decided about a match: its pauses and its verdict.
//! See `journal/seats/referee-and-pause.md`.

use serde::{Deserialize, Serialize};

use crate::{Annotation, Outcome, SeatSet, Writer};

/// While a room is paused or awaits a verdict, its leader logs the [`Supervision`] at this interval. That is progress to
/// a client of any release, whose `pause_timeout_ms` is at least twice as long.
pub const SUPERVISION_INTERVAL_MS: u32 = 500;
/// The limit on the sum of a room's pauses, so that a forgotten room still ends.
pub const MAX_PAUSED_MS: u32 = 3_600_000;
/// How long a room with a referee awaits the verdict after its last frame.
pub const VERDICT_TIMEOUT_MS: u32 = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VerdictSource {
    Backend,
    Referee,
}

/// The outcome that counts, whatever the players have submitted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    pub outcome: Outcome,
    pub source: VerdictSource,
}

/// Each annotation holds the whole state, so a client that starts from a checkpoint needs no earlier one. Logs,
/// checkpoints and results store it in postcard's encoding, so the order of the fields is part of those formats.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Supervision {
    /// The number of pauses plus that of resumptions.
    pub pause_change_count: u32,
    /// The number of frames before the latest pause.
    pub pause_frame_count: u32,
    /// The sum of all pauses, in whole intervals. Time without a leader does not count, here and in `verdict_wait_ms`.
    pub paused_ms: u32,
    pub has_referee: bool,
    pub verdict_wait_ms: u32,
    pub verdict: Option<Verdict>,
    /// The seats that were kicked after they had closed with an outcome. Games reject a second closing entry for a seat.
    pub late_kicked_seats: SeatSet,
}

impl Supervision {
    pub fn is_paused(&self) -> bool {
        self.pause_change_count % 2 == 1
    }

    /// Returns the state after the next pause or resumption, in a log of `frame_count` frames. A pause costs an interval
    /// at once, which bounds their number.
    pub fn toggle_pause(&self, frame_count: u32) -> Self {
        Self {
            pause_change_count: self.pause_change_count + 1,
            pause_frame_count: frame_count,
            paused_ms: self.paused_ms + if self.is_paused() { 0 } else { SUPERVISION_INTERVAL_MS },
            ..self.clone()
        }
    }

    pub fn encode(&self, writer: &mut impl Writer) {
        Annotation::Supervision.encode(writer);
        writer.write_bytes(&postcard::to_stdvec(self).expect("a supervision is serializable"));
    }

    /// Returns `None` if `payload` is any other entry. Fields of a later release are ignored.
    pub fn decode(payload: &[u8]) -> Option<Self> {
        postcard::from_bytes(payload.strip_prefix(&Annotation::SUPERVISION_HEADER)?).ok()
    }
}
