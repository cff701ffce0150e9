//! Which moment of the tick a new room's frames are due at.
//!
//! Rooms that are due together share peer datagrams, syncs and wake-ups, but delay each other's datagrams. So a node
//! uses only as many phases as its load needs, and gives each replica set its own. See
//! journal/performance/socket-path.md.

use framelog_protocol::Member;
use framelog_room::TICK_PHASE_COUNT;

/// The replicas, led or followed, for which a node uses one phase. About a third of them are led.
const REPLICAS_PER_PHASE: usize = 96;
/// A replica set that gets no new room for this long gives up its phases.
const SET_LIFETIME_US: u64 = 30_000_000;
/// When every phase of a set has counted this many rooms, the counts are halved, because old rooms have ended.
const MAX_ROOM_COUNT: u32 = 64;

#[derive(Debug)]
struct ReplicaSet {
    hash: u64,
    /// When the set last got a room.
    used_us: u64,
    /// How many rooms each of the set's phases got recently.
    room_counts: [u32; TICK_PHASE_COUNT as usize],
}

#[derive(Debug, Default)]
pub(crate) struct TickPhases {
    pub replica_count: usize,
    sets: Vec<ReplicaSet>,
}

impl TickPhases {
    pub fn choose_phase(&mut self, now_us: u64, members: &[Member]) -> u32 {
        let hash = members.iter().fold(0, |hash, member| hash ^ member.id.boot_id.0);
        self.sets.retain(|set| now_us < set.used_us + SET_LIFETIME_US);
        let set_index = self.sets.iter().position(|set| set.hash == hash).unwrap_or_else(|| {
            self.sets.push(ReplicaSet { hash, used_us: now_us, room_counts: Default::default() });
            self.sets.len() - 1
        });
        let set_count = self.sets.len();
        let used_phase_count =
            self.replica_count.div_ceil(REPLICAS_PER_PHASE).next_power_of_two().min(TICK_PHASE_COUNT as usize);
        let set = &mut self.sets[set_index];
        set.used_us = now_us;
        // The emptiest phase, so that phases added under a rising load fill up before the first ones grow further.
        let own_phases = 0..(used_phase_count / set_count).max(1);
        let own_index = own_phases.min_by_key(|&index| set.room_counts[index]).expect("a set has at least one phase");
        set.room_counts[own_index] += 1;
        if set.room_counts[own_index] > MAX_ROOM_COUNT {
            set.room_counts = set.room_counts.map(|room_count| room_count / 2);
        }
        let rank = (set_index + set_count * own_index) % used_phase_count;
        // Reversing the bits spreads any number of ranks evenly over the tick.
        (rank as u32).reverse_bits() >> (u32::BITS - TICK_PHASE_COUNT.ilog2())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rising_load_overfills_no_phase() {
        let (mut phases, mut room_counts) = (TickPhases::default(), [0; TICK_PHASE_COUNT as usize]);
        for led_room_count in 1..=500 {
            phases.replica_count = 3 * led_room_count;
            room_counts[phases.choose_phase(0, &[]) as usize] += 1;
        }
        assert!(room_counts.iter().all(|&room_count| room_count <= REPLICAS_PER_PHASE / 3), "{room_counts:?}");
    }
}
