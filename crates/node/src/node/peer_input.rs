//! Datagrams from the peer socket.

use std::net::SocketAddr;

use framelog_peer::PeerMessage;
use framelog_protocol::{DecodeError, Member, MemberId, OpenError, Reader, RoomId};
use framelog_replica_manager::RepairMessage;
use framelog_replication::{AppendBatch, Envelope, Replica, RoomState};
use framelog_room::Room;

use super::Node;

impl Node {
    /// Takes in a datagram from the peer socket, which it decrypts in place.
    pub fn handle_peer_datagram(&mut self, now_us: u64, source: SocketAddr, datagram: &mut [u8]) {
        self.begin_call(now_us);
        if !self.has_peer_contact() {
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
        let Some(datagram) = self.context.transport.open(now_us, datagram)? else { return Ok(()) };
        let (local_id, sender) = (self.context.get_local().id, &datagram.sender);
        let (mut reader, mut target) = (Reader::new(datagram.messages), Some(local_id));
        let mut datagram_result = Ok(());
        while !reader.is_empty() {
            let mut result = Ok(());
            match (PeerMessage::decode(&mut reader)?, target) {
                (PeerMessage::Heartbeat(heartbeat), ..) => {
                    let context = &mut self.context;
                    context.transport.handle_heartbeat(now_us, &datagram, &heartbeat);
                    if context.transport.is_rolled_back() {
                        break;
                    }
                    if datagram.is_link_lossy || heartbeat.reports_loss {
                        context.detector.handle_link_loss(now_us, sender.id, datagram.has_heavy_loss);
                    }
                    context.detector.handle_heartbeat(now_us, sender, &heartbeat);
                    self.notify_liveness_changes();
                }
                // An address may have passed to another node, which must not answer for this one.
                (PeerMessage::Target(member_id), ..) => {
                    target = (member_id.node_id == local_id.node_id).then_some(member_id)
                }
                (PeerMessage::AppendBatch(bytes), Some(target)) if target == local_id => {
                    result = self.handle_append_batch(sender, bytes)
                }
                (PeerMessage::BatchAcknowledgement(bytes), Some(target)) if target == local_id => {
                    result = self.handle_batch_acknowledgement(sender.id, bytes)
                }
                (PeerMessage::Log(room_id, bytes), Some(target)) => {
                    self.handle_log_message(
                        now_us,
                        room_id,
                        Envelope { sender, is_for_this_boot: target == local_id, bytes },
                    );
                }
                (PeerMessage::Room(room_id, bytes), Some(_)) => {
                    result = self.handle_room_message(now_us, room_id, sender, bytes)
                }
                (PeerMessage::History(room_id, bytes), Some(_)) => {
                    let (history, mut host) = self.split_history();
                    result = history.handle_message(room_id, sender, bytes, &mut host)
                }
                (PeerMessage::Repair(bytes), Some(target)) if target == local_id => {
                    result = RepairMessage::decode(&mut Reader::new(bytes)).map(|message| {
                        self.run_manager(|manager, view, cluster| {
                            manager.handle_message(view, cluster, sender, message)
                        })
                    });
                }
                (PeerMessage::Hello(datagram), _) => self.handle_forwarded_hello(sender, datagram),
                (PeerMessage::Cluster(bytes), _) => {
                    let (cluster, mut host) = self.split_cluster();
                    cluster.handle_message(now_us, &mut host, sender, bytes);
                }
                // The message is for another node or boot, only for the transport, or of a later release.
                _ => {}
            }
            // A component may not know an inner kind of a later release. That must not cost the messages after it.
            datagram_result = datagram_result.and(result);
        }
        Ok(datagram_result?)
    }

    fn handle_append_batch(&mut self, sender: &Member, bytes: &[u8]) -> Result<(), DecodeError> {
        let batch = AppendBatch::decode(bytes)?;
        self.rooms.prefetch_appends(batch.get_appends());
        let acknowledgement = batch.apply(|append| self.rooms.handle_append(sender.id, append, &mut self.context));
        self.context.batches.acknowledgements.push(self.context.wal.get_newest_sequence(), sender, acknowledgement);
        Ok(())
    }

    fn handle_batch_acknowledgement(&mut self, sender_id: MemberId, bytes: &[u8]) -> Result<(), DecodeError> {
        let appends = self.context.batches.sender.handle_acknowledgement(sender_id, bytes)?;
        self.rooms.handle_append_results(sender_id, &appends, &mut self.context);
        Ok(())
    }

    fn handle_log_message(&mut self, now_us: u64, room_id: RoomId, envelope: Envelope) {
        if let Some(index) = self.rooms.find_index(room_id) {
            self.send_record_age(index, Some(envelope.sender));
            self.rooms.update_room(index, &mut self.context, |room, host| {
                room.update_replica(now_us, host, |replica, host| {
                    replica.handle_message(now_us, envelope, host);
                    replica.assign_handle(&mut host.context.batches.handles, index);
                })
            });
        } else if !self.rooms.is_full() {
            let base_sequence = self.context.wal.get_open_sequence();
            let is_refusing_replicas = self.manager.is_refusing_replica(now_us, &envelope);
            let host = &mut self.context.get_host(room_id);
            let state = match self.rooms.tombstones.get_mut(&room_id) {
                Some(slot) => {
                    let replica = slot.tombstone.handle_message(now_us, envelope, host);
                    self.rooms.tombstones.index_former_members(room_id);
                    replica.map(Box::new).map(RoomState::Replica)
                }
                None if is_refusing_replicas => None,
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
        if let Some(age_s) = Room::decode_record_age(bytes) {
            self.handle_record_age(room_id, age_s);
        } else if let Some(index) = self.rooms.find_index(room_id)
            && let Some(slot) = self.rooms.get_slot(index)
        {
            slot.room.handle_room_message(now_us, sender, bytes, &mut self.context.get_host(room_id))?;
            if !(slot.room.is_passive_message(now_us, bytes) && self.rooms.is_dense()) {
                self.rooms.mark_pending(index);
            }
        }
        Ok(())
    }
}
