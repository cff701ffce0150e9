//! Elapsed time on other servers' clocks, so that one fast clock cannot outrun a witness's lease.

use framelog_protocol::{Member, MemberId};

use crate::Host;

/// Covers the age of a heartbeat, and a timer that starts a frame after the local one.
const TOLERANCE_US: u64 = 250_000;
/// A heartbeat may overtake another. A clock that seems to be further back has wrapped in a step, and counts as a new peer's.
const MAX_REORDERING_US: i32 = 2_000_000;

#[derive(Debug, Default)]
pub(crate) struct PeerTimer {
    /// Each peer's clock at the timer's start.
    starts_us: Vec<(MemberId, u32)>,
    elapsed_us: u32,
}

impl PeerTimer {
    /// Returns the longest time since the first call that the clock of one of `peers` confirms. A new peer continues the
    /// count of the earlier ones.
    pub fn measure_limit_us<'a>(&mut self, peers: impl Iterator<Item = &'a Member>, host: &impl Host) -> u64 {
        for (peer_id, clock_us) in peers.filter_map(|peer| Some((peer.id, host.get_peer_clock_us(peer.id)?))) {
            let start = self.starts_us.iter().find(|(known_id, _)| *known_id == peer_id);
            match start.map(|(_, start_us)| clock_us.wrapping_sub(*start_us).cast_signed()) {
                Some(elapsed_us) if elapsed_us > -MAX_REORDERING_US => {
                    self.elapsed_us = self.elapsed_us.max(elapsed_us.max(0).cast_unsigned());
                }
                _ => {
                    self.starts_us.retain(|(known_id, _)| known_id.node_id != peer_id.node_id);
                    self.starts_us.push((peer_id, clock_us.wrapping_sub(self.elapsed_us)));
                }
            }
        }
        u64::from(self.elapsed_us) + TOLERANCE_US
    }
}
