//! Streams that no client has asked for, because the replica that served it may have failed or left. Waiting for the
//! request would add a silence timeout and the client's round trip to its stall. See
//! `journal/failover/stalls-in-seeds.md`.

use framelog_protocol::MemberId;
use framelog_replication::Replica;

use super::connection::Connection;
use crate::Host;
use crate::committed::CommittedLog;
use crate::message::{ClientKind, RoomMessage};

/// Covers a client's silence timeout and the time that its request then takes to arrive.
const TAKEOVER_DURATION_US: u64 = 600_000;
/// The client may lack the frames of this time: a batch, and the detection of its server's failure.
const TAKEOVER_OVERLAP_US: u64 = 200_000;
/// A client of another replica sends a keepalive every 3 s.
const KEEPALIVE_TIMEOUT_US: u64 = 4_000_000;
/// For this long after a member has joined, clients may still be in their handshakes with it.
const HANDSHAKE_DURATION_US: u64 = 1_000_000;
/// For each [`ClientKind`], the silence of all served clients that causes a request: just over two of their rounds.
const CLIENT_SILENCE_TIMEOUTS_US: [u64; 2] = [110_000, 170_000];
const REQUEST_INTERVAL_US: u64 = TAKEOVER_DURATION_US / 2;
/// Half of the leader's smallest window, at whose end a follower with a hung disk gets no more entries.
const MAX_UNSYNCED_BYTES: usize = 8 * 1024;
/// The leader also stops sending new entries at its first reply timeout.
const MAX_SYNC_DELAY_US: u64 = 100_000;

/// Returns whether so many entries wait for the disk that a follower may soon have none to serve.
fn has_sync_backlog(replica: &Replica) -> bool {
    let log = replica.get_log();
    log.get_span(replica.get_durable_length(), log.get_length(), MAX_UNSYNCED_BYTES).0 < log.get_length()
}

#[derive(Debug, Default)]
pub(super) struct Takeover {
    /// Until this time a leader streams to all players, and any other replica to all spectators.
    end_us: u64,
    /// For each [`ClientKind`], until when this replica streams to all such clients whatever its role.
    any_role_end_us: [u64; 2],
    next_request_us: [u64; 2],
    handshakes_end_us: u64,
    member_ids: Box<[MemberId]>,
    /// The durable length while entries are unsynced, and since when it has had that value.
    pending_sync: Option<(u32, u64)>,
}

impl Takeover {
    /// Starts or prolongs the streams, and returns their end.
    pub fn start_streams(&mut self, now_us: u64) -> u64 {
        self.end_us = now_us + TAKEOVER_DURATION_US;
        if self.has_pending_handshakes(now_us) {
            self.any_role_end_us = [self.end_us; 2];
        }
        self.end_us
    }

    /// Returns the time of the latest [`Self::start_streams`], while those streams last.
    #[inline]
    pub fn get_start_us(&self, now_us: u64) -> Option<u64> {
        (now_us < self.end_us).then(|| self.end_us - TAKEOVER_DURATION_US)
    }

    /// Starts or prolongs the streams that another replica has asked for, and returns their end.
    pub fn handle_request(&mut self, now_us: u64, kind: ClientKind) -> u64 {
        self.any_role_end_us[kind as usize] = now_us + TAKEOVER_DURATION_US;
        self.any_role_end_us[kind as usize]
    }

    /// Asks the other replicas to stream to the clients of `kind`, unless it has just done so.
    #[cold]
    pub fn send_request(&mut self, now_us: u64, kind: ClientKind, replica: &Replica, host: &mut impl Host) {
        if now_us >= self.next_request_us[kind as usize] {
            self.next_request_us[kind as usize] = now_us + REQUEST_INTERVAL_US;
            RoomMessage::TakeoverRequest(kind).broadcast(replica, host);
        }
    }

    /// Sends a request if none of the served clients of `kind` has been heard since `contact_time_us` for too long, because this
    /// server may be cut off from them. Otherwise returns when that is due.
    #[inline]
    pub fn check_silence(
        &mut self,
        now_us: u64,
        (kind, contact_time_us): (ClientKind, Option<u64>),
        replica: &Replica,
        host: &mut impl Host,
    ) -> Option<u64> {
        let deadline_us = contact_time_us? + CLIENT_SILENCE_TIMEOUTS_US[kind as usize];
        if now_us < deadline_us {
            return Some(deadline_us);
        }
        self.send_request(now_us, kind, replica, host);
        None
    }

    /// Has a follower that serves clients of `kind` send a request if its disk may hang.
    pub fn check_disk(&mut self, now_us: u64, kind: ClientKind, replica: &Replica, host: &mut impl Host) {
        let length = replica.get_durable_length();
        let (_, since_us) =
            self.pending_sync.filter(|(old_length, _)| *old_length == length).unwrap_or((length, now_us));
        self.pending_sync = (length < replica.get_log().get_length()).then_some((length, since_us));
        if now_us >= since_us + MAX_SYNC_DELAY_US || has_sync_backlog(replica) {
            self.send_request(now_us, kind, replica, host);
        }
    }

    pub fn has_pending_handshakes(&self, now_us: u64) -> bool {
        now_us < self.handshakes_end_us
    }

    /// A replica can move back to a node that it has left. That member is new again, because no client is connected to it.
    pub fn remove_former_members(&mut self, replica: &Replica) {
        let member_ids = replica.get_members().map(|member| member.id);
        self.member_ids = member_ids.filter(|id| self.member_ids.contains(id)).collect();
    }

    pub fn has_new_member(&self, replica: &Replica) -> bool {
        replica.get_members().any(|member| !self.member_ids.contains(&member.id))
    }

    pub fn record_members(&mut self, now_us: u64, replica: &Replica) {
        self.member_ids = replica.get_members().map(|member| member.id).collect();
        self.handshakes_end_us = now_us + HANDSHAKE_DURATION_US;
    }

    /// Returns whether this replica streams to the clients of `kind`, whatever its role.
    #[inline]
    pub fn serves_clients(&self, now_us: u64, kind: ClientKind) -> bool {
        now_us < self.any_role_end_us[kind as usize]
    }

    /// Starts a stream of the newest entries below `get_visible_length()` if `connection` is idle and due one.
    #[inline]
    pub fn start_stream_if_due(
        &self,
        now_us: u64,
        connection: &mut Connection,
        (replica, committed): (&Replica, &CommittedLog),
        get_visible_length: impl FnOnce() -> u32,
    ) {
        let kind = if connection.is_spectator() { ClientKind::Spectator } else { ClientKind::Player };
        let serves_own_kind = now_us < self.end_us && replica.is_leader() == (kind == ClientKind::Player);
        if (serves_own_kind || self.serves_clients(now_us, kind))
            && connection.is_established()
            && connection.is_silent(now_us)
            && now_us < connection.get_last_received_us() + KEEPALIVE_TIMEOUT_US
            && let Some(history) = committed.get_history()
            && history.get_frame_count() > 0
            && !history.has_ended()
        {
            // The frames of the overlap are rounded up, and a membership change puts two entries among them.
            let overlap_count = history.get_settings().count_frames(TAKEOVER_OVERLAP_US) + 3;
            let end_us = self.end_us.max(self.any_role_end_us[kind as usize]);
            connection.start_stream(now_us, end_us, get_visible_length().saturating_sub(overlap_count));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_leader;

    /// Appends an entry of `payload_bytes` every `interval_us` without a sync, and returns the time of the first request.
    fn measure_request_delay_us(kind: ClientKind, payload_bytes: usize, interval_us: u64) -> Option<u64> {
        let ((mut replica, mut host), mut takeover) = (create_leader(), Takeover::default());
        replica.advance(0, &mut host);
        (0..1_000_000).step_by(interval_us as usize).find(|now_us| {
            replica.propose(&vec![1; payload_bytes], &mut host).unwrap();
            takeover.check_disk(*now_us, kind, &replica, &mut host);
            !host.room_messages.is_empty()
        })
    }

    #[test]
    fn a_takeover_is_requested_once_a_sync_has_been_pending_for_100_ms() {
        for kind in [ClientKind::Player, ClientKind::Spectator] {
            for interval_us in [1000, 8333, 20_000, 100_000] {
                let expected_us = 100_000_u64.next_multiple_of(interval_us);
                assert_eq!(measure_request_delay_us(kind, 1, interval_us), Some(expected_us));
            }
        }
    }

    #[test]
    fn a_takeover_is_requested_with_the_entry_that_exceeds_8_kib_of_unsynced_entries() {
        for kind in [ClientKind::Player, ClientKind::Spectator] {
            // Each payload has a length prefix of 2 bytes.
            for (payload_bytes, entry_count) in [(200, 41), (510, 17), (511, 16), (1000, 9)] {
                assert_eq!(measure_request_delay_us(kind, payload_bytes, 1000), Some((entry_count - 1) * 1000));
            }
        }
    }
}
