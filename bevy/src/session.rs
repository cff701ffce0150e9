//! Performs a session's requests with the schedules of `bevy_ggrs`.

use bevy::prelude::*;
use bevy_ggrs::{AdvanceWorld, Checksum, ConfirmedFrameCount, RollbackFrameCount, SaveWorld};
use framelog_client::{AdvanceReport, ConfigError, Request, RequestSource, RoomSettings, SessionConfig, UdpSession};

use crate::entities::load_world;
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

/// An option of [`UdpSession`] whose requests the plugin cannot perform.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("framelog-bevy does not support `{0}`")]
pub struct UnsupportedOption(&'static str);

/// What a slot holds. The state itself is in the snapshots of `bevy_ggrs`, which are indexed by frame.
#[derive(Clone, Copy, Debug, Default)]
struct SavedState {
    frame: u32,
    checksum: u64,
}

/// A game's own `ChecksumPart` may use the high 64 bits. Their hash goes into both halves of the result, so that equal
/// changes of the high and low bits do not cancel, and the XOR of the halves stays that of earlier releases.
fn shorten_checksum(checksum: u128) -> u64 {
    let high_bits = (checksum >> 64) as u64;
    let hash = high_bits.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
    checksum as u64 ^ high_bits ^ (hash << 32 | hash)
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

    /// Always fails, because the plugin cannot serialize a world. A joiner simulates from frame 0.
    pub fn enable_snapshots(&mut self) -> Result<(), UnsupportedOption> {
        Err(UnsupportedOption("enable_snapshots"))
    }

    /// Always fails, because no system of the game runs between a `PredictInputs` request and its frame.
    pub fn enable_custom_prediction(&mut self) -> Result<(), UnsupportedOption> {
        Err(UnsupportedOption("enable_custom_prediction"))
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
    pub(crate) fn advance_world(&mut self, world: &mut World) -> Result<(), UnsupportedOption> {
        world.insert_resource(ConfirmedFrameCount(self.oldest_loadable_frame as i32));
        while self.is_set_up
            && let Some(request) = self.session.poll_request()
        {
            match request {
                Request::SaveState { frame, slot } => {
                    world.insert_resource(RollbackFrameCount(frame as i32));
                    world.run_schedule(SaveWorld);
                    let Checksum(checksum) = *world.resource();
                    self.slots[slot] = SavedState { frame, checksum: shorten_checksum(checksum) };
                }
                Request::LoadState { frame, .. } => load_world(world, frame),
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
                // The game has enabled the option on the inner `UdpSession`.
                Request::RestoreSnapshot { .. } | Request::SerializeState { .. } => self.enable_snapshots()?,
                Request::PredictInputs { .. } => self.enable_custom_prediction()?,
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
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use bevy::ecs::error::ignore;
    use framelog_client::Feature;

    use super::*;
    use crate::FramelogPlugin;

    #[test]
    fn equal_changes_of_high_and_low_bits_do_not_cancel() {
        for bit in 0..64 {
            let [low, high] = [1 << bit, 1 << (bit + 64)].map(shorten_checksum);
            assert_ne!(low, high, "bit={bit}");
            assert_eq!(low as u32 ^ (low >> 32) as u32, high as u32 ^ (high >> 32) as u32, "bit={bit}");
        }
    }

    #[test]
    fn snapshot_request_ends_the_session() {
        let settings = RoomSettings::new(1, 60, 1).with_features([Feature::Snapshots].into());
        let mut session = FramelogSession::new_local(settings, "", default()).unwrap();
        assert_eq!(session.enable_snapshots(), Err(UnsupportedOption("enable_snapshots")));
        session.session.enable_snapshots();
        let mut app = App::new();
        app.set_error_handler(ignore).add_plugins((MinimalPlugins, FramelogPlugin)).insert_resource(session);
        let start_time = Instant::now();
        while app.world().contains_resource::<FramelogSession>() {
            assert!(start_time.elapsed() < Duration::from_secs(60), "the plugin has ignored SerializeState");
            app.update();
            std::thread::sleep(Duration::from_millis(5));
        }
    }
}
