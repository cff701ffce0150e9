//! Gathers the evidence on this node's client address, and reports what follows from it.

use framelog_cluster::ClientAddressState;
use framelog_protocol::Slot as SeatSlot;

use super::Node;
use crate::room_table::Slot;

impl Node {
    pub(super) fn check_for_duplicate_address(&mut self) {
        let local = self.context.get_local();
        let mut others = self.cluster.iter_running_members().filter(|member| member.id.node_id != local.id.node_id);
        self.reachability.set_duplicate(
            others.any(|member| member.client_address.get_primary() == local.client_address.get_primary()),
        );
    }

    pub(super) fn update_client_address_state(&mut self) {
        let (now_us, address) = (self.context.now_us, self.context.get_local().client_address.get_primary());
        if let Some(probe) = self.reachability.poll_probe(now_us) {
            self.context.client_datagrams.push(address, probe);
        }
        self.context.health.has_unusable_address = !self.reachability.can_accept_rooms(now_us);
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

impl Slot {
    /// Returns how many tokens have an input in the newest frame, if the log grew in the last cycle.
    pub fn count_playing_players(&self) -> usize {
        let history = self.room.get_history().filter(|history| !history.has_ended() && self.length_samples.has_grown());
        history.filter(|history| history.get_frame_count() > 0).map_or(0, |history| {
            let has_input = |seat| matches!(history.get_slot(seat), SeatSlot::Input(_));
            history.get_creation().seat_groups.iter().filter(|seats| seats.iter().any(has_input)).count()
        })
    }
}
