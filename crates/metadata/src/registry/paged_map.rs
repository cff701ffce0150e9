//! An ordered map whose clone shares its content, so that a snapshot of millions of rows does not visit them.

use std::collections::BTreeMap;
use std::sync::Arc;

const MAX_PAGE_LENGTH: usize = 256;

#[derive(Clone, Debug)]
pub(super) struct PagedMap<K, V> {
    /// No page is empty. Each is sorted, and stored under a key that is at most its first and above the previous page's last.
    pages: BTreeMap<K, Arc<Vec<(K, V)>>>,
    length: usize,
}

impl<K, V> Default for PagedMap<K, V> {
    fn default() -> Self {
        Self { pages: BTreeMap::new(), length: 0 }
    }
}

fn search_page<K: Ord, V>(page: &[(K, V)], key: &K) -> Result<usize, usize> {
    page.binary_search_by(|(other, _)| other.cmp(key))
}

impl<K: Ord + Copy, V: Clone> PagedMap<K, V> {
    pub fn len(&self) -> usize {
        self.length
    }

    pub fn get(&self, key: K) -> Option<&V> {
        let (_, page) = self.pages.range(..=key).next_back()?;
        Some(&page[search_page(page, &key).ok()?].1)
    }

    pub fn contains_key(&self, key: K) -> bool {
        self.get(key).is_some()
    }

    pub fn insert(&mut self, key: K, value: V) {
        if self.pages.first_key_value().is_none_or(|(first_key, _)| key < *first_key) {
            let first_page = self.pages.pop_first().map(|(_, page)| page);
            self.pages.insert(key, first_page.unwrap_or_default());
        }
        let last_page_key = self.pages.last_key_value().map(|(page_key, _)| *page_key);
        let (page_key, page) = self.pages.range_mut(..=key).next_back().expect("a page starts at or before the key");
        let page = Arc::make_mut(page);
        let index = match search_page(page, &key) {
            Ok(index) => return page[index].1 = value,
            Err(index) => index,
        };
        if page.len() == page.capacity() {
            // Doubling would leave a third of the memory unused.
            page.reserve_exact(MAX_PAGE_LENGTH / 16);
        }
        page.insert(index, (key, value));
        self.length += 1;
        if page.len() > MAX_PAGE_LENGTH {
            // Ascending keys leave full pages behind.
            let is_ascending = index == MAX_PAGE_LENGTH && Some(*page_key) == last_page_key;
            let upper_page = page.split_off(if is_ascending { index } else { MAX_PAGE_LENGTH / 2 });
            page.shrink_to_fit();
            self.pages.insert(upper_page[0].0, Arc::new(upper_page));
        }
    }

    pub fn remove(&mut self, key: K) -> Option<V> {
        let (&page_key, page) = self.pages.range_mut(..=key).next_back()?;
        let index = search_page(page, &key).ok()?;
        let page = Arc::make_mut(page);
        let (_, value) = page.remove(index);
        self.length -= 1;
        if page.is_empty() {
            self.pages.remove(&page_key);
        } else if page.capacity() > 2 * page.len() {
            page.shrink_to_fit();
        }
        Some(value)
    }

    pub fn get_first_key(&self) -> Option<K> {
        self.pages.values().next().map(|page| page[0].0)
    }

    /// Iterates in order over the rows whose key is at least `first_key`.
    pub fn iter_from(&self, first_key: K) -> impl Iterator<Item = &(K, V)> {
        let page_key = self.pages.range(..=first_key).next_back().map_or(first_key, |(page_key, _)| *page_key);
        self.pages
            .range(page_key..)
            .flat_map(move |(_, page)| &page[page.partition_point(|(key, _)| *key < first_key)..])
    }

    pub fn into_rows(self) -> impl Iterator<Item = (K, V)> {
        self.pages.into_values().flat_map(Arc::unwrap_or_clone)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn behaves_like_a_btree_map_and_leaves_its_clones_unchanged() {
        let mut random = SmallRng::seed_from_u64(1);
        let (mut map, mut expected, mut clones) = (PagedMap::default(), BTreeMap::new(), Vec::new());
        for step in 0..200_000u32 {
            let key = if step < 2000 { 2000 + step } else { random.random_range(0..5000) };
            if step < 2000 || random.random_bool(if step / 40_000 % 2 == 0 { 0.7 } else { 0.002 }) {
                map.insert(key, step);
                expected.insert(key, step);
            } else {
                assert_eq!(map.remove(key), expected.remove(&key));
            }
            let probe = random.random_range(0..5000);
            assert_eq!((map.get(probe), map.len()), (expected.get(&probe), expected.len()));
            assert_eq!(map.get_first_key(), expected.keys().next().copied());
            assert!(map.iter_from(probe).map(|(key, value)| (key, value)).take(3).eq(expected.range(probe..).take(3)));
            if step % 10_000 == 0 {
                clones.push((map.clone(), expected.clone()));
            }
        }
        for (map, expected) in clones {
            assert!(map.into_rows().eq(expected));
        }
    }
}
