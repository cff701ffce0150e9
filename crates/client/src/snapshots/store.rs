//! The snapshots that a player retains, and the replicas' requests for them.

use std::net::SocketAddr;

use framelog_protocol::{ChunkRequest, DecodeError, History, Reader, SnapshotDigest, Transfer, Writer};

/// Returns a snapshot's position in the log, and the game's state.
pub(crate) fn decode_snapshot(snapshot: &[u8]) -> Result<(History, &[u8]), DecodeError> {
    let mut reader = Reader::new(snapshot);
    let state = reader.read_prefixed()?;
    Ok((History::decode(&mut reader)?, state))
}

#[derive(Debug, Default)]
pub(crate) struct SnapshotStore {
    snapshots: Vec<(SnapshotDigest, Box<[u8]>)>,
    /// The newest unanswered request of each replica.
    requests: Vec<(SocketAddr, ChunkRequest)>,
}

impl SnapshotStore {
    /// Retains the game's `state` after the newest frame of `history`.
    pub fn insert_snapshot(&mut self, history: &History, state: &[u8]) -> SnapshotDigest {
        let mut snapshot = Vec::new();
        snapshot.write_prefixed(state);
        history.encode(&mut snapshot);
        let digest = SnapshotDigest::compute(history.get_frame_count(), &snapshot);
        self.snapshots.retain(|(other, _)| history.get_settings().is_snapshot_retained(other.frame, digest.frame));
        self.snapshots.push((digest, snapshot.into()));
        digest
    }

    pub fn queue_request(&mut self, source: SocketAddr, request: ChunkRequest) {
        self.requests.retain(|(other, _)| *other != source);
        self.requests.push((source, request));
    }

    pub fn has_requests(&self) -> bool {
        !self.requests.is_empty()
    }

    pub fn answer_requests(&mut self, mut send_transfer: impl FnMut(SocketAddr, Transfer<'_>)) {
        for (address, request) in self.requests.drain(..) {
            let snapshot = self.snapshots.iter().find(|(digest, _)| digest.get_key() == request.key);
            request
                .iter_answers(snapshot.map(|(_, bytes)| &bytes[..]))
                .for_each(|answer| send_transfer(address, answer));
        }
    }
}
