//! A Bevy plugin that runs a rollback schedule from a framelog session.
//!
//! It replaces `GgrsPlugin` and uses the snapshots, checksums and schedules of [`bevy_ggrs`]. Register the state with
//! [`bevy_ggrs::RollbackApp`], add systems to [`MatchSetup`], [`ReadInputs`] and [`GgrsSchedule`], and insert a
//! [`FramelogSession`]. `examples/headless.rs` is a complete game.

mod entities;
mod inputs;
mod reflect_strategy;
mod rollback_app;
mod session;

use ::bevy_ggrs::{
    AdvanceWorld, AdvanceWorldSystems, ChecksumPlugin, ConfirmedFrameCount, EntityChecksumPlugin, GgrsSchedule,
    GgrsTime, GgrsTimePlugin, ReadInputs, Rollback, RollbackDespawned, RollbackFrameCount, RollbackFrameRate,
    RollbackOrdered,
};
use bevy::ecs::entity_disabling::Disabled;
use bevy::ecs::query::Allow;
use bevy::ecs::schedule::{LogLevel, ScheduleBuildSettings, ScheduleLabel};
use bevy::input::InputSystems;
use bevy::prelude::*;
pub use framelog_client;
pub use inputs::RollbackInputs;
pub use session::{ConnectError, FramelogSession, MAX_PREDICTION_WINDOW_FRAMES, UnsupportedOption};

/// The crate `bevy_ggrs`, with a `RollbackApp` and a `ReflectStrategy` that restore the length of a reflected list.
pub mod bevy_ggrs {
    pub use ::bevy_ggrs::*;

    pub use crate::reflect_strategy::ReflectStrategy;
    pub use crate::rollback_app::RollbackApp;

    /// The most commonly used items.
    pub mod prelude {
        pub use ::bevy_ggrs::prelude::*;

        pub use super::RollbackApp;
    }
}

/// Runs the [`FramelogSession`] resource, if there is one, in `PreUpdate`.
pub struct FramelogPlugin;

/// Creates the state at frame 0. It runs once for each session, when the room's metadata has arrived and all
/// [`Rollback`] entities were despawned.
#[derive(ScheduleLabel, Clone, Debug, PartialEq, Eq, Hash)]
pub struct MatchSetup;

/// An event of the session.
#[derive(Message, Clone, Copy, Debug, Deref)]
pub struct SessionEvent(pub framelog_client::Event);

impl Plugin for FramelogPlugin {
    fn build(&self, app: &mut App) {
        entities::add_snapshot_systems(app);
        app.add_plugins((ChecksumPlugin, EntityChecksumPlugin, GgrsTimePlugin))
            .add_message::<SessionEvent>()
            .init_schedule(MatchSetup)
            .init_schedule(ReadInputs)
            .edit_schedule(GgrsSchedule, |schedule| {
                // Conflicting systems without an order could run in another order on a roommate's device.
                schedule
                    .set_build_settings(ScheduleBuildSettings { ambiguity_detection: LogLevel::Error, ..default() });
            })
            .add_systems(AdvanceWorld, simulate_frame.in_set(AdvanceWorldSystems::Main))
            .add_systems(PreUpdate, run_session.run_if(resource_exists::<FramelogSession>).after(InputSystems));
    }
}

fn simulate_frame(world: &mut World) {
    world.run_schedule(GgrsSchedule);
}

fn run_session(world: &mut World) -> Result {
    set_up_match_if_due(world);
    world.run_schedule(ReadInputs);
    if let Some(mut session) = world.get_resource_mut::<FramelogSession>() {
        session.run_due_ticks();
    }
    // The metadata can arrive together with frames and the match's end.
    set_up_match_if_due(world);
    let result = world.try_resource_scope(|world, mut session: Mut<FramelogSession>| session.advance_world(world));
    if let Some(Err(error)) = result {
        // The app's error handler may return, and no later request applies to this world's state.
        world.remove_resource::<FramelogSession>();
        return Err(error.into());
    }
    Ok(())
}

fn set_up_match_if_due(world: &mut World) {
    if !world.get_resource_mut::<FramelogSession>().is_some_and(|mut session| session.poll_setup_request()) {
        return;
    }
    let mut query = world.query_filtered::<Entity, (With<Rollback>, Allow<RollbackDespawned>, Allow<Disabled>)>();
    for entity in query.iter(world).collect::<Vec<_>>() {
        // A child may already have been despawned with its parent.
        let _ = world.try_despawn(entity);
    }
    // The checksums include each entity's index in `RollbackOrdered`, which must not depend on earlier matches.
    world.insert_resource(RollbackOrdered::default());
    world.insert_resource(Time::new_with(GgrsTime));
    world.insert_resource(RollbackFrameCount(0));
    world.insert_resource(ConfirmedFrameCount(0));
    let tick_hz = world.resource::<FramelogSession>().get_settings().tick_hz;
    world.insert_resource(RollbackFrameRate(tick_hz as usize));
    world.run_schedule(MatchSetup);
}
