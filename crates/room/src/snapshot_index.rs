//! The committed digests of the snapshots that players retain, and which of them a joiner can trust.

use framelog_protocol::{History, SeatSet, SnapshotDigest};

/// One player's committed digest.
#[derive(Clone, Copy, Debug)]
struct Attestation {
    digest: SnapshotDigest,
    seats: SeatSet,
    generation: u8,
    /// The log length that includes the entry.
    length: u32,
}

#[derive(Debug, Default)]
pub(crate) struct SnapshotIndex {
    /// In the order of their frames.
    attestations: Vec<Attestation>,
}

impl SnapshotIndex {
    /// Takes in the newest entry of `history`, in which `seats` committed `digest`.
    #[cold]
    pub fn insert_digest(&mut self, history: &History, seats: SeatSet, digest: SnapshotDigest) {
        let generation = history.get_group_state(seats).map_or(0, |state| state.generation);
        let index = self.attestations.partition_point(|other| other.digest.frame <= digest.frame);
        self.attestations.insert(index, Attestation { digest, seats, generation, length: history.get_length() });
        self.attestations
            .retain(|other| history.get_settings().is_snapshot_retained(other.digest.frame, history.get_frame_count()));
    }

    /// Iterates over the seats of the current players who committed `digest` within the first `length` entries.
    pub fn iter_attesters(
        &self,
        history: &History,
        digest: SnapshotDigest,
        length: u32,
    ) -> impl Iterator<Item = SeatSet> {
        let start = self.attestations.partition_point(|other| other.digest.frame < digest.frame);
        let is_current = |other: &Attestation| {
            history
                .get_group_state(other.seats)
                .is_some_and(|state| state.generation == other.generation && !state.is_closed())
        };
        (self.attestations[start..].iter().take_while(move |other| other.digest.frame == digest.frame))
            .filter(move |other| other.digest == digest && other.length <= length && is_current(other))
            .map(|other| other.seats)
    }

    /// Returns whether the first `length` entries show `digest` from the joiner's own `seats`, or from at least two
    /// tokens that are a majority of all. A departure must not give that majority to the opponents of a remaining player.
    pub fn is_trusted(&self, history: &History, digest: SnapshotDigest, seats: SeatSet, length: u32) -> bool {
        let token_count = history.get_creation().seat_groups.len();
        self.iter_attesters(history, digest, length).any(|other| other == seats)
            || self.iter_attesters(history, digest, length).count() > (token_count / 2).max(1)
    }

    /// Iterates over the digests from the newest frame to the oldest, each once for every attester.
    pub fn iter_digests(&self) -> impl Iterator<Item = SnapshotDigest> {
        self.attestations.iter().rev().map(|attestation| attestation.digest)
    }
}
