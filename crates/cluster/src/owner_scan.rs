//! An incremental pass over published records after the membership has changed.

use std::collections::BTreeMap;
use std::ops::Bound;

/// Visits every key once, starting where the previous pass stopped, so that frequent changes starve no part of the map.
pub(crate) struct OwnerScan<K> {
    last_key: Option<K>,
    /// The value of `last_key` when the pass began.
    end_key: Option<K>,
    has_wrapped: bool,
    is_active: bool,
}

impl<K> Default for OwnerScan<K> {
    fn default() -> Self {
        Self { last_key: None, end_key: None, has_wrapped: false, is_active: false }
    }
}

impl<K: Ord + Copy> OwnerScan<K> {
    pub fn restart(&mut self) {
        (self.end_key, self.has_wrapped, self.is_active) = (self.last_key, false, true);
    }

    pub fn is_active(&self) -> bool {
        self.is_active
    }

    pub fn poll_key<V>(&mut self, records: &BTreeMap<K, V>) -> Option<K> {
        while self.is_active {
            let start = self.last_key.map_or(Bound::Unbounded, Bound::Excluded);
            match records.range((start, Bound::Unbounded)).next() {
                Some((&key, _)) if !self.has_wrapped || Some(key) <= self.end_key => {
                    self.last_key = Some(key);
                    return Some(key);
                }
                None if !self.has_wrapped => (self.last_key, self.has_wrapped) = (None, true),
                _ => self.is_active = false,
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restarted_pass_visits_every_key_once_from_its_current_position() {
        let mut records = BTreeMap::from([10, 20, 30].map(|key| (key, ())));
        let mut scan = OwnerScan::default();
        scan.restart();
        assert_eq!([(); 2].map(|()| scan.poll_key(&records)), [Some(10), Some(20)]);
        scan.restart();
        records.extend([5, 25, 40].map(|key| (key, ())));
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| scan.poll_key(&records))), [25, 30, 40, 5, 10, 20]);
        assert!(!scan.is_active());
    }
}
