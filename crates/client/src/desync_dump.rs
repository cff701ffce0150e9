//! The states that a game keeps for a desync, and the file in which it hands them to a developer.

use std::collections::VecDeque;

use framelog_protocol::{DecodeError, Reader, RoomId, SeatSet, Writer, extend_chain_hash};

const MAGIC: &[u8; 8] = b"FLDESYNC";
const DUMP_VERSION: u8 = 1;
/// Without an outage, the leader compares only its newest 256 frames. A client has the log's desync before it confirms later frames.
const RETAINED_FRAME_COUNT: u32 = 320;
/// The oldest states are dropped beyond this size. It also limits one state.
pub const MAX_RETAINED_STATE_BYTES: usize = 32 << 20;

/// A game's serialized state after `frame`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FrameState {
    pub frame: u32,
    pub bytes: Vec<u8>,
}

/// One player's side of a desync.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DesyncDump {
    pub room_id: RoomId,
    pub local_seats: SeatSet,
    /// The result of the first frame whose checksums differ.
    pub state: FrameState,
    /// The state that the game retained before that one, from which the replay's inputs lead to it.
    pub previous_state: Option<FrameState>,
}

impl DesyncDump {
    /// Returns the file that `framelog desync` reads.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = [&MAGIC[..], &[DUMP_VERSION]].concat();
        bytes.write_u64(self.room_id.0);
        bytes.write_u16(self.local_seats.0);
        for state in std::iter::once(&self.state).chain(&self.previous_state) {
            bytes.write_u32(state.frame);
            bytes.write_prefixed(&state.bytes);
        }
        bytes.write_u64(extend_chain_hash(0, &bytes));
        bytes
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        if !bytes.starts_with(MAGIC) {
            return Err(DecodeError::Invalid("file signature: this is not a framelog desync dump"));
        }
        let (content, checksum) = bytes.split_last_chunk().ok_or(DecodeError::Truncated)?;
        let reader = &mut Reader::new(content);
        reader.read_bytes(MAGIC.len())?;
        reader.read_stored_version("desync dump", DUMP_VERSION)?;
        if extend_chain_hash(0, content) != u64::from_le_bytes(*checksum) {
            return Err(DecodeError::Invalid("desync dump checksum: the file is corrupt or truncated"));
        }
        let read_state =
            |reader: &mut Reader| Ok(FrameState { frame: reader.read_u32()?, bytes: reader.read_prefixed()?.to_vec() });
        Ok(Self {
            room_id: RoomId(reader.read_u64()?),
            local_seats: SeatSet(reader.read_u16()?),
            state: read_state(reader)?,
            previous_state: reader.read_if(!reader.is_empty(), read_state)?,
        })
    }
}

/// Recent confirmed states, oldest first.
#[derive(Debug, Default)]
pub(crate) struct RetainedStates {
    states: VecDeque<FrameState>,
    byte_count: usize,
}

impl RetainedStates {
    /// Keeps a copy of `state`, unless its `frame` is not the newest. It reuses the buffer of a dropped state.
    /// A player's outage can delay a comparison by `max_delay_frames`.
    pub fn insert_state(&mut self, frame: u32, state: &[u8], max_delay_frames: u32) {
        if self.states.back().is_some_and(|newest| newest.frame >= frame) {
            return;
        }
        let mut bytes = Vec::new();
        self.byte_count += state.len();
        // The state before the oldest frame that can differ is kept too.
        while (self.byte_count > MAX_RETAINED_STATE_BYTES
            || self.states.get(1).is_some_and(|second| frame - second.frame > RETAINED_FRAME_COUNT + max_delay_frames))
            && let Some(oldest) = self.states.pop_front()
        {
            self.byte_count -= oldest.bytes.len();
            bytes = oldest.bytes;
        }
        state.clone_into(&mut bytes);
        bytes.shrink_to(2 * state.len());
        self.states.push_back(FrameState { frame, bytes });
    }

    /// Returns the state after `frame`, and the one before it.
    pub fn find_states(&self, frame: u32) -> Option<(&FrameState, Option<&FrameState>)> {
        let index = self.states.binary_search_by_key(&frame, |state| state.frame).ok()?;
        Some((&self.states[index], index.checked_sub(1).map(|index| &self.states[index])))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retention_is_limited_in_frames_and_in_bytes() {
        for (state_bytes, expected_count) in [(100, 332), (1 << 20, 32)] {
            let (mut retained, state) = (RetainedStates::default(), vec![7; state_bytes]);
            (0..400).chain([399, 5]).for_each(|frame| retained.insert_state(frame, &state, 10));
            assert!(retained.states.iter().map(|state| state.frame).eq(400 - expected_count..400));
        }
    }

    #[test]
    fn every_truncation_and_changed_byte_is_refused() {
        let [state, previous_state] = [9, 8].map(|frame| FrameState { frame, bytes: vec![frame as u8; 3] });
        let dump =
            DesyncDump { room_id: RoomId(1), local_seats: SeatSet(2), state, previous_state: Some(previous_state) };
        let file = dump.to_bytes();
        assert_eq!(DesyncDump::from_bytes(&file), Ok(dump));
        for index in 0..file.len() {
            let mut changed_file = file.clone();
            changed_file[index] ^= 1;
            assert!(DesyncDump::from_bytes(&file[..index]).is_err() && DesyncDump::from_bytes(&changed_file).is_err());
        }
    }
}
