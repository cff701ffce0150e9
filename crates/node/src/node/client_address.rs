//! Gathers the evidence on this node's client address, and reports what follows from it.

use std::net::IpAddr;

use framelog_cluster::ClientAddressState;
use framelog_replica_manager::{PLAYER_SILENCE_TIMEOUT_US, RepairMessage};

use super::Node;
use crate::room_table::SlotIndex;

/// The maintenance cycles without any playing player after which a voter reports that. They cover a new voter's handshakes.
const UNREACHED_CYCLE_LIMIT: u8 = 3;

impl Node {
    /// Compares the players of the room at `index` with those that its local replica hears. Call it once a second.
    pub(super) fn check_player_contact(&mut self, index: SlotIndex) {
        let (now_us, local_id) = (self.context.now_us, self.context.get_local().id);
        // Players do not know a learner.
        let Some(slot) = self.rooms.get_slot(index).filter(|slot| slot.room.get_replica().is_voter(local_id)) else {
            return;
        };
        // Silence says nothing about the address if the local socket drops datagrams, or one machine's link may.
        if self.context.degradation.get_client_queue_limit().is_some()
            || slot.room.has_remote_colocated_players(&self.context.get_host(slot.room_id))
        {
            slot.unreached_cycle_count = 0;
            return;
        }
        // A node that groups frames delays its players itself.
        if let Some(has_delayed_players) = slot.room.find_player_delay(now_us)
            && self.context.degradation.get_level() == 0.0
        {
            self.player_paths.record_room(has_delayed_players);
        }
        let seats_in_contact = slot.room.get_seats_in_contact(now_us.saturating_sub(PLAYER_SILENCE_TIMEOUT_US));
        let player_count = slot.get_summary().iter_playing_players().count();
        let no_contact_count =
            slot.get_summary().iter_playing_players().filter(|seats| !seats.is_subset(seats_in_contact)).count();
        self.reachability.record_playing_players(player_count, no_contact_count);
        slot.unreached_cycle_count = match seats_in_contact.is_empty() {
            true => slot.unreached_cycle_count.saturating_add(u8::from(player_count > 0)),
            false => 0,
        };
        if slot.unreached_cycle_count >= UNREACHED_CYCLE_LIMIT && player_count > 0 {
            for voter in slot.room.get_replica().get_members().filter(|voter| voter.id != local_id) {
                self.context.send_repair_message(voter, RepairMessage::UnreachedReplica { room_id: slot.room_id });
            }
        }
    }

    pub(super) fn check_for_duplicate_address(&mut self) {
        let local = self.context.get_local();
        let address = local.client_address.get_primary();
        let others = self.cluster.iter_running_members().filter(|member| member.id.node_id != local.id.node_id);
        let mut duplicates = others.filter(|member| member.client_address.get_primary() == address);
        self.reachability.set_duplicate(duplicates.clone().next().is_some());
        let is_on_other_host = |ip: IpAddr| !ip.is_loopback() && ip != local.peer_address.ip();
        self.reachability.set_loopback_duplicate(
            address.ip().is_loopback() && duplicates.any(|member| is_on_other_host(member.peer_address.ip())),
        );
    }

    pub(super) fn update_client_address_state(&mut self) {
        let (now_us, address) = (self.context.now_us, self.context.get_local().client_address.get_primary());
        if let Some(probe) = self.reachability.poll_probe(now_us) {
            self.context.client_datagrams.push(address, probe);
        }
        self.context.health.set_unusable_address(!self.reachability.can_accept_rooms(now_us));
        self.cluster.get_node_report().is_address_unproven = !self.reachability.is_address_proven();
        let state = self.reachability.get_state();
        if std::mem::replace(&mut self.cluster.get_node_report().client_address_state, state) == state {
            return;
        }
        match state {
            ClientAddressState::Usable => tracing::info!(%address, "the advertised client address is usable again"),
            ClientAddressState::Unreachable => tracing::error!(
                %address,
                "players reach other servers but not this one, so it gets no rooms; check --advertise and the firewall"
            ),
            ClientAddressState::Duplicate => tracing::error!(
                %address,
                "another server advertises the same client address, so this one gets no rooms; check --advertise"
            ),
        }
    }
}
