//! Compares a world under rollback with one that simulates only the confirmed inputs.

use std::collections::{BTreeMap, VecDeque};

use bevy::ecs::entity::MapEntities;
use bevy_ggrs::{AdvanceWorld, Checksum, RollbackFrameRate};
use fastrand::Rng;

use super::*;
use crate::FramelogPlugin;
use crate::bevy_ggrs::prelude::*;

const FRAME_COUNT: u32 = 120;
const WINDOW_FRAMES: u32 = 8;

/// Identifies an entity in both worlds.
#[derive(Component, Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
#[require(Rollback)]
struct Serial(u32);

#[derive(Component, Clone, Copy, MapEntities)]
struct Target(#[entities] Entity);

#[derive(Component, Clone, Copy, Default)]
struct Armor;

#[derive(Component, Clone, Copy)]
#[require(Armor)]
struct Tank;

/// An observer spawns a child for each entity that gets this component.
#[derive(Component, Clone, Copy)]
struct Carrier;

#[derive(Resource, Clone, Default, MapEntities)]
struct Registry {
    next_serial: u32,
    #[entities]
    selection: Vec<Entity>,
}

/// A parent without [`Rollback`].
#[derive(Resource)]
struct Level(Entity);

/// Seeds the operations of one frame.
#[derive(Resource)]
struct FrameSeed(u64);

#[derive(Debug, PartialEq)]
struct EntityState {
    target: Option<Serial>,
    parent: Option<Option<Serial>>,
    children: Vec<Option<Serial>>,
    /// `Armor`, `Tank`, `Carrier` and `Disabled`.
    markers: [bool; 4],
}

#[derive(Debug, PartialEq)]
struct WorldState {
    entity_count: usize,
    entities: BTreeMap<Serial, EntityState>,
    level_children: Vec<Option<Serial>>,
    selection: Vec<Option<Serial>>,
    checksum: u128,
}

fn create_app() -> App {
    let mut app = App::new();
    let level = app.world_mut().spawn_empty().id();
    app.add_plugins((MinimalPlugins, FramelogPlugin))
        .rollback_component_with_copy::<Serial>()
        .rollback_component_with_copy::<Target>()
        .rollback_component_with_copy::<Armor>()
        .rollback_component_with_copy::<Tank>()
        .rollback_component_with_copy::<Carrier>()
        .rollback_resource_with_clone::<Registry>()
        .update_component_with_map_entities::<Target>()
        .update_resource_with_map_entities::<Registry>()
        .checksum_component_with_hash::<Serial>()
        .init_resource::<Registry>()
        .init_resource::<RollbackFrameRate>()
        .insert_resource(Level(level))
        .add_observer(|event: On<Add, Carrier>, mut commands: Commands| {
            let parent = event.entity;
            commands.queue(move |world: &mut World| _ = spawn_entity(world).insert(ChildOf(parent)));
        })
        .add_systems(GgrsSchedule, apply_random_operations);
    app
}

fn spawn_entity(world: &mut World) -> EntityWorldMut<'_> {
    let mut registry = world.resource_mut::<Registry>();
    registry.next_serial += 1;
    let serial = Serial(registry.next_serial);
    world.spawn(serial)
}

fn list_entities(world: &mut World) -> Vec<(Serial, Entity)> {
    let mut query = world.query_filtered::<(&Serial, Entity), Allow<Disabled>>();
    let mut entities = Vec::from_iter(query.iter(world).map(|(serial, entity)| (*serial, entity)));
    entities.sort();
    entities
}

fn apply_random_operations(world: &mut World) {
    let mut rng = Rng::with_seed(world.resource::<FrameSeed>().0);
    for _ in 0..rng.u32(..5) {
        let entities = list_entities(world);
        if entities.len() < 8 {
            spawn_entity(world);
            continue;
        }
        let [first, second] = [(); 2].map(|()| entities[rng.usize(..entities.len())].1);
        let get_parent = |entity: &Entity| world.get::<ChildOf>(*entity).map(ChildOf::parent);
        let would_form_cycle = std::iter::successors(Some(second), get_parent).any(|entity| entity == first);
        let level = world.resource::<Level>().0;
        match rng.u32(..17) {
            0 | 1 => _ = spawn_entity(world).insert(Target(first)),
            2 => _ = spawn_entity(world).add_child(first),
            3 => _ = spawn_entity(world).insert(ChildOf(first)),
            4 | 5 => _ = world.despawn(first),
            6 => world.commands().entity(first).despawn_rollback(),
            7 => _ = world.entity_mut(first).insert(Target(second)),
            8 | 9 if !would_form_cycle => _ = world.entity_mut(first).insert(ChildOf(second)),
            10 => _ = world.entity_mut(first).insert(ChildOf(level)),
            11 => _ = world.entity_mut(first).remove::<(ChildOf, Target)>(),
            12 => _ = world.entity_mut(first).insert(Tank).remove::<Armor>(),
            13 => _ = world.entity_mut(first).insert(Carrier),
            14 if world.entity(first).contains::<Disabled>() => _ = world.entity_mut(first).remove::<Disabled>(),
            14 => _ = world.entity_mut(first).insert(Disabled),
            15 => world.resource_mut::<Registry>().selection = vec![first, second],
            _ => {
                if let Some(mut children) = world.get_mut::<Children>(first) {
                    let child_count = children.len();
                    children.swap(0, rng.usize(..child_count));
                }
            }
        }
        world.flush();
    }
}

fn save_world(world: &mut World, frame: u32) {
    world.insert_resource(RollbackFrameCount(frame as i32));
    world.run_schedule(SaveWorld);
}

fn advance_world(world: &mut World, frame: u32, seed: u64) {
    world.insert_resource(RollbackFrameCount(frame as i32 + 1));
    world.insert_resource(FrameSeed(seed));
    world.run_schedule(AdvanceWorld);
}

/// The checksum is that of the latest save.
fn get_world_state(world: &mut World) -> WorldState {
    let entities = list_entities(world);
    let find_serial = |entity: Entity| entities.iter().find(|(_, other)| *other == entity).map(|(serial, _)| *serial);
    let list_children =
        |entity| world.get::<Children>(entity).map_or(Vec::new(), |list| list.iter().map(find_serial).collect());
    let get_entity_state = |entity: EntityRef| EntityState {
        target: entity.get::<Target>().and_then(|target| find_serial(target.0)),
        parent: entity.get::<ChildOf>().map(|child_of| find_serial(child_of.parent())),
        children: list_children(entity.id()),
        markers: [
            entity.contains::<Armor>(),
            entity.contains::<Tank>(),
            entity.contains::<Carrier>(),
            entity.contains::<Disabled>(),
        ],
    };
    WorldState {
        entity_count: entities.len(),
        entities: entities.iter().map(|&(serial, entity)| (serial, get_entity_state(world.entity(entity)))).collect(),
        level_children: list_children(world.resource::<Level>().0),
        selection: world.resource::<Registry>().selection.iter().copied().map(find_serial).collect(),
        checksum: world.resource::<Checksum>().0,
    }
}

/// Returns the state at each frame of a world that confirms each frame at once and never loads.
fn simulate_confirmed_frames(frame_seeds: &[u64]) -> Vec<WorldState> {
    let mut app = create_app();
    let world = app.world_mut();
    let mut states = Vec::new();
    for (frame, &seed) in (0..).zip(frame_seeds) {
        save_world(world, frame);
        states.push(get_world_state(world));
        world.insert_resource(ConfirmedFrameCount(frame as i32 + 1));
        advance_world(world, frame, seed);
    }
    states
}

/// Loads and saves as a session does: a rollback starts at the newest saved confirmed state, which it does not save again.
fn check_random_rollbacks(seed: u64, save_interval_frames: u32) {
    let mut rng = Rng::with_seed(seed);
    let frame_seeds = Vec::from_iter((0..FRAME_COUNT + 2 * WINDOW_FRAMES).map(|_| rng.u64(..)));
    let mut expected_states = simulate_confirmed_frames(&frame_seeds);
    let mut app = create_app();
    let world = app.world_mut();
    let simulate_frame = |world: &mut World, frame: u32, frame_seed: u64| {
        advance_world(world, frame, frame_seed);
        if (frame + 1).is_multiple_of(save_interval_frames) {
            save_world(world, frame + 1);
        }
    };
    save_world(world, 0);
    let mut confirmed_frame_count = 0;
    while confirmed_frame_count < FRAME_COUNT {
        let first_wrong_frame = confirmed_frame_count + rng.u32(..WINDOW_FRAMES / 2);
        for frame in confirmed_frame_count..=first_wrong_frame + rng.u32(..WINDOW_FRAMES / 2) {
            let frame_seed = if frame < first_wrong_frame { frame_seeds[frame as usize] } else { rng.u64(..) };
            simulate_frame(world, frame, frame_seed);
        }
        let loaded_frame = first_wrong_frame / save_interval_frames * save_interval_frames;
        world.insert_resource(ConfirmedFrameCount(loaded_frame as i32));
        load_world(world, loaded_frame);
        confirmed_frame_count = first_wrong_frame + 1;
        for frame in loaded_frame..=confirmed_frame_count {
            let (state, expected) = (get_world_state(world), &mut expected_states[frame as usize]);
            let is_saved = frame > loaded_frame && frame.is_multiple_of(save_interval_frames);
            let state = WorldState { checksum: if is_saved { state.checksum } else { expected.checksum }, ..state };
            assert_eq!(&state, expected, "seed={seed}, save_interval_frames={save_interval_frames}, frame={frame}");
            if frame < confirmed_frame_count {
                simulate_frame(world, frame, frame_seeds[frame as usize]);
            }
        }
    }
}

#[test]
fn world_under_rollback_equals_one_without() {
    for save_interval_frames in [1, 2, 5, 10, 60] {
        (0..12).for_each(|seed| check_random_rollbacks(seed, save_interval_frames));
    }
}

#[test]
fn adopted_child_keeps_its_entity_and_local_child() {
    let mut app = create_app();
    let world = app.world_mut();
    let flag = spawn_entity(world).id();
    let flag_sprite = world.spawn(ChildOf(flag)).id();
    save_world(world, 0);
    let ship = spawn_entity(world).add_child(flag).id();
    let ship_sprite = world.spawn(ChildOf(ship)).id();
    load_world(world, 0);
    let are_alive = [flag, flag_sprite, ship, ship_sprite].map(|entity| world.get_entity(entity).is_ok());
    assert_eq!(are_alive, [true, true, false, false]);
}

#[test]
fn local_resource_follows_an_entity_through_repeated_respawns() {
    #[derive(Resource, MapEntities)]
    struct CameraTarget(#[entities] Entity);

    let mut app = create_app();
    let world = app.update_resource_with_map_entities::<CameraTarget>().world_mut();
    let entity = spawn_entity(world).id();
    world.insert_resource(CameraTarget(entity));
    save_world(world, 0);
    for _ in 0..3 {
        world.despawn(world.resource::<CameraTarget>().0);
        load_world(world, 0);
        assert_eq!(world.get::<Serial>(world.resource::<CameraTarget>().0), Some(&Serial(1)));
    }
}

#[derive(Clone, Debug, PartialEq, Reflect)]
enum Order {
    Path { steps: Vec<u32> },
    Targets(Vec<u32>),
}

/// Has a list in each kind of reflected container.
#[derive(Component, Resource, Clone, Debug, PartialEq, Reflect)]
struct Lists {
    nested: Vec<Vec<u32>>,
    queue: VecDeque<u32>,
    array: [Vec<u32>; 2],
    map: BTreeMap<u32, Vec<u32>>,
    tuple: (u32, Option<Vec<u32>>),
    orders: Vec<Order>,
}

#[derive(Component, Clone, Debug, Default, PartialEq, Reflect)]
#[component(immutable)]
struct ImmutableLists(Lists);

fn generate_lists(rng: &mut Rng) -> Lists {
    let [length, key] = [rng.usize(..4), rng.usize(..2)];
    let mut generate_list = || Vec::from_iter((0..rng.u32(..4)).map(|_| rng.u32(..)));
    let create_order = |steps: Vec<u32>| if key == 0 { Order::Path { steps } } else { Order::Targets(steps) };
    Lists {
        nested: (0..length).map(|_| generate_list()).collect(),
        queue: generate_list().into(),
        array: [generate_list(), generate_list()],
        map: [(key as u32, generate_list())].into(),
        tuple: (0, Some(generate_list()).filter(|_| length > 0)),
        orders: (0..length).map(|_| create_order(generate_list())).collect(),
    }
}

/// A respawned entity's component starts from this value.
impl Default for Lists {
    fn default() -> Self {
        generate_lists(&mut Rng::with_seed(1))
    }
}

#[test]
fn load_restores_the_length_of_every_reflected_list() {
    let mut app = create_app();
    app.rollback_resource_with_reflect::<Lists>()
        .rollback_component_with_reflect::<Lists>()
        .rollback_immutable_component_with_reflect::<ImmutableLists>();
    let (world, mut rng) = (app.world_mut(), Rng::with_seed(0));
    world.spawn(Serial(0));
    let set_lists = |world: &mut World, lists: &Lists| {
        world.insert_resource(lists.clone());
        let entity = list_entities(world)[0].1;
        world.entity_mut(entity).insert((lists.clone(), ImmutableLists(lists.clone()))).id()
    };
    for frame in 0..50 {
        let expected = generate_lists(&mut rng);
        set_lists(world, &expected);
        save_world(world, frame);
        let entity = set_lists(world, &generate_lists(&mut rng));
        if rng.bool() {
            world.despawn(entity);
        }
        load_world(world, frame);
        let entity = list_entities(world)[0].1;
        let entity = world.entity(entity);
        let loaded = [world.resource(), entity.get().unwrap(), &entity.get::<ImmutableLists>().unwrap().0];
        assert_eq!(loaded, [&expected; 3], "frame {frame}");
    }
}

#[test]
#[should_panic(expected = "a load keeps the mispredicted elements")]
fn known_issue_list_that_is_registered_through_a_direct_dependency_keeps_mispredicted_elements() {
    #[derive(Resource, Reflect, Default)]
    struct Scores(Vec<u32>);

    let mut app = create_app();
    ::bevy_ggrs::RollbackApp::rollback_resource_with_reflect::<Scores>(&mut app);
    let world = app.init_resource::<Scores>().world_mut();
    save_world(world, 0);
    world.resource_mut::<Scores>().0.push(1);
    load_world(world, 0);
    assert!(world.resource::<Scores>().0.is_empty(), "a load keeps the mispredicted elements");
}
