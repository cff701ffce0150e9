//! Replaces the trait `RollbackApp` of `bevy_ggrs`, so that its `_with_reflect` methods use this crate's [`ReflectStrategy`].

use std::borrow::BorrowMut;
use std::hash::Hash;

use bevy::ecs::component::{Immutable, Mutable};
use bevy::ecs::entity::MapEntities;
use bevy::prelude::*;
use bevy_ggrs::{ComponentSnapshotPlugin, ImmutableComponentSnapshotPlugin, ResourceSnapshotPlugin};

use crate::reflect_strategy::ReflectStrategy;

macro_rules! delegate_methods {
    ($($name:ident [$($bounds:tt)+] ($($parameter:ident: $type:ty)?);)+) => {$(
        #[doc = concat!("See [`bevy_ggrs::RollbackApp::", stringify!($name), "`].")]
        fn $name<Type: $($bounds)+>(&mut self $(, $parameter: $type)?) -> &mut Self {
            bevy_ggrs::RollbackApp::$name::<Type>(get_app(self) $(, $parameter)?);
            self
        }
    )+};
}

/// Registers the state that a rollback restores, and that the checksums cover.
pub trait RollbackApp: BorrowMut<App> {
    delegate_methods! {
        rollback_component_with_copy[Component<Mutability = Mutable> + Copy]();
        rollback_immutable_component_with_copy[Component<Mutability = Immutable> + Copy]();
        rollback_resource_with_copy[Resource + Copy]();
        rollback_component_with_clone[Component<Mutability = Mutable> + Clone]();
        rollback_immutable_component_with_clone[Component<Mutability = Immutable> + Clone]();
        rollback_resource_with_clone[Resource + Clone]();
        update_component_with_map_entities[Component<Mutability = Mutable> + MapEntities]();
        update_resource_with_map_entities[Resource + MapEntities]();
        checksum_component_with_hash[Component + Hash]();
        checksum_resource_with_hash[Resource + Hash]();
        checksum_component[Component](hasher: fn(&Type) -> u64);
        checksum_resource[Resource](hasher: fn(&Type) -> u64);
        require_rollback[Component]();
    }

    /// Registers a component that is saved and restored by reflection.
    fn rollback_component_with_reflect<Type: Component<Mutability = Mutable> + Reflect + FromWorld>(
        &mut self,
    ) -> &mut Self {
        get_app(self).add_plugins(ComponentSnapshotPlugin::<ReflectStrategy<Type>>::default());
        self
    }

    /// Registers an immutable component that is saved and restored by reflection.
    fn rollback_immutable_component_with_reflect<Type: Component<Mutability = Immutable> + Reflect + FromWorld>(
        &mut self,
    ) -> &mut Self {
        get_app(self).add_plugins(ImmutableComponentSnapshotPlugin::<ReflectStrategy<Type>>::default());
        self
    }

    /// Registers a resource that is saved and restored by reflection.
    fn rollback_resource_with_reflect<Type: Resource + Reflect + FromWorld>(&mut self) -> &mut Self {
        get_app(self).add_plugins(ResourceSnapshotPlugin::<ReflectStrategy<Type>>::default());
        self
    }
}

impl RollbackApp for App {}

fn get_app(app: &mut (impl BorrowMut<App> + ?Sized)) -> &mut App {
    app.borrow_mut()
}
