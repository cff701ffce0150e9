//! The stages of a room's work. A node runs each for all rooms in which it is due, and then the next.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Makes the stages of the expired timers due.
    Timeout,
    /// Appends the entries that are due.
    Sequence,
    /// Sends new entries to the followers, and acknowledges or commits what the WAL has synchronized.
    Replicate,
    /// Sends committed entries and answers to clients.
    Deliver,
    /// Tells the other replicas what the log does not show. It is due after every change of the room's status.
    Report,
}

impl Stage {
    pub const ALL: [Self; 5] = [Self::Timeout, Self::Sequence, Self::Replicate, Self::Deliver, Self::Report];
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StageSet(u8);

impl StageSet {
    /// What a rare event makes due, so that no stage needs to poll for it. Only a timer starts [`Stage::Timeout`].
    pub const ALL_WORK: Self = Self((1 << Stage::ALL.len()) - 1 - (1 << Stage::Timeout as u8));

    #[inline]
    pub fn contains(self, stage: Stage) -> bool {
        self.0 & 1 << stage as u8 != 0
    }

    /// Adds `stages`, and returns those that were not in the set.
    #[inline]
    pub fn insert(&mut self, stages: impl Into<Self>) -> Self {
        let added_bits = stages.into().0 & !self.0;
        self.0 |= added_bits;
        Self(added_bits)
    }

    #[inline]
    pub fn remove(&mut self, stage: Stage) {
        self.0 &= !(1 << stage as u8);
    }

    #[inline]
    pub fn iter(mut self) -> impl Iterator<Item = Stage> {
        std::iter::from_fn(move || {
            Stage::ALL.get(self.0.trailing_zeros() as usize).copied().inspect(|_| self.0 &= self.0 - 1)
        })
    }
}

impl From<Stage> for StageSet {
    #[inline]
    fn from(stage: Stage) -> Self {
        Self(1 << stage as u8)
    }
}
