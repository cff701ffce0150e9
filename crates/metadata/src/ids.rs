//! Identifiers.

use std::fmt;

use rand::Rng;
use serde::{Deserialize, Serialize};

macro_rules! define_random_id {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(#[serde(with = "postcard::fixint::le")] pub u64);

        impl $name {
            /// Never returns the default value.
            pub(crate) fn draw(random: &mut impl Rng) -> Self {
                Self(random.random_range(1..1 << 63))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{:016x}", self.0)
            }
        }
    };
}

define_random_id! {
    /// Drawn at the founding. It never changes on a disk.
    ClusterId
}
define_random_id! {
    /// Drawn when a disk is first used, and shared by its copies. The default stands for a disk that was never seen.
    DiskId
}
define_random_id! {
    /// A sequence of boots in which a server has provably forgotten nothing. It is the server's name in Raft.
    RunId
}
define_random_id! {
    /// The registry from one sweep to the next. Within it no commit is lost.
    LineageId
}

/// The member table between two events that delete rows. Within it a copy follows by version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TableId(#[serde(with = "postcard::fixint::le")] pub u64);

/// One Raft group, from a founding or a recovery to the next recovery. It is also the ballot of that recovery.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Epoch {
    pub number: u32,
    /// Random, so that no two recoveries have one ballot.
    tag: u64,
}

impl Epoch {
    pub const FIRST: Self = Self { number: 1, tag: 0 };

    pub fn draw_successor(self, random: &mut impl Rng) -> Self {
        Self { number: self.number.saturating_add(1), tag: random.random() }
    }
}

/// A log entry. Of two logs, the one whose last entry compares greater is more up to date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Position {
    pub epoch: Epoch,
    pub term: u64,
    pub index: u64,
}

impl Position {
    /// The term of the snapshot with which an epoch starts. Every leader has a higher one.
    pub const FIRST_TERM: u64 = 1;

    /// Returns the key by which committed entries are ordered.
    pub fn get_commit_order(self) -> (Epoch, u64) {
        (self.epoch, self.index)
    }
}
