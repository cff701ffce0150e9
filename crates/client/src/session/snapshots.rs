//! Connects a session's snapshots to its game, its log and its links.

use std::net::SocketAddr;

use framelog_protocol::{DatagramQueue, Feature, MAX_SNAPSHOT_STATE_BYTES, Transfer};

use super::{ActionError, Lifecycle, Session};
use crate::Observer;
use crate::log::ReceivedLog;
use crate::snapshots::{JoinStatus, SnapshotJoin, Snapshots, decode_snapshot};

impl Session {
    /// Declares that the game performs [`Request::SerializeState`](crate::Request::SerializeState) and
    /// [`Request::RestoreSnapshot`](crate::Request::RestoreSnapshot). Call it before the first `advance`. A room without
    /// [`Feature::Snapshots`] causes neither request.
    pub fn enable_snapshots(&mut self) {
        if self.settings.features.contains(Feature::Snapshots) && self.snapshots.is_none() {
            let join = (!self.is_seated && self.log.get_length() == 0).then(SnapshotJoin::default);
            self.snapshots = Some(Box::new(Snapshots { join, ..Snapshots::default() }));
            if !self.is_spectator() {
                self.rollback.enable_serialization();
            }
        }
    }

    #[inline]
    pub(super) fn is_awaiting_snapshot(&self) -> bool {
        self.snapshots.as_ref().is_some_and(|snapshots| snapshots.join.is_some() && self.log.get_length() == 0)
    }

    pub(super) fn store_snapshot(&mut self, frame: u32, state: &[u8]) -> Result<(), ActionError> {
        if state.len() > MAX_SNAPSHOT_STATE_BYTES {
            return Err(ActionError::TooLarge {
                field: "state",
                byte_count: state.len(),
                maximum: MAX_SNAPSHOT_STATE_BYTES,
            });
        }
        let request = self.snapshots.as_mut().zip(self.rollback.take_snapshot_history(frame));
        let (snapshots, history) = request.ok_or(ActionError::UnrequestedSnapshot { frame })?;
        self.outbox.get_or_insert_default().set_digest(snapshots.store.insert_snapshot(&history, state));
        Ok(())
    }

    #[cold]
    pub(super) fn handle_transfer(&mut self, now_us: u64, source: SocketAddr, bytes: &[u8]) {
        match (Transfer::decode(bytes), self.snapshots.as_deref_mut()) {
            (Ok(Transfer::Request(request)), Some(Snapshots { store, .. })) => store.queue_request(source, request),
            (Ok(message), Some(Snapshots { join: Some(join), .. })) => join.handle_transfer(now_us, source, message),
            _ => {}
        }
    }

    /// Continues from a downloaded snapshot, or stops waiting for one.
    #[inline]
    pub(super) fn advance_snapshot_join(&mut self, now_us: u64, observer: &mut impl Observer) {
        let Some(snapshots) = &mut self.snapshots else { return };
        let Some(join) = &mut snapshots.join else { return };
        let primary =
            self.connections.get_primary().filter(|_| self.is_seated && !self.connections.is_interrupted(now_us));
        // A replica that knows no digest sends entries at once.
        let is_needed = self.log.get_length() == 0 && self.lifecycle == Lifecycle::Active;
        match join.poll_status(now_us, primary) {
            JoinStatus::Waiting if is_needed => return,
            JoinStatus::Downloaded(snapshot) if is_needed => {
                if let Ok((history, state)) = decode_snapshot(&snapshot)
                    && *history.get_settings() == self.settings
                {
                    observer.on_snapshot_restored(history.get_frame_count());
                    self.rollback.restore_snapshot(history.get_frame_count(), state);
                    self.log = ReceivedLog::new(Some(history));
                }
            }
            _ => {}
        }
        (snapshots.join, self.next_round_us) = (None, now_us);
        // Each replica withholds entries until it learns of this, even when it takes over from a failed one.
        self.connections.broadcast_next_round();
        if is_needed {
            self.log.mark_backlog_unknown();
        }
    }

    #[inline]
    pub(super) fn get_next_transfer_us(&self) -> u64 {
        match self.snapshots.as_deref() {
            Some(Snapshots { store, .. }) if store.has_requests() => 0,
            Some(Snapshots { join: Some(join), .. }) => join.get_next_send_us(),
            _ => u64::MAX,
        }
    }

    #[inline]
    pub(super) fn send_transfers(
        &mut self,
        now_us: u64,
        datagrams: &mut DatagramQueue,
        #[cfg_attr(not(feature = "tampering"), allow(unused_variables))] observer: &mut impl Observer,
    ) {
        let Some(snapshots) = self.snapshots.as_mut().filter(|_| self.lifecycle == Lifecycle::Active) else { return };
        let mut send_transfer = |address, message: Transfer<'_>| {
            let bytes = &mut message.to_bytes()[..];
            #[cfg(feature = "tampering")]
            observer.edit_transfer(bytes);
            self.connections.send_transfer(now_us, address, bytes, datagrams);
        };
        snapshots.store.answer_requests(&mut send_transfer);
        if let Some((address, message)) = snapshots.join.as_mut().and_then(|join| join.poll_transfer(now_us)) {
            send_transfer(address, message);
        }
    }
}
