//! The times at which one thread or one link stands still.

use std::ops::Range;

use framelog_scenario::{NoiseEvent, NoiseKind};

/// Disjoint intervals of virtual time, in order.
#[derive(Clone, Debug, Default)]
pub(crate) struct Pauses(pub Vec<Range<u64>>);

impl Pauses {
    /// Returns the end of the pause that contains `time_us`, or else `time_us`.
    #[inline]
    pub fn skip_pause(&self, time_us: u64) -> u64 {
        let next_pause = self.0.get(self.0.partition_point(|pause| pause.end <= time_us));
        next_pause.filter(|pause| pause.start <= time_us).map_or(time_us, |pause| pause.end)
    }

    /// The report attributes a freeze to the pause of a whole server, whichever part of it stood still.
    pub fn iter_events(&self, server: usize) -> impl Iterator<Item = NoiseEvent> {
        let kind = NoiseKind::Pause;
        self.0.iter().map(move |pause| NoiseEvent { kind, server, start_us: pause.start, end_us: pause.end })
    }
}
