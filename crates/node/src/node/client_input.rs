//! Datagrams from the client socket.

use std::net::SocketAddr;

use framelog_protocol::{
    ConnectionId, DatagramQueue, DecodeError, Hello, HelloReply, OpenError, PacketKind, Refusal,
    UPSTREAM_OVERHEAD_BYTES, encode_version_mismatch,
};
use framelog_room::{CONNECTION_SERIAL_BITS, Stage};
use rand::Rng;

use super::Node;

impl Node {
    /// Takes in and clears a batch of datagrams, each with its source. Their cache misses overlap, so this is faster
    /// than [`Node::handle_client_datagram`] for each.
    pub fn handle_client_datagrams(&mut self, now_us: u64, datagrams: &mut DatagramQueue) {
        let connection_ids = || datagrams.iter().filter_map(|(_, datagram)| ConnectionId::from_datagram(datagram).ok());
        let rooms =
            || connection_ids().filter_map(|id| Some((self.rooms.get_room(id.0 >> CONNECTION_SERIAL_BITS)?, id)));
        rooms().for_each(|(room, _)| room.prefetch_fields(Stage::Sequence));
        rooms().for_each(|(room, id)| room.prefetch_connection(id));
        for index in 0..datagrams.len() {
            let (source, datagram) = datagrams.get_mut(index).expect("the index is below the length");
            self.handle_client_datagram(now_us, source, datagram);
        }
        datagrams.clear();
    }

    /// Notes whether the read that started at `now_us` left datagrams in the client socket. Call it after each read,
    /// even one that found none: a seat expires only once the socket has been read up to the end of its window.
    pub fn set_client_backlog(&mut self, now_us: u64, has_backlog: bool) {
        self.context.client_queue.finish_read(now_us, has_backlog);
    }

    /// Takes in a datagram from the client socket, which it may decrypt in place.
    #[inline]
    pub fn handle_client_datagram(&mut self, now_us: u64, source: SocketAddr, datagram: &mut [u8]) {
        self.begin_call(now_us);
        self.context.client_queue.count_datagram();
        let result = match PacketKind::from_datagram(datagram) {
            Some(PacketKind::Hello) => self.handle_hello(now_us, source, datagram),
            None if self.reachability.handle_probe(datagram) => Ok(()),
            _ => self.handle_upstream(now_us, source, datagram),
        };
        if result == Err(OpenError::UnknownKey)
            && datagram.len() >= UPSTREAM_OVERHEAD_BYTES
            && let Ok(connection_id) = ConnectionId::from_datagram(datagram)
            && self.context.take_notice_budget()
        {
            self.context.client_datagrams.push(source, &connection_id.encode_unknown_notice());
        }
        self.context.counters.rejected_client_datagram_total += u64::from(result.is_err());
    }

    #[inline]
    fn handle_upstream(&mut self, now_us: u64, source: SocketAddr, datagram: &mut [u8]) -> Result<(), OpenError> {
        let connection_id = ConnectionId::from_datagram(datagram)?;
        let index = connection_id.0 >> CONNECTION_SERIAL_BITS;
        let slot = self.rooms.get_slot(index).ok_or(OpenError::UnknownKey)?;
        let host = &mut self.context.get_host(slot.room_id);
        let result = slot.room.handle_upstream(now_us, source, connection_id, datagram, host);
        let stages = slot.room.take_due_stages();
        self.rooms.scheduler.queue_stages(index, stages);
        result.inspect(|()| self.reachability.record_client_message())
    }

    /// Returns false if this node has no replica of the room.
    pub(super) fn deliver_hello(&mut self, now_us: u64, source: SocketAddr, hello: &Hello) -> bool {
        let Some(index) = self.rooms.find_index(hello.room_id) else { return false };
        let Some(slot) = self.rooms.get_slot(index) else { return false };
        let id_prefix = index << CONNECTION_SERIAL_BITS;
        slot.room.handle_hello(now_us, source, hello, id_prefix, &mut self.context.get_host(hello.room_id));
        let stages = slot.room.take_due_stages();
        self.rooms.scheduler.queue_stages(index, stages);
        true
    }

    fn handle_hello(&mut self, now_us: u64, source: SocketAddr, datagram: &[u8]) -> Result<(), OpenError> {
        let hello = Hello::open(&self.context.key_ring, datagram).inspect_err(|error| {
            if matches!(error, OpenError::Malformed(DecodeError::UnsupportedVersion { .. })) {
                self.context.client_datagrams.push(source, &encode_version_mismatch());
            }
        })?;
        let room_id = hello.room_id;
        if self.deliver_hello(now_us, source, &hello) {
            return Ok(());
        }
        let reply = if self.rooms.tombstones.get(&room_id).is_some_and(|slot| slot.tombstone.is_ended()) {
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
}
