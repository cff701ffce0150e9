//! Streams that no client has asked for, because the replica that served it may have failed or left. Waiting for the
//! request would add a silence timeout and the client's round trip to its stall. See `journal/stalls-in-seeds.md`.

use framelog_protocol::MemberId;
use framelog_replication::Replica;

use super::connection::Connection;
use crate::committed::CommittedLog;

/// Covers a client's silence timeout and the time that its request then takes to arrive.
const TAKEOVER_DURATION_US: u64 = 600_000;
/// The client may lack the frames of this time: a batch, and the detection of its server's failure.
const TAKEOVER_OVERLAP_US: u64 = 200_000;
/// A client of another replica sends a keepalive every 3 s.
const KEEPALIVE_TIMEOUT_US: u64 = 4_000_000;
/// For this long after a member has joined, clients may still be in their handshakes with it.
const HANDSHAKE_DURATION_US: u64 = 1_000_000;

#[derive(Debug, Default)]
pub(super) struct Takeover {
    /// Until this time a leader streams to all players, and any other replica to all spectators.
    end_us: u64,
    /// Until this time each streams to the other kind of client too, which may have no connection to its new replica.
    all_clients_end_us: u64,
    handshakes_end_us: u64,
    member_ids: Box<[MemberId]>,
}

impl Takeover {
    /// Starts or prolongs the streams, and returns their end.
    pub fn start_streams(&mut self, now_us: u64) -> u64 {
        self.end_us = now_us + TAKEOVER_DURATION_US;
        if now_us < self.handshakes_end_us {
            self.all_clients_end_us = self.end_us;
        }
        self.end_us
    }

    pub fn has_new_member(&self, replica: &Replica) -> bool {
        replica.get_members().any(|member| !self.member_ids.contains(&member.id))
    }

    pub fn record_members(&mut self, now_us: u64, replica: &Replica) {
        self.member_ids = replica.get_members().map(|member| member.id).collect();
        self.handshakes_end_us = now_us + HANDSHAKE_DURATION_US;
    }

    /// Returns whether this replica streams to players and spectators, whatever its role.
    #[inline]
    pub fn serves_all_clients(&self, now_us: u64) -> bool {
        now_us < self.all_clients_end_us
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
        if now_us < self.end_us
            && (replica.is_leader() != connection.is_spectator() || self.serves_all_clients(now_us))
            && connection.is_established()
            && connection.is_silent(now_us)
            && now_us < connection.get_last_received_us() + KEEPALIVE_TIMEOUT_US
            && let Some(history) = committed.get_history()
            && history.get_frame_count() > 0
            && !history.has_ended()
        {
            // The frames of the overlap are rounded up, and a membership change puts two entries among them.
            let overlap_count = history.get_settings().count_frames(TAKEOVER_OVERLAP_US) + 3;
            connection.start_stream(now_us, self.end_us, get_visible_length().saturating_sub(overlap_count));
        }
    }
}
