//! What performs a session's requests: the arena, or nothing for a light client.

use std::ops::Range;

use framelog_arena::{Arena, ArenaGame};
use framelog_client::{FrameInputs, Request, RequestSource, Session};
use framelog_protocol::prefetch;

use crate::app::AppConfig;

#[derive(Debug)]
pub(crate) enum Game {
    Arena(ArenaGame),
    /// Simulates nothing. Its checksums and snapshots have the arena's sizes, and depend only on the frame.
    Light {
        snapshot_bytes: usize,
    },
}

impl Game {
    pub fn new(state: Arena, config: &AppConfig) -> Self {
        if config.is_light {
            return Self::Light { snapshot_bytes: state.to_bytes().len().max(config.min_snapshot_bytes) };
        }
        let game = ArenaGame::new(state, config.session_config.get_slot_count());
        Self::Arena(game.with_min_snapshot_bytes(config.min_snapshot_bytes))
    }

    /// Performs all pending requests. `on_confirmed` gets each confirmed frame, its inputs and any resulting state.
    #[inline]
    pub fn handle_requests(
        &mut self,
        session: &mut Session,
        mut on_confirmed: impl FnMut(u32, FrameInputs<'_>, Option<&Arena>),
    ) {
        match self {
            Self::Arena(game) => {
                game.handle_requests(session, |frame, inputs, state| on_confirmed(frame, inputs, Some(state)))
            }
            Self::Light { snapshot_bytes } => {
                while let Some(request) = session.poll_request() {
                    match request {
                        Request::ConfirmFrame { frame, inputs, .. } => on_confirmed(frame, inputs, None),
                        Request::ReportChecksum { frame, .. } => session.report_checksum(frame, !u64::from(frame)),
                        Request::SerializeState { frame, .. } => {
                            let result = session.supply_snapshot(frame, &vec![frame as u8; *snapshot_bytes]);
                            result.expect("the state is requested and small");
                        }
                        _ => {}
                    }
                }
            }
        }
    }

    pub fn count_knockouts(&self) -> u32 {
        match self {
            Self::Arena(game) => game.get_state().count_knockouts(),
            Self::Light { .. } => 0,
        }
    }

    /// Prefetches the current state and those saved for `frames`, at `depth` 1 or 2.
    #[inline]
    pub fn prefetch(&self, frames: Range<u32>, depth: usize) {
        let Self::Arena(game) = self else { return };
        let saved_states = game.get_saved_states();
        let used_states = frames.map(|frame| &saved_states[frame as usize % saved_states.len()]);
        if depth == 1 {
            prefetch(game.get_state().get_fighters());
            used_states.for_each(prefetch);
        } else {
            used_states.for_each(|state| prefetch(state.get_fighters()));
        }
    }
}
