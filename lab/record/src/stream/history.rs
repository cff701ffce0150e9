//! A room's one history, as digests: the first value seen for each frame, and the state that an offline replay of
//! those frames reaches.

use framelog_arena::Arena;
use framelog_client::{MissedReason, SeatInput};
use framelog_protocol::{MAX_MATCH_DURATION_S, MAX_TICK_HZ, prefetch};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{FrameInputs, RoomInfo};

/// Stands for a frame or an entry that a gap skipped. No digest has this value.
const UNKNOWN_DIGEST: u32 = 0;
/// Twice the frames of the longest match.
const MAX_ENTRY_COUNT: u32 = 2 * MAX_MATCH_DURATION_S * MAX_TICK_HZ;

pub(super) struct History {
    input_bytes: usize,
    seat_count: usize,
    frame_digests: Vec<u32>,
    /// The log entries as opaque bytes, for comparing duplicates, which a client does not decode.
    entry_digests: Vec<u32>,
    /// `None` if the room's clients run no game.
    replay: Option<Arena>,
    /// The digest of the replay's state after each frame.
    state_digests: Vec<u32>,
    /// The digest of each seat's input in the newest frame; `None` for a missed marker.
    newest_input_digests: Vec<Option<u64>>,
}

fn fold_hash(hash: u64) -> u32 {
    ((hash >> 32) as u32 ^ hash as u32).max(1)
}

impl History {
    pub fn new(info: &RoomInfo, is_light: bool) -> Self {
        Self {
            input_bytes: info.input_bytes,
            seat_count: info.seat_count,
            frame_digests: Vec::new(),
            entry_digests: Vec::new(),
            replay: (!is_light).then(|| Arena::new(info.seat_count)),
            state_digests: Vec::new(),
            newest_input_digests: vec![None; info.seat_count],
        }
    }

    #[inline]
    pub fn prefetch(&self) {
        for digests in [&self.frame_digests, &self.entry_digests, &self.state_digests] {
            prefetch(&digests[digests.len().saturating_sub(8)..]);
        }
    }

    #[inline]
    pub fn prefetch_replay(&self) {
        self.replay.iter().for_each(|replay| prefetch(replay.get_fighters()));
        prefetch(self.newest_input_digests.as_slice());
    }

    #[inline]
    fn compute_digest(&self, inputs: &FrameInputs) -> u32 {
        if inputs.get_missed_mask() == 0 {
            return fold_hash(xxh3_64_with_seed(inputs.bytes, 0));
        }
        let masks = [inputs.late_mask, inputs.absent_mask, inputs.left_mask];
        let seed = masks.into_iter().fold(inputs.bytes.len() as u64, |seed, mask| seed << 16 | u64::from(mask));
        let present_inputs = (0..self.seat_count).filter_map(|seat| inputs.get_input(seat, self.input_bytes));
        fold_hash(present_inputs.fold(xxh3_64_with_seed(&[], seed), |hash, input| xxh3_64_with_seed(input, hash)))
    }

    /// Stores the first value of `frame`, which must not be below the number of frames stored so far.
    pub fn append_frame(&mut self, frame: u32, inputs: &FrameInputs) {
        self.frame_digests.resize(frame as usize, UNKNOWN_DIGEST);
        self.frame_digests.push(self.compute_digest(inputs));
        if let Some(replay) = self.replay.as_mut().filter(|_| frame as usize == self.state_digests.len()) {
            let input_bytes = self.input_bytes;
            replay.advance_with((0..self.seat_count).map(|seat| match inputs.get_input(seat, input_bytes) {
                Some(input) => SeatInput::Input(input),
                None if inputs.late_mask >> seat & 1 == 1 => SeatInput::Missed(MissedReason::Late),
                None if inputs.absent_mask >> seat & 1 == 1 => SeatInput::Missed(MissedReason::Absent),
                None => SeatInput::Missed(MissedReason::Left),
            }));
            self.state_digests.push(fold_hash(replay.compute_hash()));
        }
    }

    /// Returns the mask of the seats whose input differs from that in the previous call.
    pub fn update_newest_inputs(&mut self, inputs: &FrameInputs) -> u16 {
        self.newest_input_digests.iter_mut().enumerate().fold(0, |mask, (seat, newest_digest)| {
            let digest = inputs.get_input(seat, self.input_bytes).map(|input| xxh3_64_with_seed(input, 0));
            mask | u16::from(std::mem::replace(newest_digest, digest) != digest) << seat
        })
    }

    /// Returns whether `inputs` differ from the first value of `frame`, which must be stored.
    #[inline]
    pub fn is_conflicting(&self, frame: u32, inputs: &FrameInputs) -> bool {
        let digest = self.frame_digests[frame as usize];
        digest != self.compute_digest(inputs) && digest != UNKNOWN_DIGEST
    }

    /// Stores the first value of entry `index`. Returns `false` if that is not `payload`, or if no log is that long.
    #[inline]
    pub fn merge_entry(&mut self, index: u32, payload: &[u8]) -> bool {
        if (self.entry_digests.len() as u32..MAX_ENTRY_COUNT).contains(&index) {
            self.entry_digests.resize(index as usize + 1, UNKNOWN_DIGEST);
        }
        let Some(first_digest) = self.entry_digests.get_mut(index as usize) else { return false };
        let digest = fold_hash(xxh3_64_with_seed(payload, 0));
        if *first_digest == UNKNOWN_DIGEST {
            *first_digest = digest;
        }
        *first_digest == digest
    }

    /// Returns whether the replay has reached `frame` and had a state with `hash` after it.
    #[inline]
    pub fn has_state(&self, frame: u32, hash: u64) -> bool {
        self.state_digests.get(frame as usize) == Some(&fold_hash(hash))
    }

    pub fn count_knockouts(&self) -> u32 {
        self.replay.as_ref().map_or(0, Arena::count_knockouts)
    }
}
