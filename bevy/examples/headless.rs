//! A game without a window: ships move on a ring and shoot at each other.
//!
//! Usage: `headless PREDICTION_WINDOW_FRAMES TOKEN...`. It plays one match for each token.

use std::time::Duration;

use bevy::app::ScheduleRunnerPlugin;
use bevy::prelude::*;
use framelog_bevy::bevy_ggrs::prelude::*;
use framelog_bevy::bevy_ggrs::{ConfirmedFrameCount, RollbackFrameCount};
use framelog_bevy::framelog_client::{Event, SeatInput, SessionConfig};
use framelog_bevy::{FramelogPlugin, FramelogSession, MatchSetup, RollbackInputs, SessionEvent};

const SPEED_MASK: u8 = 0b011;
const FIRE_BIT: u8 = 0b100;

#[derive(Component, Clone, Copy, Hash)]
struct Position(u8);

#[derive(Component, Clone, Copy, Hash)]
#[require(Rollback)]
struct Ship {
    seat: u8,
    hit_count: u32,
}

#[derive(Component, Clone, Copy, Hash)]
#[require(Rollback)]
struct Bullet {
    expiry_time: Duration,
}

/// Local data, which is not rolled back.
#[derive(Resource)]
struct Client {
    config: SessionConfig,
    tokens: std::vec::IntoIter<String>,
    max_rollback_depth_frames: u32,
}

fn main() -> Result<AppExit, Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1).collect::<Vec<_>>().into_iter();
    let window = arguments.next().ok_or("usage: headless PREDICTION_WINDOW_FRAMES TOKEN...")?;
    let config = SessionConfig { prediction_window_frames: window.parse()?, ..default() };
    Ok(App::new()
        .add_plugins((MinimalPlugins.set(ScheduleRunnerPlugin::run_loop(Duration::from_secs(1) / 60)), FramelogPlugin))
        .rollback_component_with_copy::<Position>()
        .rollback_component_with_copy::<Ship>()
        .rollback_component_with_copy::<Bullet>()
        .checksum_component_with_hash::<Position>()
        .checksum_component_with_hash::<Ship>()
        .checksum_component_with_hash::<Bullet>()
        .insert_resource(Client { config, tokens: arguments, max_rollback_depth_frames: 0 })
        .add_systems(MatchSetup, spawn_ships)
        .add_systems(ReadInputs, read_inputs)
        .add_systems(GgrsSchedule, (move_ships, move_bullets).chain())
        .add_systems(Update, join_next_match.run_if(not(resource_exists::<FramelogSession>)))
        .add_systems(Update, (print_events, finish_match).chain().run_if(resource_exists::<FramelogSession>))
        .run())
}

fn join_next_match(mut commands: Commands, mut client: ResMut<Client>, mut exit: MessageWriter<AppExit>) {
    match client.tokens.next().map(|token| FramelogSession::connect(&token, client.config)) {
        Some(Ok(mut session)) => {
            if client.config.prediction_window_frames == 0 {
                // A lockstep game never loads a state, and saves only for checksums.
                session.set_save_interval(7).expect("no state is saved yet");
            }
            commands.insert_resource(session);
        }
        Some(Err(error)) => {
            eprintln!("{error}");
            exit.write(AppExit::error());
        }
        None => {
            exit.write(AppExit::Success);
        }
    }
}

fn spawn_ships(
    mut commands: Commands,
    session: Res<FramelogSession>,
    (frame, confirmed): (Res<RollbackFrameCount>, Res<ConfirmedFrameCount>),
) {
    println!("setup: frame {}, {} confirmed", frame.0, confirmed.0);
    println!("metadata: {:?}", session.get_metadata());
    for seat in 0..session.get_settings().seat_count as u8 {
        commands.spawn((Ship { seat, hit_count: 0 }, Position(seat.wrapping_mul(64))));
    }
}

/// A real game reads its controllers here. This input changes on every frame, so roommates mispredict it.
fn read_inputs(mut session: ResMut<FramelogSession>) -> Result {
    let mut input = vec![0; session.get_settings().input_bytes];
    for seat in session.get_local_seats().iter() {
        input[0] = (session.get_report().frame % (5 + seat as u32)) as u8;
        session.add_local_input(seat, &input)?;
    }
    Ok(())
}

fn move_ships(
    mut commands: Commands,
    inputs: Res<RollbackInputs>,
    time: Res<Time>,
    mut ships: Query<(&Ship, &mut Position)>,
) {
    // The order of spawns is part of the state, and a query's order differs between players.
    for (ship, mut position) in ships.iter_mut().sort_by_key::<&Ship, _>(|ship| ship.seat) {
        let SeatInput::Input(&[buttons, ..]) = inputs.get_input(ship.seat.into()) else { continue };
        position.0 = position.0.wrapping_add(buttons & SPEED_MASK);
        if buttons & FIRE_BIT != 0 {
            commands.spawn((Bullet { expiry_time: time.elapsed() + Duration::from_millis(500) }, *position));
        }
    }
}

fn move_bullets(
    mut commands: Commands,
    time: Res<Time>,
    mut bullets: Query<(Entity, &Bullet, &mut Position)>,
    mut ships: Query<(&mut Ship, &Position), Without<Bullet>>,
) {
    for (entity, bullet, mut position) in &mut bullets {
        position.0 = position.0.wrapping_add(5);
        for (mut ship, ship_position) in &mut ships {
            ship.hit_count += u32::from(ship_position.0 == position.0);
        }
        if time.elapsed() >= bullet.expiry_time {
            commands.entity(entity).despawn();
        }
    }
}

fn print_events(mut events: MessageReader<SessionEvent>, mut exit: MessageWriter<AppExit>) {
    for SessionEvent(event) in events.read() {
        println!("{event:?}");
        if matches!(event, Event::Failed(_) | Event::Desync { .. }) {
            exit.write(AppExit::error());
        }
    }
}

fn finish_match(
    mut commands: Commands,
    mut client: ResMut<Client>,
    session: Res<FramelogSession>,
    (frame, confirmed, checksum): (Res<RollbackFrameCount>, Res<ConfirmedFrameCount>, Res<Checksum>),
    ships: Query<&Ship>,
) {
    client.max_rollback_depth_frames = client.max_rollback_depth_frames.max(session.get_report().rollback_depth_frames);
    if session.is_closed() {
        let hit_count: u32 = ships.iter().map(|ship| ship.hit_count).sum();
        println!("deepest rollback: {} frames", std::mem::take(&mut client.max_rollback_depth_frames));
        println!("confirmed: {} frames", confirmed.0);
        println!("final state: frame {}, {hit_count} hits, checksum {:x}", frame.0, checksum.0);
        commands.remove_resource::<FramelogSession>();
    }
}
