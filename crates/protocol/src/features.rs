//! The optional parts of a match. A room's first entry lists those that it requires of its clients.

use serde::{Deserialize, Serialize};

/// The order of the variants is part of the stored formats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
pub enum Feature {
    /// Players and the backend may add commands to frames.
    Commands,
    /// The match starts when every seat is ready, not when every seat has joined.
    ReadySignal,
    /// The backend may give a closed seat to a new player.
    Backfill,
    /// The players end the match by submitting its outcome.
    Outcomes,
    /// Each player publishes its round-trip time and loss.
    SeatStats,
    /// Players commit digests of their state, and a joiner starts from a snapshot.
    Snapshots,
}

impl Feature {
    const ALL: [Self; 6] =
        [Self::Commands, Self::ReadySignal, Self::Backfill, Self::Outcomes, Self::SeatStats, Self::Snapshots];

    /// Returns the name in the room API.
    pub fn get_name(self) -> &'static str {
        ["commands", "ready_signal", "backfill", "outcomes", "seat_stats", "snapshots"][self as usize]
    }
}

/// A name that is no [`Feature`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("unknown feature {0:?}; expected one of {names}", names = Feature::ALL.map(Feature::get_name).join(", "))]
pub struct UnknownFeature(String);

impl std::str::FromStr for Feature {
    type Err = UnknownFeature;

    fn from_str(name: &str) -> Result<Self, UnknownFeature> {
        Self::ALL.into_iter().find(|feature| feature.get_name() == name).ok_or_else(|| UnknownFeature(name.into()))
    }
}

/// A set of features, one bit each. It keeps the bits of features that this build does not know.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Vec<Feature>", into = "Vec<Feature>")]
pub struct FeatureSet(pub u32);

impl FeatureSet {
    pub const EMPTY: Self = Self(0);
    /// The features that this build knows.
    pub const ALL: Self = Self((1 << Feature::ALL.len()) - 1);

    #[inline]
    pub fn contains(self, feature: Feature) -> bool {
        self.0 >> feature as u32 & 1 == 1
    }

    pub fn is_subset(self, other: Self) -> bool {
        self.0 & !other.0 == 0
    }
}

impl<I: IntoIterator<Item = Feature>> From<I> for FeatureSet {
    fn from(features: I) -> Self {
        Self(features.into_iter().fold(0, |bits, feature| bits | 1 << feature as u32))
    }
}

impl From<FeatureSet> for Vec<Feature> {
    fn from(features: FeatureSet) -> Self {
        Feature::ALL.into_iter().filter(|feature| features.contains(*feature)).collect()
    }
}
