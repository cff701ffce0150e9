//! Datagrams from clients.

use std::net::SocketAddr;

use framelog_protocol::{ConnectionId, Hello, History, MemberId, OpenError, SeatSet, SeatState, SessionId, Upstream};

use super::Room;
use super::contacts::MAX_CONTACT_QUEUE_DELAY_US;
use crate::Host;
use crate::access::{Access, get_access};
use crate::message::RoomMessage;

/// No stream outlasts its latest request by this long, at any tick rate.
pub(super) const ACTIVITY_TIMEOUT_US: u64 = 2_500_000;
/// The next recovery attempt must exceed the epoch that a witness reports, so a false report could use up all epochs.
/// A witness that claims a lead of more than 4,096 attempts counts as missing.
pub(super) const MAX_EPOCH_LEAD: u64 = 4096 << 32;

/// The player's connection that a message came on.
#[derive(Clone, Copy)]
pub(super) struct Sender {
    pub seats: SeatSet,
    pub session_id: SessionId,
    pub claim_count: u8,
}

impl Room {
    /// Answers an authentic hello, and returns whether the room needs [`Room::advance`]. `id_prefix` holds the high bits
    /// of the connection's id.
    pub fn handle_hello(
        &mut self,
        now_us: u64,
        source: SocketAddr,
        hello: &Hello,
        id_prefix: u32,
        host: &mut impl Host,
    ) -> bool {
        self.replica.note_client_contact();
        let seats = hello.grant.get_seats();
        let claim_count = self.get_newest_history().map_or(0, |history| history.get_claim_count(seats));
        self.connections.accept(now_us, source, hello, id_prefix, claim_count, host);
        let Some(history) = &self.committed else { return false };
        !matches!(get_access(now_us, history, &self.seats, seats, hello.session_id, host), Access::Refused(_))
            && self.seats.find_player(history, seats).is_some_and(|player| player.contact.accept_hello(hello))
            && self.note_contact(now_us, seats, host)
    }

    #[inline]
    fn get_newest_history(&self) -> Option<&History> {
        self.sequencer.as_ref().map(|sequencer| &sequencer.tail).or(self.committed.as_ref())
    }

    /// Returns whether `sender` would displace a session that claimed the seats after `sender`'s handshake. Its message
    /// may then be the delayed one of a dead app. A live app proves itself with a new handshake.
    #[inline]
    pub(super) fn is_stale_claim(&self, Sender { seats, session_id, claim_count }: Sender) -> bool {
        self.get_newest_history().is_some_and(|history| {
            let is_displacing =
                |state: &SeatState| state.session_id != Some(session_id) && claim_count < state.claim_count;
            history.get_group_state(seats).is_some_and(is_displacing)
                && !history.has_ended()
                && history.get_refusal(seats, session_id).is_none()
        })
    }

    /// Takes in an upstream datagram, and returns whether the room needs [`Room::advance`].
    #[inline]
    pub fn handle_upstream(
        &mut self,
        now_us: u64,
        source: SocketAddr,
        connection_id: ConnectionId,
        datagram: &mut [u8],
        host: &mut impl Host,
    ) -> Result<bool, OpenError> {
        let byte_count = datagram.len();
        let index = self.connections.find_index(connection_id).ok_or(OpenError::UnknownKey)?;
        let deliverable_length = self.get_deliverable_length();
        let connection = self.connections.get(index);
        let (sequence, message) = connection.channel.open(datagram)?;
        let upstream = Upstream::decode(message)?;
        // A reordered message may hold inputs that no later one repeats, but the rest of it is stale.
        if sequence == connection.channel.get_highest_received_sequence() {
            let settings = self.committed.as_ref().map(History::get_settings);
            connection.handle_upstream(now_us, (source, byte_count), &upstream, settings, host);
        }
        let seats = connection.grant.get_seats();
        let sender = Sender { seats, session_id: connection.session_id, claim_count: connection.claim_count };
        let (needs_answer, has_backlog) = (connection.needs_answer, connection.has_work(deliverable_length));
        if seats.is_empty() {
            self.spectator_deadline_us = self.spectator_deadline_us.min(now_us + super::delivery::SPECTATOR_ROUND_US);
            self.subscribe_to_progress(now_us, host);
            return Ok(true);
        }
        if self.is_stale_claim(sender) {
            self.connections.remove(index);
            return Err(OpenError::UnknownKey);
        }
        let is_streaming = upstream.wants_entries && has_backlog;
        let timeout_us = if upstream.wants_entries { ACTIVITY_TIMEOUT_US } else { 1 };
        self.players_active_until_us = self.players_active_until_us.max(now_us + timeout_us);
        let has_changed = self.handle_player_message(now_us, sender, &upstream, None, host);
        Ok(has_changed || needs_answer || is_streaming)
    }

    /// Takes in a player's message, direct or from the follower `relay`. Returns whether the log may now advance.
    #[inline]
    pub(super) fn handle_player_message(
        &mut self,
        now_us: u64,
        Sender { seats, session_id, claim_count }: Sender,
        upstream: &Upstream,
        relay: Option<MemberId>,
        host: &mut impl Host,
    ) -> bool {
        let mut has_changed = upstream.witness.is_some() && self.store_witness_report(seats, session_id, upstream);
        if let Some((sequencer, mut context)) = self.get_sequencer(now_us) {
            has_changed |= sequencer.handle_upstream(&mut context, seats, session_id, upstream, host)
                || sequencer.is_waiting
                || sequencer.can_close_early(&context);
        }
        let Some(history) = &self.committed else { return has_changed };
        let access = get_access(now_us, history, &self.seats, seats, session_id, host);
        has_changed |=
            relay.is_none() && !matches!(access, Access::Refused(_)) && self.note_contact(now_us, seats, host);
        let Some(history) = &self.committed else { return has_changed };
        // The player has testified to a recovery that failed, and discards this epoch.
        let is_ahead = (1..=MAX_EPOCH_LEAD).contains(&upstream.epoch.saturating_sub(self.replica.get_ballot().epoch));
        if is_ahead && !matches!(access, Access::Refused(_)) && self.replica.exceed_epoch(now_us, upstream.epoch, host)
        {
            self.follow_log(now_us, host);
            return true;
        }
        if access == Access::Seated
            && let Some(player) = self.seats.find_player(history, seats)
        {
            has_changed |= upstream.has_finished && !std::mem::replace(&mut player.has_finished, true);
            // An acknowledgement from a later epoch, or of entries that are not committed here, is of another log.
            if upstream.epoch <= self.replica.get_committed_epoch()
                && upstream.acknowledged_length <= history.get_length()
            {
                let acknowledged_length = &mut self.spectator_limit.player_acknowledged_length;
                *acknowledged_length = upstream.acknowledged_length.max(*acknowledged_length);
            }
            // A relayed client that has lost only the leader's datagrams still probes it, without asking for entries.
            match relay.filter(|_| upstream.wants_relay) {
                Some(relay) => _ = player.relay.get_or_insert((relay, now_us)),
                None if upstream.wants_entries && !upstream.wants_relay && relay.is_none() => player.relay = None,
                None => {}
            }
            if self.ending.is_none() && self.sequencer.is_none() {
                self.seats.handle_upstream(now_us, history, seats, session_id, upstream);
            }
        }
        // An absent player may have returned just before its seat expires, and does not yet know who leads.
        let is_absent = || history.get_group_state(seats).is_some_and(|state| state.absent_frame_count > 0);
        let is_recent = host.get_client_queue_delay_us() <= MAX_CONTACT_QUEUE_DELAY_US;
        if !self.replica.can_propose()
            && relay.is_none()
            && (self.ending.is_none() || is_ahead)
            && !matches!(access, Access::Refused(_))
            && (upstream.wants_relay || is_ahead || (is_recent && (now_us < self.handover_until_us || is_absent())))
            && let Some(leader) = self.get_relay_target(now_us).copied()
            && self.seats.find_player(history, seats).is_some_and(|player| player.take_relay_budget(now_us))
        {
            host.get_counters().relayed_message_total += 1;
            super::peer_input::send_message(
                &leader,
                RoomMessage::Relay { seats, session_id, claim_count, upstream: *upstream },
                host,
            );
        }
        has_changed
    }
}
