//! The arena as a rollback game: performs a session's requests.

use framelog_client::{FrameInputs, Request, RequestSource};

use crate::Arena;

/// The current state of a match and the saved states that a session asks for.
#[derive(Clone, Debug)]
pub struct ArenaGame {
    state: Arena,
    saved_states: Box<[Arena]>,
    min_snapshot_bytes: usize,
}

impl ArenaGame {
    /// Starts from `state`: `Arena::new`, or the confirmed state at a checkpoint.
    /// `slot_count` is `SessionConfig::get_slot_count`.
    pub fn new(state: Arena, slot_count: usize) -> Self {
        Self { saved_states: vec![state.clone(); slot_count].into(), state, min_snapshot_bytes: 0 }
    }

    /// Pads each serialized state to `min_snapshot_bytes`, to stand in for a larger game.
    pub fn with_min_snapshot_bytes(self, min_snapshot_bytes: usize) -> Self {
        Self { min_snapshot_bytes, ..self }
    }

    /// Returns the newest state, which may rest on predictions.
    pub fn get_state(&self) -> &Arena {
        &self.state
    }

    /// Returns the saved states by slot. The state at a frame is in the slot of that frame modulo the slot count.
    pub fn get_saved_states(&self) -> &[Arena] {
        &self.saved_states
    }

    /// Performs all pending requests. `on_confirmed` gets each confirmed frame, its inputs and the resulting state.
    pub fn handle_requests(
        &mut self,
        source: &mut impl RequestSource,
        mut on_confirmed: impl FnMut(u32, FrameInputs<'_>, &Arena),
    ) {
        while let Some(request) = source.poll_request() {
            match request {
                Request::SaveState { slot, .. } => self.saved_states[slot].clone_from(&self.state),
                Request::LoadState { slot, .. } => self.state.clone_from(&self.saved_states[slot]),
                Request::AdvanceFrame { inputs, .. } => self.state.advance(inputs),
                Request::ConfirmFrame { frame, inputs, slot } => on_confirmed(frame, inputs, &self.saved_states[slot]),
                Request::ReportChecksum { frame, slot } => {
                    source.report_checksum(frame, self.saved_states[slot].compute_hash());
                }
                Request::SerializeState { frame, slot } => {
                    let mut bytes = self.saved_states[slot].to_bytes();
                    bytes.resize(bytes.len().max(self.min_snapshot_bytes), frame as u8);
                    source.supply_snapshot(frame, &bytes).expect("the state is requested and small");
                }
                Request::RestoreSnapshot { state, .. } => {
                    self.state = Arena::from_bytes(state, self.state.get_fighters().len())
                        .expect("a verified snapshot is an arena");
                }
                _ => {}
            }
        }
    }
}
