//! Cache hints for a batch of datagrams. Each step follows pointers that the step before has loaded, starting from
//! the `Room` itself.

use framelog_protocol::{ConnectionId, prefetch};

use super::Room;

impl Room {
    /// Loads what any step of this replica touches.
    #[inline]
    pub fn prefetch_state(&self) {
        self.replica.prefetch();
        self.committed.iter().for_each(|history| prefetch(history.get_latest_inputs()));
        if let Some(sequencer) = &self.sequencer {
            prefetch(sequencer.as_ref());
            self.committed.iter().for_each(|history| prefetch(history.get_seats()));
            prefetch(self.seats.players.as_slice());
            self.seats.inputs.iter().for_each(|inputs| prefetch(inputs.as_ref()));
            self.connections.prefetch_ids();
        }
    }

    /// Loads the connections that [`Room::advance`] may send on.
    #[inline]
    pub fn prefetch_players(&self) {
        if self.players_active_until_us != 0 {
            self.connections.prefetch_players();
        }
    }

    /// Loads what a datagram on `connection_id` touches. It follows [`Room::prefetch_state`].
    #[inline]
    pub fn prefetch_connection(&self, connection_id: ConnectionId) {
        self.connections.prefetch_connection(connection_id);
        if let (Some(sequencer), Some(inputs)) = (&self.sequencer, &self.seats.inputs) {
            prefetch(sequencer.tail.get_latest_inputs());
            prefetch(sequencer.tail.get_seats());
            inputs.prefetch_frame(sequencer.tail.get_frame_count());
        }
    }
}
