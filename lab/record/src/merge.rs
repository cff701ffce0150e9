//! Combining the results of shards.

use std::collections::{BTreeMap, BTreeSet};

pub(crate) trait Merge {
    fn merge_from(&mut self, other: Self);
}

/// Implements [`Merge`] field by field. It does not compile if a field is missing from the list.
macro_rules! merge_fields {
    ($type:ident { $($field:ident),* $(,)? }) => {
        impl $crate::merge::Merge for $type {
            fn merge_from(&mut self, other: Self) {
                let Self { $($field),* } = other;
                $($crate::merge::Merge::merge_from(&mut self.$field, $field);)*
            }
        }
    };
}
pub(crate) use merge_fields;

impl Merge for u64 {
    fn merge_from(&mut self, other: Self) {
        *self += other;
    }
}

/// Merges elements that have the same index.
impl<T: Merge + Default> Merge for Vec<T> {
    fn merge_from(&mut self, other: Self) {
        if self.len() < other.len() {
            self.resize_with(other.len(), T::default);
        }
        self.iter_mut().zip(other).for_each(|(element, other)| element.merge_from(other));
    }
}

impl<K: Ord, V: Merge + Default> Merge for BTreeMap<K, V> {
    fn merge_from(&mut self, other: Self) {
        other.into_iter().for_each(|(key, value)| self.entry(key).or_default().merge_from(value));
    }
}

impl<K: Ord> Merge for BTreeSet<K> {
    fn merge_from(&mut self, other: Self) {
        self.extend(other);
    }
}
