//! Whether the path from this node to its players is congested, although its peers' links may be intact.
//! See journal/failover/congested-player-path.md.

/// The players of fewer rooms may have bad links of their own.
const MIN_DELAYED_ROOM_COUNT: usize = 3;

/// Counts the led rooms of one maintenance cycle.
#[derive(Debug, Default)]
pub(crate) struct PlayerPaths {
    room_count: usize,
    delayed_room_count: usize,
}

impl PlayerPaths {
    pub fn record_room(&mut self, has_delayed_players: bool) {
        self.room_count += 1;
        self.delayed_room_count += usize::from(has_delayed_players);
    }

    /// Returns whether the players of most rooms were delayed, and begins the next cycle.
    pub fn finish_cycle(&mut self) -> bool {
        let Self { room_count, delayed_room_count } = std::mem::take(self);
        delayed_room_count >= MIN_DELAYED_ROOM_COUNT && 2 * delayed_room_count > room_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_path_is_congested_only_if_most_rooms_and_at_least_three_are_delayed() {
        let mut paths = PlayerPaths::default();
        for (room_count, delayed_count, expected) in [(5, 3, true), (2, 2, false), (6, 3, false), (0, 0, false)] {
            (0..room_count).for_each(|index| paths.record_room(index < delayed_count));
            assert_eq!(paths.finish_cycle(), expected, "{delayed_count} of {room_count} rooms");
        }
    }
}
