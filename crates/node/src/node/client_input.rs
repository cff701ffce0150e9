//! The client datagrams that belong to no connection: pings, hellos, and those of a connection that is gone.

use std::net::SocketAddr;

use framelog_peer::PeerMessage;
use framelog_protocol::{
    ConnectionId, DecodeError, GatewayHeader, Hello, HelloReply, Member, OpenError, Refusal, RoomId,
    UPSTREAM_OVERHEAD_BYTES, encode_pong, encode_unknown_secret_notice, encode_version_mismatch,
};
use framelog_replica_manager::Action;
use framelog_replica_manager::must_refuse_clients;
use framelog_room::CONNECTION_SERIAL_BITS;
use rand::Rng;

use super::Node;

impl Node {
    /// Counts a datagram that failed with `error`, and tells its sender if the connection is unknown.
    #[cold]
    pub(super) fn reject_client_datagram(&mut self, source: SocketAddr, datagram: &[u8], error: OpenError) {
        if error == OpenError::UnknownKey
            && datagram.len() >= UPSTREAM_OVERHEAD_BYTES
            && let Ok(connection_id) = ConnectionId::from_datagram(datagram)
            && self.context.take_notice_budget()
        {
            self.context.client_datagrams.push(source, &connection_id.encode_unknown_notice());
        }
        self.context.counters.rejected_client_datagram_total += 1;
    }

    #[cold]
    pub(super) fn handle_ping(&mut self, source: SocketAddr, datagram: &[u8]) -> Result<(), OpenError> {
        let pong = encode_pong(datagram)?;
        if self.context.take_ping_budget() {
            self.context.client_datagrams.push(source, &pong);
        }
        Ok(())
    }

    /// Returns false if this node has no replica of the room.
    fn deliver_hello(&mut self, now_us: u64, source: SocketAddr, hello: &Hello) -> bool {
        let Some(index) = self.rooms.find_index(hello.room_id) else { return false };
        let Some(slot) = self.rooms.get_slot(index) else { return false };
        let id_prefix = index << CONNECTION_SERIAL_BITS;
        slot.room.handle_hello(now_us, source, hello, id_prefix, &mut self.context.get_host(hello.room_id));
        let stages = slot.room.take_due_stages();
        self.rooms.scheduler.queue_stages(index, stages);
        true
    }

    pub(super) fn handle_hello(&mut self, now_us: u64, source: SocketAddr, datagram: &[u8]) -> Result<(), OpenError> {
        let mut hello = Hello::open(&self.context.key_ring, datagram).inspect_err(|error| {
            if matches!(error, OpenError::Malformed(DecodeError::UnsupportedVersion { .. })) {
                self.context.client_datagrams.push(source, &encode_version_mismatch());
            } else if *error == OpenError::UnknownKey
                && let Ok(notice) = encode_unknown_secret_notice(datagram)
                && self.context.take_notice_budget()
            {
                self.context.client_datagrams.push(source, &notice);
            }
        })?;
        let room_id = hello.room_id;
        // It still counts as a contact, so the seat is kept until the client's next attempt.
        hello.is_contact_only = hello.is_contact_only || !self.context.take_handshake_budget(room_id);
        let is_lost =
            self.rooms.find_room(room_id).is_some_and(|room| must_refuse_clients(now_us, &self.cluster, room_id, room));
        if !is_lost && self.deliver_hello(now_us, source, &hello) {
            return Ok(());
        }
        let reply = if is_lost {
            HelloReply::Refused(Refusal::RoomLost)
        } else if self.rooms.tombstones.get(&room_id).is_some_and(|slot| slot.tombstone.is_ended()) {
            HelloReply::Refused(Refusal::RoomEnded)
        } else {
            self.locations.pending_hellos.insert(
                now_us,
                &hello,
                datagram,
                self.context.client_queue.get_delay_us(now_us),
            );
            self.locations.reply_or_start_search(now_us, room_id, &mut self.cluster)
        };
        let server_nonce = self.context.random.random();
        self.context.client_datagrams.push_with(source, |buffer| hello.seal_reply(&server_nonce, &reply, buffer));
        Ok(())
    }

    pub(super) fn handle_forwarded_hello(&mut self, sender: &Member, datagram: &[u8]) {
        if let Ok(mut hello) = Hello::open(&self.context.key_ring, datagram) {
            hello.is_contact_only = true;
            // The sender does not pass on its gateway's header.
            self.context.gateway_header = Some(GatewayHeader::NewConnection { round_trip_ms: u16::MAX });
            self.deliver_hello(self.context.now_us, sender.client_address.get_primary(), &hello);
            self.context.gateway_header = None;
            self.run_manager(|manager, view, cluster| {
                manager.handle_forwarded_hello(view, cluster, hello.room_id, sender)
            });
            self.connect_empty_voter(hello.room_id, sender, datagram);
        }
    }

    /// A voter forwards hellos if it has had no link to the leader since the room's creation. The other follower passes
    /// them on, and so gets the leadership, under which that voter receives the log and relays.
    fn connect_empty_voter(&mut self, room_id: RoomId, sender: &Member, datagram: &[u8]) -> Option<()> {
        let (now_us, room) = (self.context.now_us, self.rooms.find_room(room_id)?);
        let replica = room.get_replica();
        let leader = replica.get_leader().filter(|leader| leader.id != sender.id && replica.is_voter(sender.id))?;
        if !replica.is_leader() {
            self.context.send_message(leader, PeerMessage::Hello(datagram));
        } else if replica.get_members().any(|voter| self.context.detector.is_suspected(voter.id))
            && !room.is_taking_over(now_us)
            && room.can_plan_transfer(sender.id)
        {
            self.apply_action(Action::TransferLeadership { room_id, target_id: sender.id });
        }
        Some(())
    }
}
