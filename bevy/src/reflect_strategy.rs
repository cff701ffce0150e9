//! Saves and restores a value by reflection.

use std::marker::PhantomData;

use bevy::prelude::*;
use bevy::reflect::{ReflectMut, ReflectRef};
use bevy_ggrs::Strategy;

/// Replaces `ReflectStrategy` of `bevy_ggrs`, which keeps the elements of a list beyond its saved length.
pub struct ReflectStrategy<T: Reflect + FromWorld>(PhantomData<T>);

impl<T: Reflect + FromWorld> Strategy for ReflectStrategy<T> {
    type Target = T;
    type Stored = Box<dyn PartialReflect>;

    fn store(target: &T) -> Self::Stored {
        target.to_dynamic()
    }

    fn load(stored: &Self::Stored) -> T {
        let mut target = T::from_world(&mut World::new());
        Self::update(&mut target, stored);
        target
    }

    fn update(target: &mut T, stored: &Self::Stored) {
        target.apply(stored.as_ref());
        truncate_lists(target, stored.as_ref());
    }
}

/// Shortens each list in `target` to its length in `stored`, which has been applied to it.
fn truncate_lists(target: &mut dyn PartialReflect, stored: &dyn PartialReflect) {
    let truncate_member = |target: Option<&mut dyn PartialReflect>, stored: &dyn PartialReflect| {
        target.into_iter().for_each(|target| truncate_lists(target, stored));
    };
    match (target.reflect_mut(), stored.reflect_ref()) {
        (ReflectMut::List(target), ReflectRef::List(stored)) => {
            (stored.len()..target.len()).for_each(|_| drop(target.pop()));
            stored.iter().enumerate().for_each(|(index, member)| truncate_member(target.get_mut(index), member));
        }
        (ReflectMut::Array(target), ReflectRef::Array(stored)) => {
            stored.iter().enumerate().for_each(|(index, member)| truncate_member(target.get_mut(index), member));
        }
        (ReflectMut::Map(target), ReflectRef::Map(stored)) => {
            stored.iter().for_each(|(key, member)| truncate_member(target.get_mut(key), member));
        }
        (ReflectMut::Struct(target), ReflectRef::Struct(stored)) => {
            stored
                .iter_fields()
                .enumerate()
                .for_each(|(index, member)| truncate_member(target.field_at_mut(index), member));
        }
        (ReflectMut::TupleStruct(target), ReflectRef::TupleStruct(stored)) => {
            stored
                .iter_fields()
                .enumerate()
                .for_each(|(index, member)| truncate_member(target.field_mut(index), member));
        }
        (ReflectMut::Tuple(target), ReflectRef::Tuple(stored)) => {
            stored
                .iter_fields()
                .enumerate()
                .for_each(|(index, member)| truncate_member(target.field_mut(index), member));
        }
        (ReflectMut::Enum(target), ReflectRef::Enum(stored)) => {
            stored
                .iter_fields()
                .enumerate()
                .for_each(|(index, field)| truncate_member(target.field_at_mut(index), field.value()));
        }
        // `apply` replaces a set's elements and an opaque value whole.
        _ => {}
    }
}
