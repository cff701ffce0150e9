//! The order of prefetches and work over a batch, in which the cache misses of later items overlap with the work on earlier ones.
//!
//! Prefetching a whole batch first would only wait, because a core tracks about a dozen misses at a time.

/// Iterates over the rounds of a batch of `item_count` items. Each round has up to three indices, `distance` apart: the item
/// whose room to prefetch, the item for which to prefetch what its room points to, and the item to work on.
#[inline(always)]
pub(crate) fn iter_rounds(item_count: usize, distance: usize) -> impl Iterator<Item = [Option<usize>; 3]> {
    let distance = distance.min(item_count);
    (0..item_count + 2 * distance).map(move |round| {
        let get_index = |lag: usize| Some(round.wrapping_sub(lag)).filter(|index| *index < item_count);
        [get_index(0), get_index(distance), get_index(2 * distance)]
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_step_takes_every_item_once_and_in_order() {
        for (item_count, distance) in [(0, 2), (1, 2), (3, 4), (9, 2), (5, 0)] {
            for step in 0..3 {
                assert!(iter_rounds(item_count, distance).filter_map(|round| round[step]).eq(0..item_count));
            }
        }
    }
}
