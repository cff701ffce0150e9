//! Saves and restores which [`Rollback`] entities exist, their hierarchy, and which of them are [`Disabled`].
//!
//! It replaces `EntitySnapshotPlugin` and `ChildOfSnapshotPlugin` of `bevy_ggrs`, which restore wrong references and
//! parents after a respawn.

#[cfg(test)]
mod tests;

use bevy::ecs::archetype::ArchetypeId;
use bevy::ecs::entity::EntityHashMap;
use bevy::ecs::entity_disabling::Disabled;
use bevy::ecs::query::Allow;
use bevy::platform::collections::HashMap;
use bevy::prelude::*;
use bevy_ggrs::{
    CloneStrategy, ConfirmedFrameCount, GgrsSnapshots, LoadWorld, LoadWorldSystems, ResourceSnapshotPlugin, Rollback,
    RollbackDespawnPlugin, RollbackDespawned, RollbackEntityMap, RollbackFrameCount, RollbackId, RollbackOrdered,
    SaveWorld, SaveWorldSystems, SnapshotSetPlugin,
};

/// Bounds a load in a game whose hooks change the world in every pass.
const MAX_LOAD_PASS_COUNT: usize = 4;

struct SavedEntity {
    id: RollbackId,
    entity: Entity,
    parent: Option<Entity>,
    is_disabled: bool,
}

/// Each [`Entity`] in it has its value at the time of the save. A respawned entity has another value.
struct EntitySnapshot {
    entities: Vec<SavedEntity>,
    /// The [`Children`] of each parent of `entities`, including those without [`Rollback`].
    children: EntityHashMap<Vec<Entity>>,
}

type EntitySnapshots = GgrsSnapshots<EntitySnapshot>;

pub(crate) fn add_snapshot_systems(app: &mut App) {
    app.add_plugins((
        SnapshotSetPlugin,
        ResourceSnapshotPlugin::<CloneStrategy<RollbackOrdered>>::default(),
        RollbackDespawnPlugin,
    ))
    .init_resource::<RollbackOrdered>()
    .init_resource::<RollbackFrameCount>()
    .init_resource::<ConfirmedFrameCount>()
    .init_resource::<RollbackEntityMap>()
    .init_resource::<EntitySnapshots>()
    .add_observer(detach_despawned_entity)
    // The queries that save and load components skip disabled entities.
    .add_systems(
        SaveWorld,
        (
            (EntitySnapshots::discard_old_snapshots, save_entities, enable_entities)
                .chain()
                .after(SaveWorldSystems::Checksum)
                .before(SaveWorldSystems::Snapshot),
            disable_entities.after(SaveWorldSystems::Snapshot),
        ),
    )
    .add_systems(
        LoadWorld,
        (
            (enable_entities, load_entities).chain().in_set(LoadWorldSystems::Entity),
            load_hierarchy.after(LoadWorldSystems::DataFlush).before(LoadWorldSystems::Mapping),
            disable_loaded_entities.after(LoadWorldSystems::Mapping),
        ),
    );
}

/// Restores the state at `frame`. Each insertion and removal of a pass runs hooks and observers and adds required
/// components, so the passes continue until one leaves each entity in its archetype.
pub(crate) fn load_world(world: &mut World, frame: u32) {
    world.insert_resource(RollbackFrameCount(frame as i32));
    let mut query = world.query_filtered::<EntityRef, (With<RollbackId>, Allow<Disabled>)>();
    let mut get_archetypes = |world: &World| -> EntityHashMap<ArchetypeId> {
        query.iter(world).map(|entity| (entity.id(), entity.archetype().id())).collect()
    };
    let mut archetypes = get_archetypes(world);
    for _ in 0..MAX_LOAD_PASS_COUNT {
        world.run_schedule(LoadWorld);
        if std::mem::replace(&mut archetypes, get_archetypes(world)) == archetypes {
            break;
        }
    }
}

/// `despawn_rollback` keeps an entity until its frame is confirmed, which is at another time for each player. So the
/// entity must leave its parent's [`Children`] at once, and stay visible to the queries that resurrect or despawn it.
fn detach_despawned_entity(event: On<Add, RollbackDespawned>, mut commands: Commands) {
    commands.entity(event.entity).queue_silenced(|mut entity: EntityWorldMut| {
        if entity.contains::<Rollback>() {
            entity.remove::<(ChildOf, Disabled)>();
        }
    });
}

fn save_entities(world: &mut World, query: &mut QueryState<(&RollbackId, Entity, Option<&ChildOf>, Has<Disabled>)>) {
    let entities = Vec::from_iter(query.iter(world).map(|(&id, entity, child_of, is_disabled)| SavedEntity {
        id,
        entity,
        parent: child_of.map(ChildOf::parent),
        is_disabled,
    }));
    let mut children = EntityHashMap::new();
    for parent in entities.iter().filter_map(|saved| saved.parent) {
        children
            .entry(parent)
            .or_insert_with(|| world.get::<Children>(parent).map_or(Vec::new(), |list| list.to_vec()));
    }
    let RollbackFrameCount(frame) = *world.resource();
    world.resource_mut::<EntitySnapshots>().push(frame, EntitySnapshot { entities, children });
}

fn enable_entities(mut commands: Commands, entities: Query<Entity, (With<RollbackId>, With<Disabled>)>) {
    for entity in &entities {
        commands.entity(entity).try_remove::<Disabled>();
    }
}

fn disable_entities(mut commands: Commands, snapshots: Res<EntitySnapshots>) {
    for saved in snapshots.get().entities.iter().filter(|saved| saved.is_disabled) {
        commands.entity(saved.entity).try_insert(Disabled);
    }
}

fn disable_loaded_entities(mut commands: Commands, snapshots: Res<EntitySnapshots>, map: Res<RollbackEntityMap>) {
    for saved in snapshots.get().entities.iter().filter(|saved| saved.is_disabled) {
        commands.entity(get_mapped_entity(&map, saved.entity)).try_insert(Disabled);
    }
}

fn get_mapped_entity(map: &RollbackEntityMap, entity: Entity) -> Entity {
    map.get(entity).unwrap_or(entity)
}

/// Despawns the entities that the loaded state lacks, respawns the missing ones, and sets [`RollbackEntityMap`].
fn load_entities(world: &mut World, query: &mut QueryState<(&RollbackId, Entity)>) {
    let RollbackFrameCount(frame) = *world.resource();
    world.resource_scope(|world, mut snapshots: Mut<EntitySnapshots>| {
        let saved_entities = &snapshots.rollback(frame).get().entities;
        let mut unsaved_entities = HashMap::<_, _>::from_iter(query.iter(world).map(|(&id, entity)| (id, entity)));
        let live_entities = Vec::from_iter(saved_entities.iter().map(|saved| unsaved_entities.remove(&saved.id)));
        // An earlier load of this state may have respawned an entity under another value.
        let previous_map = std::mem::take(&mut *world.resource_mut::<RollbackEntityMap>());

        // A despawn includes the children, so each saved entity first leaves a parent that the state does not give it.
        for (saved, &live_entity) in saved_entities.iter().zip(&live_entities) {
            let parent = saved.parent.map(|parent| get_mapped_entity(&previous_map, parent));
            if let Some(mut entity) = live_entity.and_then(|entity| world.get_entity_mut(entity).ok())
                && entity.get::<ChildOf>().map(ChildOf::parent) != parent
            {
                entity.remove::<ChildOf>();
            }
        }
        for entity in unsaved_entities.into_values() {
            // A child may already have been despawned with its parent.
            let _ = world.try_despawn(entity);
        }

        let mut map = EntityHashMap::new();
        for (saved, live_entity) in saved_entities.iter().zip(live_entities) {
            let live_entity = live_entity.filter(|entity| world.get_entity(*entity).is_ok());
            let entity = live_entity.unwrap_or_else(|| world.spawn((saved.id, Rollback)).id());
            // `bevy_ggrs` maps the components of each key that is alive, so `entity` must be a key too.
            map.extend([saved.entity, get_mapped_entity(&previous_map, saved.entity), entity].map(|key| (key, entity)));
        }
        world.insert_resource(RollbackEntityMap::from(map));
    });
}

/// Restores each saved entity's parent and the order of its siblings. Siblings that were not saved come last.
fn load_hierarchy(world: &mut World) {
    world.resource_scope(|world, snapshots: Mut<EntitySnapshots>| {
        let map_entity = |world: &World, entity| get_mapped_entity(world.resource(), entity);
        for saved in &snapshots.get().entities {
            let parent = saved.parent.map(|parent| map_entity(world, parent));
            let parent = parent.filter(|parent| world.get_entity(*parent).is_ok());
            if let Ok(mut entity) = world.get_entity_mut(map_entity(world, saved.entity))
                && entity.get::<ChildOf>().map(ChildOf::parent) != parent
            {
                match parent {
                    Some(parent) => entity.insert(ChildOf(parent)),
                    None => entity.remove::<ChildOf>(),
                };
            }
        }
        for (&parent, saved_children) in &snapshots.get().children {
            let expected = Vec::from_iter(saved_children.iter().map(|child| map_entity(world, *child)));
            if let Some(mut children) = world.get_mut::<Children>(map_entity(world, parent))
                && children[..] != expected
            {
                let indices = EntityHashMap::from_iter(expected.into_iter().zip(0..));
                children.sort_by_key(|child| indices.get(child).copied().unwrap_or(usize::MAX));
            }
        }
    });
}
