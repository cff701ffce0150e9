//! The path of a client's datagram: classify its sender, then sequence, relay or buffer what it holds.

use std::net::SocketAddr;

use framelog_protocol::{ConnectionId, Hello, Member, MemberId, OpenError, Receipt, SeatSet, Upstream};

use super::Room;
use crate::colocation::has_local_players;
use crate::delivery::Opened;
use crate::message::Sender;
use crate::presence::{Access, Arrival};
use crate::role::Role;
use crate::sender::SenderClass;
use crate::timers::Timer;
use crate::{Host, Stage, StageSet};

/// A player's message, direct or from the follower `relay_id`.
#[derive(Clone, Copy)]
pub(super) struct PlayerMessage<'a> {
    pub sender: Sender,
    pub upstream: &'a Upstream<'a>,
    pub relay_id: Option<MemberId>,
}

impl Room {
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
        if self.presence.has_browser()
            && self
                .delivery
                .find_seats(connection_id)
                .is_some_and(|seats| self.is_late_return(now_us, seats, None, host))
        {
            return Ok(());
        }
        let (opened, message) = match self.delivery.open(connection_id, datagram) {
            Err(OpenError::Replayed) => return self.handle_duplicate(now_us, (source, connection_id), datagram, host),
            result => result?,
        };
        let origin = (source, connection_id, opened);
        // This arm gets its own copy of the path, in which most fields of the message are constants.
        match Upstream::decode_steady_form(message) {
            Some(upstream) => self.handle_opened_message(now_us, origin, upstream?, host),
            None => self.handle_full_message(now_us, origin, message, host),
        }
    }

    #[cold]
    fn handle_duplicate(
        &mut self,
        now_us: u64,
        origin: (SocketAddr, ConnectionId),
        datagram: &mut [u8],
        host: &mut impl Host,
    ) -> Result<(), OpenError> {
        let (result, needs_delivery) =
            self.delivery.receive_duplicate(now_us, origin, datagram, &mut self.timers, host);
        if needs_delivery {
            self.due_stages.insert(Stage::Deliver);
        }
        result
    }

    #[inline(never)]
    fn handle_full_message(
        &mut self,
        now_us: u64,
        origin: (SocketAddr, ConnectionId, Opened),
        message: &[u8],
        host: &mut impl Host,
    ) -> Result<(), OpenError> {
        self.handle_opened_message(now_us, origin, Upstream::decode(message)?, host)
    }

    /// Whatever a steady message passes through from here on is inlined, and a rare call gets a copy, as in `&{ *upstream }`. The
    /// message then stays in registers.
    #[inline(always)]
    fn handle_opened_message(
        &mut self,
        now_us: u64,
        (source, connection_id, opened): (SocketAddr, ConnectionId, Opened),
        mut upstream: Upstream,
        host: &mut impl Host,
    ) -> Result<(), OpenError> {
        let (sender, needs_delivery) =
            self.delivery.receive(now_us, (source, opened), &mut upstream, &self.committed, &mut self.timers, host);
        let upstream = &upstream;
        if upstream.is_transfer {
            self.handle_transfer(now_us, (connection_id, sender), upstream.actions, host);
            return Ok(());
        }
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
        if let Some(receipt) = upstream.get_receipt() {
            self.handle_receipt(now_us, sender.seats, receipt, host);
        }
        let message = PlayerMessage { sender, upstream, relay_id: None };
        if self.handle_player_message(now_us, message, host) == SenderClass::StaleClaimant {
            self.delivery.remove_connection(connection_id);
            return Err(OpenError::UnknownKey);
        }
        if upstream.wants_entries && matches!(self.role, Role::Follower(_)) {
            self.handle_hedge(now_us, sender.seats, host);
        }
        self.schedule_contact_report(now_us);
        Ok(())
    }

    /// Starts a failover from a suspected leader with colocated players, once they keep asking this follower for frames.
    /// One that pauses often would lose its rooms again and again, and their players would fill its machine's link.
    #[cold]
    fn handle_hedge(&mut self, now_us: u64, seats: SeatSet, host: &mut impl Host) {
        if let Some(leader_id) = self.replica.get_leader().map(|leader| leader.id)
            && host.has_colocated_players(leader_id)
            && self.cold.hedges.add_hedge(now_us, seats, host.get_last_contact_time_us(leader_id))
            && host.is_suspected(leader_id)
            && !host.is_pausing_often(leader_id)
        {
            self.update_replica(now_us, host, |replica, host| replica.leave_suspected_leader(now_us, host));
        }
    }

    /// Returns whether the current datagram of `seats` is to be discarded. It is not refused, because a slower connection
    /// of the same browser may have begun in time.
    pub(super) fn is_late_return(&self, now_us: u64, seats: SeatSet, hello: Option<&Hello>, host: &impl Host) -> bool {
        let arrival = self.get_arrival(now_us, host);
        self.presence.is_late_return(arrival, (host.get_gateway_header(), hello), seats, &self.committed)
    }

    /// Takes in a player's message from `relay`, which is a follower or a leader that is handing over.
    pub(super) fn handle_relayed_message(
        &mut self,
        now_us: u64,
        sender: Sender,
        upstream: &Upstream,
        relay: &Member,
        host: &mut impl Host,
    ) {
        if let Some(receipt) = upstream.get_receipt() {
            self.handle_receipt(now_us, sender.seats, receipt, host);
        }
        if !self.replica.is_leader() {
            // This replica may be about to take over from the relay.
            return self.buffer_inputs(now_us, sender, upstream);
        }
        self.handle_player_message(now_us, PlayerMessage { sender, upstream, relay_id: Some(relay.id) }, host);
        // A draining relay would hand the room back.
        let is_staying = |relay_id| !host.is_draining(relay_id);
        if let Role::Leader(leader) = &mut self.role
            && !has_local_players(self.committed.get_history(), host)
            && let Some(target_id) =
                leader.relayed_players.take_majority_relay(now_us, self.inputs.iter_present(now_us), is_staying)
        {
            tracing::debug!(?target_id, "transferring leadership to the replica that most players reach");
            _ = self.replica.transfer_leadership(now_us, Some(target_id), host);
        }
    }

    #[inline]
    pub(super) fn schedule_contact_report(&mut self, now_us: u64) {
        if self.timers.is_due(Timer::ContactReport, now_us) {
            self.due_stages.insert(Stage::Report);
        }
    }

    #[cold]
    fn handle_receipt(&mut self, now_us: u64, seats: SeatSet, receipt: Receipt, host: &mut impl Host) {
        let old_prefix = self.replica.find_missing_prefix();
        self.cold.receipts.handle_receipt(now_us, seats, receipt, &mut self.replica, host);
        if self.replica.find_missing_prefix() != old_prefix {
            self.due_stages.insert(StageSet::ALL_WORK);
            self.apply_committed_entries(now_us, host);
        }
    }

    /// Dispatches `message` by the class of its sender, and returns that class.
    #[inline(always)]
    fn handle_player_message(&mut self, now_us: u64, message: PlayerMessage, host: &mut impl Host) -> SenderClass {
        let class = message.sender.classify(self.committed.get_history(), self.role.get_tail());
        match class {
            SenderClass::Seated => {
                self.sequence_message(now_us, message, host);
                self.record_and_relay_message(now_us, message, host);
                self.accept_seated_message(now_us, message);
            }
            SenderClass::StaleClaimant => {}
            SenderClass::Claimant | SenderClass::Unseated => {
                let message = PlayerMessage { upstream: &{ *message.upstream }, ..message };
                if class == SenderClass::Unseated || self.admit_claim(now_us, message, host) {
                    self.handle_unseated_message(now_us, message, host);
                }
            }
        }
        class
    }

    /// Takes in the message of a session whose claim is not committed, whose seats are closed, or whose room has ended.
    #[cold]
    fn handle_unseated_message(&mut self, now_us: u64, message: PlayerMessage, host: &mut impl Host) {
        self.sequence_message(now_us, message, host);
        let Some(history) = self.committed.get_history() else { return };
        let access = self.presence.get_access(now_us, host.get_client_queue_delay_us(), history, message.sender);
        if !matches!(access, Access::Refused(_)) {
            self.record_and_relay_message(now_us, message, host);
        }
        if access == Access::Seated {
            self.accept_seated_message(now_us, message);
        }
    }

    /// Gives `message` to the sequencer, if this replica leads.
    #[inline(always)]
    fn sequence_message(&mut self, now_us: u64, message: PlayerMessage, host: &mut impl Host) {
        let old_length = self.replica.get_log().get_length();
        if let (Role::Leader(leader), mut context) = self.split_role(now_us)
            && leader.sequencer.handle_upstream(&mut context, message.sender, message.upstream, host)
        {
            let has_new_entry = self.replica.get_log().get_length() != old_length;
            self.due_stages.insert(if has_new_entry { StageSet::ALL_WORK } else { Stage::Sequence.into() });
        }
    }

    /// Counts a direct `message` as a contact, and forwards it if this replica cannot append entries.
    #[inline(always)]
    fn record_and_relay_message(&mut self, now_us: u64, message: PlayerMessage, host: &mut impl Host) {
        let PlayerMessage { sender, upstream, relay_id: None } = message else { return };
        let arrival = self.get_arrival(now_us, host);
        self.presence.handle_contact(arrival, sender.seats, &self.committed, &mut self.timers);
        if !self.replica.can_propose()
            && let Some(history) = self.committed.get_history()
        {
            self.relay.forward_message(arrival, sender, &{ *upstream }, history, &self.replica, host);
        }
    }

    #[inline(always)]
    fn accept_seated_message(&mut self, now_us: u64, PlayerMessage { sender, upstream, relay_id }: PlayerMessage) {
        if upstream.has_finished && self.presence.mark_finished(sender.seats, sender.generation) {
            self.due_stages.insert(StageSet::ALL_WORK);
        }
        match &mut self.role {
            Role::Leader(leader) => leader.relayed_players.handle_message(now_us, sender.seats, upstream, relay_id),
            Role::Follower(_) | Role::Ended(_) => self.buffer_inputs(now_us, sender, &{ *upstream }),
        }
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
    pub(super) fn get_arrival(&self, now_us: u64, host: &impl Host) -> Arrival {
        Arrival {
            now_us,
            queue_delay_us: host.get_client_queue_delay_us(),
            is_at_leader: self.role.is_leader(),
            schedule: self.schedule,
        }
    }
}
