//! Routes the messages of clients and of other replicas to the components that they concern.

use std::net::SocketAddr;

use framelog_protocol::{ConnectionId, DecodeError, Hello, History, Member, MemberId, OpenError, Upstream};

use super::Room;
use crate::delivery::Received;
use crate::message::{RoomMessage, Sender};
use crate::presence::{Access, Arrival};
use crate::recovery::{is_epoch_ahead, is_witness};
use crate::role::Role;
use crate::stable_prefix;
use crate::timers::Timer;
use crate::{Host, Stage, StageSet};

impl Room {
    /// Answers an authentic hello. `id_prefix` holds the high bits of the connection's id.
    pub fn handle_hello(
        &mut self,
        now_us: u64,
        source: SocketAddr,
        hello: &Hello,
        id_prefix: u32,
        host: &mut impl Host,
    ) {
        self.replica.note_client_contact();
        self.cold.final_delivery.handle_grant(hello.grant);
        let claim_count =
            self.get_newest_history().map_or(0, |history| history.get_claim_count(hello.grant.get_seats()));
        if !hello.is_contact_only {
            self.delivery.handle_hello(now_us, source, hello, id_prefix, claim_count, host);
        }
        self.presence.handle_hello(self.get_arrival(now_us, host), hello, &self.committed, &mut self.timers);
        self.schedule_contact_report(now_us);
    }

    /// Takes in an upstream datagram.
    #[inline]
    pub fn handle_upstream(
        &mut self,
        now_us: u64,
        source: SocketAddr,
        connection_id: ConnectionId,
        datagram: &mut [u8],
        host: &mut impl Host,
    ) -> Result<(), OpenError> {
        let Received { sender, upstream, needs_delivery } = self.delivery.receive(
            now_us,
            (source, connection_id),
            datagram,
            &self.committed,
            &mut self.timers,
            host,
        )?;
        if let Some(end_length) = self.get_end_length() {
            let length = upstream.acknowledged_length.min(end_length);
            self.cold.final_delivery.handle_acknowledgement(now_us, connection_id, length);
        }
        if needs_delivery || sender.seats.is_empty() {
            self.due_stages.insert(Stage::Deliver);
        }
        if sender.seats.is_empty() {
            return Ok(());
        }
        if self.is_stale_claim(sender) {
            self.delivery.remove_connection(connection_id);
            return Err(OpenError::UnknownKey);
        }
        if self.handle_player_message(now_us, sender, &upstream, None, host) {
            self.due_stages.insert(StageSet::ALL_WORK);
        }
        self.schedule_contact_report(now_us);
        Ok(())
    }

    #[inline]
    fn schedule_contact_report(&mut self, now_us: u64) {
        if self.timers.is_due(Timer::ContactReport, now_us) {
            self.due_stages.insert(Stage::Report);
        }
    }

    /// Takes in a message from another replica's [`Host::send_room_message`]. Run all stages afterwards.
    pub fn handle_room_message(
        &mut self,
        now_us: u64,
        peer: &Member,
        bytes: &[u8],
        host: &mut impl Host,
    ) -> Result<(), DecodeError> {
        let is_from_leader = self.replica.get_leader().is_some_and(|leader| leader.id == peer.id);
        match (RoomMessage::decode(bytes)?, &mut self.role) {
            (RoomMessage::Progress(report), Role::Follower(estimator)) if is_from_leader => {
                let sent_us = now_us.saturating_sub(host.get_round_trip_us(peer.id) / 2);
                self.schedule = Some(estimator.handle_report(sent_us, report));
            }
            (RoomMessage::Contact(report), _) => self.presence.handle_report(now_us, report, &self.committed),
            (RoomMessage::Relay { sender, upstream }, _) => {
                self.handle_relayed_message(now_us, sender, &upstream, peer.id, host)
            }
            (RoomMessage::TakeoverRequest(kind), _) => {
                self.delivery.handle_takeover_request(now_us, kind, &mut self.timers)
            }
            (RoomMessage::Progress(_), _) => {}
        }
        Ok(())
    }

    fn handle_relayed_message(
        &mut self,
        now_us: u64,
        sender: Sender,
        upstream: &Upstream,
        relay_id: MemberId,
        host: &mut impl Host,
    ) {
        if !self.replica.is_leader() {
            // This replica may be about to take over from the relay.
            return self.buffer_inputs(now_us, sender, upstream);
        }
        if !self.is_stale_claim(sender) {
            self.handle_player_message(now_us, sender, upstream, Some(relay_id), host);
        }
        if let Role::Leader(leader) = &mut self.role
            && let Some(target_id) =
                leader.relayed_players.take_majority_relay(now_us, self.inputs.iter_present(now_us))
        {
            tracing::debug!(?target_id, "transferring leadership to the replica that most players reach");
            _ = self.replica.transfer_leadership(now_us, Some(target_id), host);
        }
    }

    /// Takes in a player's message, direct or from the follower `relay_id`. Returns whether it had a rare effect.
    #[inline]
    fn handle_player_message(
        &mut self,
        now_us: u64,
        sender: Sender,
        upstream: &Upstream,
        relay_id: Option<MemberId>,
        host: &mut impl Host,
    ) -> bool {
        let mut has_changed = false;
        if upstream.witness.is_some() {
            has_changed |= self.cold.recovery.handle_report(sender, upstream, &self.replica, &self.committed);
        }
        let old_length = self.replica.get_log().get_length();
        if let (Role::Leader(leader), mut context) = self.split_role(now_us)
            && leader.sequencer.handle_upstream(&mut context, sender, upstream, host)
        {
            self.due_stages.insert(Stage::Sequence);
            has_changed |= self.replica.get_log().get_length() != old_length;
        }
        let arrival = self.get_arrival(now_us, host);
        let Some(history) = self.committed.get_history() else { return has_changed };
        let access = self.presence.get_access(now_us, arrival.queue_delay_us, history, sender);
        if matches!(access, Access::Refused(_)) {
            return has_changed;
        }
        if relay_id.is_none() {
            self.presence.handle_contact(arrival, sender.seats, &self.committed, &mut self.timers);
        }
        if is_epoch_ahead(upstream, &self.replica)
            && access == Access::Seated
            && is_witness(sender, &self.replica, &self.committed)
            && self.replica.exceed_epoch(now_us, upstream.epoch, host)
        {
            self.follow_log(now_us, host);
            return true;
        }
        if !self.replica.can_propose() && relay_id.is_none() {
            self.cold.relay.forward_message(arrival, sender, upstream, history, &self.replica, host);
        }
        if access == Access::Seated {
            has_changed |= upstream.has_finished && self.presence.mark_finished(sender.seats);
            // An ended room also serves sessions without a claim. Their checkpoints may be of a later epoch's log.
            has_changed |= sender.is_holder(history)
                && stable_prefix::handle_acknowledgement(
                    &mut self.replica,
                    upstream.epoch,
                    upstream.acknowledged_length,
                );
            has_changed |= self.release.handle_message(now_us, sender, history, &mut self.replica);
            match &mut self.role {
                Role::Leader(leader) => leader.relayed_players.handle_message(now_us, sender.seats, upstream, relay_id),
                Role::Follower(_) | Role::Ended(_) => self.buffer_inputs(now_us, sender, upstream),
            }
        }
        has_changed
    }

    /// Keeps a seated player's inputs on a replica that does not lead, in case it takes over.
    fn buffer_inputs(&mut self, now_us: u64, sender: Sender, upstream: &Upstream) {
        if let Some(history) = self.committed.get_history()
            && !history.has_ended()
            && sender.is_holder(history)
        {
            self.inputs.handle_upstream(now_us, history, sender, upstream);
        }
    }

    #[inline]
    fn get_arrival(&self, now_us: u64, host: &impl Host) -> Arrival {
        Arrival { now_us, queue_delay_us: host.get_client_queue_delay_us(), is_at_leader: self.role.is_leader() }
    }

    #[inline]
    fn get_newest_history(&self) -> Option<&History> {
        self.role.get_tail().or(self.committed.get_history())
    }

    #[inline]
    fn is_stale_claim(&self, sender: Sender) -> bool {
        self.get_newest_history().is_some_and(|history| sender.is_stale_claim(history))
    }
}
