//! Datagrams from the peer socket.

use std::net::SocketAddr;

use arrayvec::ArrayVec;
use framelog_protocol::{DecodeError, Member, MemberId, OpenError, Reader, RoomId};
use framelog_replication::{Envelope, Replica, RoomState};
use framelog_room::Stage;

use super::Node;
use crate::peer_message::PeerMessage;
use crate::room_table::SlotIndex;

/// About as many acknowledgements as one datagram holds.
const MAX_PREFETCH_COUNT: usize = 80;

impl Node {
    /// Takes in a datagram from the peer socket, which it decrypts in place.
    pub fn handle_peer_datagram(&mut self, now_us: u64, source: SocketAddr, datagram: &mut [u8]) {
        self.begin_call(now_us);
        if !self.context.wal.is_boot_durable() || self.context.transport.is_rolled_back() {
            return;
        }
        let Err(error) = self.handle_peer_messages(now_us, datagram) else { return self.advance_handshake(now_us) };
        let counters = &mut self.context.counters;
        counters.rejected_peer_datagram_total += 1;
        if matches!(error, OpenError::UnknownKey | OpenError::Malformed(DecodeError::UnsupportedVersion { .. })) {
            counters.incompatible_peer_datagram_total += 1;
            if counters.incompatible_peer_datagram_total.is_power_of_two() {
                tracing::warn!(%source, %error, total = counters.incompatible_peer_datagram_total, "discarding a peer's datagram");
            }
        }
    }

    fn handle_peer_messages(&mut self, now_us: u64, datagram: &mut [u8]) -> Result<(), OpenError> {
        let (link_id, mut sender, plaintext) = self.context.transport.open(now_us, datagram)?;
        let local = *self.context.get_local();
        self.prefetch_rooms(plaintext);
        let mut reader = Reader::new(plaintext);
        let mut target: Option<MemberId> = None;
        while !reader.is_empty() {
            match (PeerMessage::decode(&mut reader)?, &sender, target) {
                (PeerMessage::Heartbeat(heartbeat), ..) => {
                    let context = &mut self.context;
                    context.transport.handle_heartbeat(now_us, &link_id, &heartbeat);
                    if context.transport.is_rolled_back() {
                        break;
                    }
                    context.detector.handle_heartbeat(now_us, &local, &heartbeat, &mut context.counters);
                    sender = Some(heartbeat.sender);
                    self.notify_liveness_changes();
                }
                // An address may have passed to another node, which must not answer for this one.
                (PeerMessage::Target(member_id), ..) => {
                    target = (member_id.node_id == local.id.node_id).then_some(member_id)
                }
                (PeerMessage::Log(room_id, bytes), Some(sender), Some(target)) => {
                    self.handle_log_message(
                        now_us,
                        room_id,
                        Envelope { sender, is_for_this_boot: target == local.id, bytes },
                    );
                }
                (PeerMessage::Room(room_id, bytes), Some(sender), Some(_)) => {
                    self.handle_room_message(now_us, room_id, sender, bytes)?
                }
                (PeerMessage::History(room_id, bytes), Some(sender), Some(_)) => {
                    self.history.handle_message((room_id, sender, bytes), &mut self.context, &mut self.rooms)?
                }
                (PeerMessage::Repair(bytes), Some(sender), Some(target)) if target == local.id => {
                    self.handle_repair_message(sender, bytes)?
                }
                (PeerMessage::Hello(datagram), Some(sender), _) => self.handle_forwarded_hello(sender, datagram),
                (PeerMessage::Cluster(bytes), Some(sender), _) => {
                    let (cluster, mut host) = self.split_cluster();
                    cluster.handle_message(now_us, &mut host, sender, bytes);
                }
                // The link's first heartbeat was lost, or the message is for another node.
                _ => {}
            }
        }
        Ok(())
    }

    /// Starts to load the rooms that a datagram names, so that their cache misses overlap.
    fn prefetch_rooms(&self, plaintext: &[u8]) {
        let mut reader = Reader::new(plaintext);
        let indices: ArrayVec<SlotIndex, MAX_PREFETCH_COUNT> =
            std::iter::from_fn(|| PeerMessage::decode(&mut reader).ok())
                .filter_map(|message| {
                    if let PeerMessage::Log(room_id, _) = message { self.rooms.find_index(room_id) } else { None }
                })
                .take(MAX_PREFETCH_COUNT)
                .collect();
        let rooms = || indices.iter().filter_map(|index| self.rooms.get_room(*index));
        rooms().for_each(|room| room.prefetch_fields(Stage::Replicate));
        rooms().for_each(|room| room.prefetch_heap(Stage::Replicate));
    }

    #[inline]
    fn handle_log_message(&mut self, now_us: u64, room_id: RoomId, envelope: Envelope) {
        if let Some(index) = self.rooms.find_index(room_id) {
            self.rooms.update_room(index, &mut self.context, |room, host| {
                room.update_replica(now_us, host, |replica, host| replica.handle_message(now_us, envelope, host))
            });
        } else if !self.rooms.is_full() {
            let base_sequence = self.context.wal.get_open_sequence();
            let host = &mut self.context.get_host(room_id);
            let state = match self.rooms.tombstones.get_mut(&room_id) {
                Some(slot) => {
                    slot.tombstone.handle_message(now_us, envelope, host).map(Box::new).map(RoomState::Replica)
                }
                None => Replica::handle_unknown_room(now_us, envelope, host),
            };
            if let Some(state) = state {
                self.rooms.insert_state(&mut self.context, room_id, state, base_sequence);
            }
        }
    }

    fn handle_room_message(
        &mut self,
        now_us: u64,
        room_id: RoomId,
        sender: &Member,
        bytes: &[u8],
    ) -> Result<(), DecodeError> {
        if let Some(index) = self.rooms.find_index(room_id)
            && let Some(slot) = self.rooms.get_slot(index)
        {
            slot.room.handle_room_message(now_us, sender, bytes, &mut self.context.get_host(room_id))?;
            self.rooms.mark_pending(index);
        }
        Ok(())
    }
}
