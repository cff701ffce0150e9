//! A one-shot timer.

use std::hash::{Hash, Hasher};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Deadline(u64);

impl Deadline {
    pub const NEVER: Self = Self(u64::MAX);

    pub fn after(now_us: u64, delay_us: u64) -> Self {
        Self(now_us.saturating_add(delay_us))
    }

    pub fn is_armed(self) -> bool {
        self != Self::NEVER
    }

    pub fn is_due(self, now_us: u64) -> bool {
        self.0 <= now_us
    }

    pub fn get_time_us(self) -> Option<u64> {
        self.is_armed().then_some(self.0)
    }
}

/// Hashes only whether the timer is armed, so that the model check merges states that differ only in time.
impl Hash for Deadline {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.is_armed().hash(hasher);
    }
}
