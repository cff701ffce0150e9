//! Performs a session's requests with the schedules of `bevy_ggrs`.

use bevy::prelude::*;
use bevy_ggrs::{AdvanceWorld, Checksum, ConfirmedFrameCount, LoadWorld, RollbackFrameCount, SaveWorld};
use framelog_client::{AdvanceReport, ConfigError, Request, RequestSource, RoomSettings, SessionConfig, UdpSession};

use crate::{RollbackInputs, SessionEvent};

/// `bevy_ggrs` keeps 60 snapshots, and only its own session can change that. One of them is the confirmed state.
pub const MAX_PREDICTION_WINDOW_FRAMES: u32 = 59;

/// Why a [`FramelogSession`] could not be created.
#[derive(Debug, thiserror::Error)]
pub enum ConnectError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Client(#[from] framelog_client::ConnectError),
}

/// What a slot holds. The state itself is in the snapshots of `bevy_ggrs`, which are indexed by frame.
#[derive(Clone, Copy, Debug, Default)]
struct SavedState {
    frame: u32,
    checksum: u64,
}

/// A live session. It dereferences to [`UdpSession`] for inputs and options; the plugin calls `advance` and polls.
#[derive(Resource, Debug, Deref, DerefMut)]
pub struct FramelogSession {
    #[deref]
    session: UdpSession,
    slots: Vec<SavedState>,
    /// No request loads a state before this frame.
    oldest_loadable_frame: u32,
    report: AdvanceReport,
    is_set_up: bool,
}

impl FramelogSession {
    /// Starts joining, without blocking.
    pub fn connect(token: &str, config: SessionConfig) -> Result<Self, ConnectError> {
        Self::create(config, || UdpSession::connect(token, config))
    }

    /// Starts a match of all seats without a server; see [`UdpSession::new_local`].
    pub fn new_local(settings: RoomSettings, metadata: &str, config: SessionConfig) -> Result<Self, ConnectError> {
        Self::create(config, || Ok(UdpSession::new_local(settings, metadata, config)?))
    }

    fn create(
        config: SessionConfig,
        create_session: impl FnOnce() -> Result<UdpSession, framelog_client::ConnectError>,
    ) -> Result<Self, ConnectError> {
        let (value, maximum) = (config.prediction_window_frames, MAX_PREDICTION_WINDOW_FRAMES);
        if value > maximum {
            return Err(ConfigError { field: "prediction_window_frames", value, minimum: 0, maximum }.into());
        }
        let slots = vec![SavedState::default(); config.get_slot_count()];
        Ok(Self { session: create_session()?, slots, oldest_loadable_frame: 0, report: default(), is_set_up: false })
    }

    /// Returns what the session did in this rendered frame.
    pub fn get_report(&self) -> AdvanceReport {
        self.report
    }

    /// Returns true once, when the state at frame 0 must be created. That state may depend on the metadata.
    pub(crate) fn poll_setup_request(&mut self) -> bool {
        self.session.get_metadata().is_some() && !std::mem::replace(&mut self.is_set_up, true)
    }

    pub(crate) fn run_due_ticks(&mut self) {
        self.report = self.session.advance();
    }

    /// Performs the pending requests, and then writes the events.
    pub(crate) fn advance_world(&mut self, world: &mut World) {
        world.insert_resource(ConfirmedFrameCount(self.oldest_loadable_frame as i32));
        while self.is_set_up
            && let Some(request) = self.session.poll_request()
        {
            match request {
                Request::SaveState { frame, slot } => {
                    world.insert_resource(RollbackFrameCount(frame as i32));
                    world.run_schedule(SaveWorld);
                    let Checksum(checksum) = *world.resource();
                    self.slots[slot] = SavedState { frame, checksum: checksum as u64 ^ (checksum >> 64) as u64 };
                }
                Request::LoadState { frame, .. } => {
                    world.insert_resource(RollbackFrameCount(frame as i32));
                    world.run_schedule(LoadWorld);
                }
                Request::AdvanceFrame { frame, inputs } => {
                    // `bevy_ggrs` counts the frame that is being simulated.
                    world.insert_resource(RollbackFrameCount(frame as i32 + 1));
                    world.insert_resource(RollbackInputs::new(inputs));
                    world.run_schedule(AdvanceWorld);
                    world.remove_resource::<RollbackInputs>();
                }
                Request::ConfirmFrame { slot, .. } => {
                    // With sparse saving, a rollback loads a state that is older than the confirmed one.
                    self.oldest_loadable_frame = self.oldest_loadable_frame.max(self.slots[slot].frame);
                    world.insert_resource(ConfirmedFrameCount(self.oldest_loadable_frame as i32));
                }
                Request::ReportChecksum { frame, slot } => {
                    self.session.report_checksum(frame, self.slots[slot].checksum)
                }
                _ => {}
            }
        }
        let AdvanceReport { frame, confirmed_frame_count, .. } = self.report;
        if self.is_set_up
            && frame == confirmed_frame_count
            && self
                .session
                .get_history()
                .is_some_and(|history| history.has_all_frames() && history.get_frame_count() == frame)
        {
            // No rollback follows the last frame, whether or not its state is saved.
            self.oldest_loadable_frame = frame;
            world.insert_resource(ConfirmedFrameCount(frame as i32));
        }
        while let Some(event) = self.session.poll_event() {
            world.write_message(SessionEvent(event));
        }
    }
}
