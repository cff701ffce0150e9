//! Which moment of the tick a new room's frames are due at.
//!
//! Rooms that are due together share peer datagrams, syncs and wake-ups, but delay each other's datagrams. So a node
//! uses only as many phases as its load needs, and gives each replica set its own. See journal/socket-path.md.

use framelog_protocol::Member;
use framelog_room::TICK_PHASE_COUNT;

/// The replicas, led or followed, for which a node uses one phase. About a third of them are led.
const REPLICAS_PER_PHASE: usize = 96;
/// A replica set that gets no new room for this long gives up its phases.
const SET_LIFETIME_US: u64 = 30_000_000;

#[derive(Debug, Default)]
pub(crate) struct TickPhases {
    pub replica_count: usize,
    /// A hash of each replica set, when it last got a room, and how many it got.
    sets: Vec<(u64, u64, usize)>,
}

impl TickPhases {
    pub fn choose_phase(&mut self, now_us: u64, members: &[Member]) -> u32 {
        let set_hash = members.iter().fold(0, |hash, member| hash ^ member.id.boot_id.0);
        self.sets.retain(|(_, used_us, _)| now_us < used_us + SET_LIFETIME_US);
        let set_index = self.sets.iter().position(|(hash, ..)| *hash == set_hash).unwrap_or_else(|| {
            self.sets.push((set_hash, now_us, 0));
            self.sets.len() - 1
        });
        let set_count = self.sets.len();
        let used_phase_count =
            (self.replica_count / REPLICAS_PER_PHASE).next_power_of_two().min(TICK_PHASE_COUNT as usize);
        let (_, used_us, room_count) = &mut self.sets[set_index];
        (*used_us, *room_count) = (now_us, *room_count + 1);
        let own_phase_count = (used_phase_count / set_count).max(1);
        let rank = (set_index + set_count * (*room_count % own_phase_count)) % used_phase_count;
        // Reversing the bits spreads any number of ranks evenly over the tick.
        (rank as u32).reverse_bits() >> (u32::BITS - TICK_PHASE_COUNT.ilog2())
    }
}
