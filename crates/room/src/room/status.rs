//! What the node reads of a room.

use framelog_protocol::{DecodeError, Entry, History, MemberId, SeatSet};
use framelog_replication::Replica;

use super::Room;
use crate::Host;
use crate::ages::Milestone;
use crate::colocation::has_remote_players;
use crate::role::Role;
use crate::timers::Timer;

impl Room {
    #[inline]
    pub fn get_replica(&self) -> &Replica {
        &self.replica
    }

    pub fn into_replica(self) -> Replica {
        self.replica
    }

    /// Returns the state after the committed entries, or `None` while entry 0 is not known to be committed.
    pub fn get_history(&self) -> Option<&History> {
        self.committed.get_history()
    }

    /// Returns a number that changes whenever the leader, the members or the phase may have.
    #[inline]
    pub fn get_status_version(&self) -> u32 {
        self.status_version
    }

    /// Returns when the end of the match was committed here.
    pub fn get_ended_us(&self) -> Option<u64> {
        self.committed.get_ended_us()
    }

    /// Returns whether this replica has no leader, and no end in its log, committed or not.
    pub fn lacks_leader_and_end(&self) -> bool {
        let log = self.replica.get_log();
        let is_end = |payload| matches!(Entry::decode(payload), Ok(Entry::Ended(_)));
        self.replica.get_leader().is_none()
            && !self.committed.has_ended()
            && !log.get_payloads(self.committed.get_length(), log.get_length()).any(is_end)
    }

    /// Returns since when this replica has known no leader.
    pub fn get_leaderless_since_us(&self) -> Option<u64> {
        self.leadership.get_leaderless_since_us()
    }

    /// Returns why the log is unusable, if it is. The replica must then be retired, and is restored from its peers.
    pub fn get_corruption(&self) -> Option<DecodeError> {
        self.committed.get_corruption()
    }

    pub fn get_connection_count(&self) -> usize {
        self.delivery.get_connection_count()
    }

    /// Returns the seats whose players this replica has heard on a connection since `since_us`.
    pub fn get_seats_in_contact(&self, since_us: u64) -> SeatSet {
        self.delivery.get_seats_in_contact(since_us)
    }

    /// Returns whether most players get their frames late, if this replica has led a running match for a while.
    pub fn find_player_delay(&mut self, now_us: u64) -> Option<bool> {
        let is_leading = matches!(&self.role, Role::Leader(leader) if !leader.is_taking_over(now_us));
        self.delivery.find_player_delay(now_us, self.committed.get_history().filter(|_| is_leading)?)
    }

    /// Returns whether the players run on the machine of another server, and so all depend on its link.
    pub fn has_remote_colocated_players(&self, host: &impl Host) -> bool {
        let preference = self.get_history().and_then(|history| history.get_creation().leader_preference.as_deref());
        preference.is_some_and(|preference| has_remote_players(preference, &self.replica, host))
    }

    /// Returns whether this leader is so new that players may still reach it only through its predecessor.
    pub fn is_taking_over(&self, now_us: u64) -> bool {
        matches!(&self.role, Role::Leader(leader) if leader.is_taking_over(now_us))
    }

    /// Returns whether a spectator may not be connected to the newest member yet, and so depend on the other follower.
    pub fn has_connecting_spectators(&self, now_us: u64) -> bool {
        self.delivery.has_pending_handshakes(now_us) && self.has_connected_spectators()
    }

    /// Returns whether this replica leads a present player through a follower, which another leader may not reach.
    pub fn has_relayed_players(&self, now_us: u64) -> bool {
        self.iter_relay_ids(now_us).next().is_some()
    }

    /// Iterates over the followers through which this leader hears present players.
    pub fn iter_relay_ids(&self, now_us: u64) -> impl Iterator<Item = MemberId> {
        let leader = if let Role::Leader(leader) = &self.role { Some(leader) } else { None };
        self.inputs.iter_present(now_us).filter_map(move |seats| leader?.relayed_players.find_relay(seats))
    }

    /// Returns whether this replica leads, and `relay_id` has begun to relay a player after `since_us`.
    pub fn has_new_relayed_player(&self, relay_id: MemberId, since_us: u64) -> bool {
        matches!(&self.role, Role::Leader(leader) if leader.relayed_players.has_new_player(relay_id, since_us))
    }

    /// Returns whether players recently needed this replica as a relay to `member_id`, which would hand leadership back.
    pub fn was_leader_unreached(&self, now_us: u64, member_id: MemberId) -> bool {
        self.relay.was_leader_unreached(now_us, member_id)
    }

    /// Returns whether a spectator is still receiving from this replica.
    pub fn has_active_spectators(&self) -> bool {
        self.timers.is_running(Timer::SpectatorDelivery)
    }

    /// Returns whether a spectator is connected, whichever replica streams to it.
    pub fn has_connected_spectators(&self) -> bool {
        self.delivery.has_spectators()
    }

    /// Returns whether this replica has had a spectator with a delay. After the last frame, that survives a restart.
    pub fn has_had_delayed_spectator(&self) -> bool {
        self.cold.final_delivery.has_delayed_spectator() || Milestone::LastFrame.get_stored_age_us(&self.replica) > 0
    }

    /// Returns whether a player whose game lacks the last frame may still be within its reconnect window.
    pub fn has_unfinished_players(&self, now_us: u64) -> bool {
        self.get_history().is_some_and(|history| self.presence.has_unfinished_players(now_us, history))
    }

    /// Returns whether the match has ended, and a spectator or a player who may still return lacks its last frames.
    /// Clients that keep sending and get no further count only for one reconnect window.
    pub fn has_undelivered_frames(&self, now_us: u64) -> bool {
        self.is_before_delivery_deadline(now_us)
            && (self.has_active_spectators() || self.has_unfinished_players(now_us))
    }

    /// Returns whether [`Self::has_undelivered_frames`] may hold at any replica. A spectator is active at only one.
    pub fn may_have_undelivered_frames(&self, now_us: u64) -> bool {
        self.is_before_delivery_deadline(now_us)
            && (self.has_connected_spectators() || self.has_unfinished_players(now_us))
    }

    fn is_before_delivery_deadline(&self, now_us: u64) -> bool {
        let window_us = self.get_history().map_or(0, |history| history.get_settings().get_reconnect_window_us());
        self.committed
            .get_ended_us()
            .is_some_and(|ended_us| now_us < self.cold.final_delivery.get_deadline_us(ended_us, window_us))
    }

    /// Returns the log length that includes the end of the room, once that is committed.
    pub fn get_end_length(&self) -> Option<u32> {
        self.committed.has_ended().then(|| self.committed.get_deliverable_length())
    }
}
