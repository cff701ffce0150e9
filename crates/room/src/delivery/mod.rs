//! The clients' connections: who is told what, and who gets entries from this replica.

mod congestion;
mod connection;
mod connection_table;
mod gap_repairs;
mod link_meter;
mod path;
mod send_window;
mod snapshots;
pub(crate) mod spectators;
mod takeover;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;

use framelog_protocol::{
    ConnectionId, Downstream, Grant, HandshakeNonce, Hello, History, LinkSample, OpenError, Refusal, ReplicaList,
    ReplicaRole, SeatSet, SessionId, Upstream, apply_frame_groups,
};
use framelog_replication::{Replica, Role};

use self::congestion::{MAX_GROUPED_INPUT_BYTES, QueueState, SharedCongestion};
use self::connection::{Connection, Offer, OpenedDatagram};
pub use self::connection_table::CONNECTION_SERIAL_BITS;
use self::connection_table::ConnectionTable;
pub(crate) use self::connection_table::{MAX_NEWCOMER_AGE_MS, refuse_hello};
pub(crate) use self::snapshots::SnapshotCache;
use self::takeover::Takeover;
use crate::Host;
use crate::colocation::find_remote_player_host;
use crate::committed::CommittedLog;
use crate::message::{ClientKind, Sender, SessionKey};
use crate::presence::{Access, Presence};
use crate::sequencer::Schedule;
use crate::timers::{Timer, Timers};

/// The longest time between two passes over a room's spectators.
const SPECTATOR_ROUND_US: u64 = 5_000;
/// No stream outlasts its latest request by this long, at any tick rate.
const ACTIVITY_TIMEOUT_US: u64 = 2_500_000;
/// A room that is further behind its schedule is paused. A client's queue of inputs covers this.
const MAX_LAG_US: u64 = 700_000;

/// What the room has for its clients.
pub(crate) struct DeliveryView<'a> {
    pub replica: &'a Replica,
    pub committed: &'a CommittedLog,
    pub presence: &'a Presence,
    pub schedule: Option<Schedule>,
    /// Whether players get entries without asking for a relay.
    pub serves_players: bool,
    /// The leader leaves spectators to the followers, so that they cannot delay its frames.
    pub serves_spectators: bool,
    pub status_version: u32,
    pub unavailable_s: u32,
}

impl DeliveryView<'_> {
    /// Returns the part of an offer that is the same for all clients.
    #[inline]
    fn build_offer(&self) -> Offer<'_> {
        let replica = self.replica;
        let status = Downstream {
            role: match replica.get_role() {
                Role::Leader => ReplicaRole::Leader,
                Role::Follower => ReplicaRole::Follower,
                Role::Candidate | Role::Removed => ReplicaRole::Leaderless,
            },
            epoch: replica.get_committed_epoch(),
            term: replica.get_ballot().term,
            unavailable_s: self.unavailable_s,
            ..Downstream::default()
        };
        Offer { status, replica, visible_length: 0, schedule: self.schedule, cached_receipt: None }
    }

    /// Lets a leader's `status` ask the players for only the datagrams that it needs and can afford.
    #[inline]
    fn request_less_traffic(&self, status: &mut Downstream, group_duration_us: u64, host: &impl Host) {
        let Some(history) = self.committed.get_history().filter(|_| self.replica.is_leader()) else { return };
        let frame_count = apply_frame_groups(history.get_settings(), group_duration_us).frames_per_datagram;
        status.frames_per_datagram =
            (frame_count > history.get_settings().frames_per_datagram).then_some(frame_count as u8);
        // A failover takes both other replicas.
        let is_failover_impossible =
            || self.replica.get_members().filter(|member| !host.is_suspected(member.id)).count() < 3;
        status.declines_copies =
            status.frames_per_datagram.is_some() || (host.has_lasting_suspicion() && is_failover_impossible());
    }

    /// Returns whether the room is far behind `schedule`, which will then move. A client that starts its clock on it
    /// would take the other entries of its backlog for frames of the pause, and sample inputs beyond those.
    /// After a jump of the local clock, any client would sample inputs for the frames of that jump.
    #[cold]
    fn is_paused(&self, now_us: u64, schedule: Schedule) -> bool {
        self.committed.get_history().is_some_and(|history| {
            now_us.saturating_sub(schedule.get_due_us(history.get_settings(), history.get_frame_count())) > MAX_LAG_US
        })
    }

    /// Sets the part of `offer` that depends on the client.
    #[inline]
    fn address_offer(&self, offer: &mut Offer, connection: &Connection, access: Access, visible_length: u32) {
        let version = (self.status_version % 255) as u8 + 1;
        // An ended room may have no leader, and the client then has no primary to ask for a snapshot.
        let is_withheld = connection.is_awaiting_snapshot()
            && self.committed.get_snapshot_index().is_some()
            && !self.committed.has_ended();
        offer.status.is_seated = access == Access::Seated;
        offer.status.refusal = if let Access::Refused(refusal) = access { Some(refusal) } else { None };
        offer.visible_length = if is_withheld { 0 } else { visible_length };
        offer.status.replicas = None;
        if connection.needs_replica_list(version) {
            offer.status.replicas = Some(self.build_replica_list(version));
        }
    }

    #[cold]
    fn build_replica_list(&self, version: u8) -> ReplicaList {
        let replica = self.replica;
        let members = replica.get_leader().into_iter().chain(replica.get_successor()).chain(replica.get_members());
        ReplicaList { version, addresses: members.map(|member| member.client_address).collect() }
    }
}

/// An authentic datagram, and the index of its connection.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Opened {
    index: usize,
    datagram: OpenedDatagram,
}

#[derive(Debug, Default)]
pub(crate) struct Delivery {
    connections: ConnectionTable,
    /// Until this time some player wants entries from this replica, or an answer.
    players_active_until_us: Option<u64>,
    takeover: Takeover,
    congestion: SharedCongestion,
}

impl Delivery {
    pub fn get_connection_count(&self) -> usize {
        self.connections.get_count()
    }

    pub fn get_seats_in_contact(&self, since_us: u64) -> SeatSet {
        self.connections.get_seats_in_contact(since_us)
    }

    /// Returns whether most of the players who ask for entries get them late, unless none asks.
    pub fn find_player_delay(&mut self, now_us: u64, history: &History) -> Option<bool> {
        let players = self.connections.get_players().iter().filter(|player| player.get_request_us(now_us).is_some());
        let due_length = congestion::get_due_length(history);
        let (count, delayed_count) =
            (players.clone().count(), players.filter(|player| player.is_delayed(due_length)).count());
        (count > 0).then(|| 2 * delayed_count > count || self.congestion.get_group_duration_us() > 0)
    }

    /// Returns the time that a group of frames should span because of the players' own links, or 0.
    #[inline]
    pub fn get_group_duration_us(&self) -> u64 {
        self.congestion.get_group_duration_us()
    }

    /// Takes in that the players run on another server's machine, and cross its link to reach this leader.
    pub fn expect_congestion(&mut self) {
        self.congestion.expect_congestion();
    }

    pub fn has_spectators(&self) -> bool {
        self.connections.has_spectators()
    }

    #[inline]
    pub fn prefetch_players(&self) {
        if self.players_active_until_us.is_some() {
            self.connections.prefetch_players();
        }
    }

    #[inline]
    pub fn prefetch_connection(&self, id: ConnectionId) {
        self.connections.prefetch_connection(id);
    }

    /// Welcomes `hello` unless it is contact-only. `claim_count` is the number of claims of its seats that this replica
    /// knows of. Returns the server nonce of a new connection.
    pub fn handle_hello(
        &mut self,
        now_us: u64,
        source: SocketAddr,
        hello: &Hello,
        id_prefix: u32,
        claim_count: u8,
        host: &mut impl Host,
    ) -> Option<HandshakeNonce> {
        if hello.is_contact_only {
            self.connections.handle_confirmation(now_us, source, hello, host);
            return None;
        }
        self.connections.accept(now_us, source, hello, id_prefix, claim_count, host)
    }

    /// Opens `datagram` in place, and returns its message for [`Self::receive`].
    #[inline]
    pub fn open<'a>(&mut self, id: ConnectionId, datagram: &'a mut [u8]) -> Result<(Opened, &'a [u8]), OpenError> {
        let index = self.connections.find_index(id).ok_or(OpenError::UnknownKey)?;
        let (datagram, message) = self.connections.get(index).open(datagram)?;
        Ok((Opened { index, datagram }, message))
    }

    /// Takes in what concerns the connection of the message that was opened last. Returns its sender, and whether that is due
    /// an answer or entries.
    #[inline(always)]
    pub fn receive(
        &mut self,
        now_us: u64,
        (source, Opened { index, datagram }): (SocketAddr, Opened),
        upstream: &mut Upstream,
        committed: &CommittedLog,
        timers: &mut Timers,
        host: &mut impl Host,
    ) -> (Sender, bool) {
        let group_duration_us = self.get_group_duration_us().max(host.get_group_duration_us());
        let connection = self.connections.get(index);
        let settings =
            committed.get_history().map(|history| apply_frame_groups(history.get_settings(), group_duration_us));
        connection.receive(now_us, source, datagram, upstream, settings.as_ref(), host);
        let timeout_us = if upstream.wants_entries { ACTIVITY_TIMEOUT_US } else { 1 };
        let is_spectator = connection.is_spectator();
        let needs_delivery =
            connection.needs_delivery(if upstream.wants_entries { committed.get_deliverable_length() } else { 0 });
        let sender = connection.get_sender();
        self.mark_active(now_us, is_spectator, timeout_us, timers);
        (sender, needs_delivery)
    }

    /// Takes in a datagram that [`Self::open`] has rejected as a replay. Also returns whether its client is due a datagram.
    #[cold]
    pub fn receive_duplicate(
        &mut self,
        now_us: u64,
        (source, id): (SocketAddr, ConnectionId),
        datagram: &mut [u8],
        timers: &mut Timers,
        host: &mut impl Host,
    ) -> (Result<(), OpenError>, bool) {
        let Some(index) = self.connections.find_index(id) else { return (Err(OpenError::UnknownKey), false) };
        let connection = self.connections.get(index);
        let result = connection.receive_duplicate(now_us, source, datagram, host);
        let (needs_delivery, is_spectator) = (connection.has_work(0), connection.is_spectator());
        if needs_delivery {
            self.mark_active(now_us, is_spectator, 1, timers);
        }
        (result, needs_delivery)
    }

    /// Makes [`Self::deliver`] visit the spectators once, or else the players for `timeout_us`.
    #[inline]
    fn mark_active(&mut self, now_us: u64, is_spectator: bool, timeout_us: u64, timers: &mut Timers) {
        if is_spectator {
            timers.set_earlier(Timer::SpectatorDelivery, now_us + SPECTATOR_ROUND_US);
        } else {
            self.players_active_until_us = self.players_active_until_us.max(Some(now_us + timeout_us));
        }
    }

    /// Makes every player hear from this replica, which has become the leader.
    pub fn notify_players(&mut self, now_us: u64) {
        self.connections.get_players().iter_mut().for_each(Connection::request_answer);
        self.players_active_until_us = self.players_active_until_us.max(Some(now_us + ACTIVITY_TIMEOUT_US));
    }

    /// Sends every spectator the replica list if it has a new member. A spectator hears from one follower only, which
    /// may be the one that leaves, and the other servers that it knows may follow within a moment.
    pub fn announce_members(&mut self, now_us: u64, replica: &Replica, timers: &mut Timers) {
        self.takeover.remove_former_members(replica);
        if self.takeover.has_new_member(replica) {
            self.take_over_clients(now_us, timers);
            self.takeover.record_members(now_us, replica);
            self.connections.get_spectators().for_each(Connection::request_answer);
        }
    }

    /// Streams to idle clients for a while, because the replica that serves them may have failed or be leaving.
    pub fn take_over_clients(&mut self, now_us: u64, timers: &mut Timers) {
        let end_us = self.takeover.start_streams(now_us);
        self.schedule_takeover(now_us, end_us, timers);
    }

    /// Streams to idle clients of `kind` for a while, because another replica has asked for it.
    pub fn handle_takeover_request(&mut self, now_us: u64, kind: ClientKind, timers: &mut Timers) {
        let end_us = self.takeover.handle_request(now_us, kind);
        self.schedule_takeover(now_us, end_us, timers);
    }

    pub fn has_pending_handshakes(&self, now_us: u64) -> bool {
        self.takeover.has_pending_handshakes(now_us)
    }

    fn schedule_takeover(&mut self, now_us: u64, end_us: u64, timers: &mut Timers) {
        self.players_active_until_us = self.players_active_until_us.max(Some(end_us));
        if self.connections.get_spectators().next().is_some() {
            timers.set_earlier(Timer::SpectatorDelivery, now_us);
        }
    }

    pub fn find_seats(&mut self, id: ConnectionId) -> Option<SeatSet> {
        self.connections.find_index(id).map(|index| self.connections.get(index).get_sender().seats)
    }

    pub fn remove_connection(&mut self, id: ConnectionId) {
        self.connections.find_index(id).into_iter().for_each(|index| self.connections.remove(index));
    }

    /// Returns whether the session `key` has asked this replica to relay.
    pub fn is_relaying(&mut self, key: SessionKey) -> bool {
        let mut connections = self.connections.get_players().iter();
        connections.any(|connection| connection.wants_relay() && connection.get_sender().get_session_key() == key)
    }

    /// Returns the round trip of the latest connection of `seats` that has acknowledged entries from this replica.
    pub fn find_round_trip_us(&mut self, seats: SeatSet) -> Option<u64> {
        let connections =
            self.connections.get_players().iter().filter(|connection| connection.get_sender().seats == seats);
        let samples = connections
            .filter_map(|connection| Some((connection.get_last_received_us(), connection.find_round_trip_us()?)));
        samples.max().map(|(_, round_trip_us)| round_trip_us)
    }

    /// Iterates over what the players' connections have measured since the previous call.
    pub fn take_link_samples(&mut self) -> impl Iterator<Item = (SeatSet, LinkSample)> {
        let connections = self.connections.get_players().iter_mut();
        connections.filter_map(|connection| Some((connection.get_sender().seats, connection.take_link_sample()?)))
    }

    /// Makes a player's session repeat its handshake.
    pub fn remove_session_connections(&mut self, seats: SeatSet, session_id: SessionId, host: &mut impl Host) {
        let is_of_session = |connection: &Connection| {
            let sender = connection.get_sender();
            (sender.seats, sender.session_id) == (seats, session_id)
        };
        while let Some(index) = self.connections.get_players().iter().position(is_of_session) {
            self.connections.get(index).request_reply(host);
            self.connections.remove(index);
        }
    }

    pub fn remove_all_connections(&mut self) {
        (0..self.get_connection_count()).rev().for_each(|index| self.connections.remove(index));
    }

    pub fn remove_idle_connections(&mut self, now_us: u64) {
        self.connections.remove_idle(now_us);
    }

    /// Returns whether [`Self::deliver`] may have anything to do.
    #[inline]
    pub fn is_due(&self, now_us: u64, timers: &Timers) -> bool {
        self.players_active_until_us.is_some() || timers.is_due(Timer::SpectatorDelivery, now_us)
    }

    /// Sends what is due, and sets the timers for paced traffic.
    #[inline]
    pub fn deliver(&mut self, now_us: u64, view: &DeliveryView, timers: &mut Timers, host: &mut impl Host) {
        if self.players_active_until_us.is_some() {
            timers.set(Timer::PlayerDelivery, self.deliver_to_players(now_us, view, host));
        }
        if timers.is_due(Timer::SpectatorDelivery, now_us) {
            timers.set(Timer::SpectatorDelivery, self.deliver_to_spectators(now_us, view, host));
        }
    }

    /// Returns when paced traffic continues.
    #[inline]
    fn deliver_to_players(&mut self, now_us: u64, view: &DeliveryView, host: &mut impl Host) -> Option<u64> {
        let deliverable_length = view.committed.get_deliverable_length();
        let (mut deadline_us, mut offer) = (None, view.build_offer());
        if self.congestion.is_check_due(now_us) {
            self.check_congestion(now_us, view, host);
        }
        let group_duration_us = self.get_group_duration_us().max(host.get_group_duration_us());
        view.request_less_traffic(&mut offer.status, group_duration_us, host);
        // A new leader may be one that no player reaches.
        let mut contact_time_us =
            self.takeover.get_start_us(now_us).filter(|_| view.replica.is_leader() && !view.committed.has_ended());
        for connection in self.connections.get_players() {
            self.takeover
                .start_stream_if_due(now_us, connection, (view.replica, view.committed), || deliverable_length);
            // A follower's answer to a hedge carries the newest entries, so frames flow before a relay is set up.
            let is_streaming = connection.wants_entries(now_us)
                && (view.serves_players
                    || connection.wants_relay()
                    || self.takeover.serves_clients(now_us, ClientKind::Player)
                    || connection.is_hedging(now_us, deliverable_length));
            if view.replica.is_leader() || connection.wants_relay() {
                contact_time_us = contact_time_us.max(connection.get_request_us(now_us));
            }
            let streamed_length = if is_streaming { deliverable_length } else { 0 };
            if !connection.has_work(streamed_length) {
                continue;
            }
            let (history, sender) = (view.committed.get_history(), connection.get_sender());
            if let Some(end_us) =
                history.and_then(|history| connection.defer_frames(now_us, view.replica.get_log(), history))
            {
                deadline_us = deadline_us.into_iter().chain([end_us]).min();
                continue;
            }
            let access = history.map_or(Access::Pending, |history| {
                match view.presence.get_access(now_us, host.get_client_queue_delay_us(), history, sender) {
                    // The replica that would log or relay the claim refuses it.
                    Access::Pending
                        if (view.replica.is_leader() || connection.wants_relay())
                            && view.presence.precedes_holder(history, sender) =>
                    {
                        Access::Refused(Refusal::Superseded)
                    }
                    // A seat that was never claimed has no window on any replica.
                    Access::Refused(Refusal::RoomEnded)
                        if view.presence.may_lack_reports(now_us)
                            && history
                                .get_group_state(sender.seats)
                                .is_some_and(|state| state.session_id.is_some()) =>
                    {
                        Access::Pending
                    }
                    access => access,
                }
            });
            if matches!(access, Access::Refused(_)) {
                // The refusal takes the place of the entries that are due.
                connection.request_answer();
            }
            let visible_length = if access == Access::Seated { streamed_length } else { 0 };
            view.address_offer(&mut offer, connection, access, visible_length);
            offer.schedule = view
                .schedule
                .filter(|schedule| connection.has_recent_timing(now_us) || !view.is_paused(now_us, *schedule));
            deadline_us = deadline_us.into_iter().chain(connection.send(now_us, &mut offer, host)).min();
        }
        self.players_active_until_us.take_if(|until_us| now_us >= *until_us);
        if contact_time_us.is_some() && !view.replica.is_leader() {
            self.takeover.check_disk(now_us, ClientKind::Player, view.replica, host);
        }
        let contact_time_us = contact_time_us.map(|contact_time_us| contact_time_us + 3 * group_duration_us);
        let silence_us = self.takeover.check_silence(now_us, (ClientKind::Player, contact_time_us), view.replica, host);
        deadline_us.into_iter().chain(silence_us).min().filter(|_| self.players_active_until_us.is_some())
    }

    #[cold]
    fn check_congestion(&mut self, now_us: u64, view: &DeliveryView, host: &impl Host) {
        let Some(history) = view.committed.get_history() else { return };
        let players = self.connections.get_players().iter().filter(|player| player.get_request_us(now_us).is_some());
        let host_id = find_remote_player_host(history, view.replica, host).filter(|_| view.replica.is_leader());
        let state = match history.get_settings() {
            settings if settings.seat_count * settings.input_bytes > MAX_GROUPED_INPUT_BYTES => QueueState::Empty,
            _ if host_id
                .is_some_and(|id| !host.is_suspected(id) && (host.has_link_queue(id) || host.is_link_lossy(id))) =>
            {
                QueueState::Overflowing
            }
            _ => SharedCongestion::find_shared_state(players.map(Connection::get_queue_state)),
        };
        self.congestion.record_check(now_us, state, host_id.is_none_or(|id| !host.is_suspected(id)));
    }

    /// Returns when the spectators are next served, unless none wants entries.
    fn deliver_to_spectators(&mut self, now_us: u64, view: &DeliveryView, host: &mut impl Host) -> Option<u64> {
        let (mut deadline_us, mut contact_time_us, mut offer) = (None, None, view.build_offer());
        for connection in self.connections.get_spectators() {
            let Grant::Spectator { delay_ms } = connection.get_grant() else { continue };
            let get_visible_length = || spectators::get_visible_length(now_us, view.committed, delay_ms);
            self.takeover.start_stream_if_due(now_us, connection, (view.replica, view.committed), get_visible_length);
            let next_round_us = connection.wants_entries(now_us).then_some(now_us + SPECTATOR_ROUND_US);
            let is_streaming = next_round_us.is_some()
                && (view.serves_spectators
                    || connection.wants_relay()
                    || self.takeover.serves_clients(now_us, ClientKind::Spectator)
                    || connection.is_hedging(now_us, get_visible_length()));
            let visible_length = if is_streaming { get_visible_length() } else { 0 };
            contact_time_us =
                contact_time_us.max(connection.get_request_us(now_us).filter(|_| !view.replica.is_leader()));
            let mut retry_us = None;
            if connection.has_work(visible_length) {
                view.address_offer(&mut offer, connection, Access::Seated, visible_length);
                retry_us = connection.send(now_us, &mut offer, host);
            }
            deadline_us = [deadline_us, next_round_us, retry_us].into_iter().flatten().min();
        }
        self.takeover.check_silence(now_us, (ClientKind::Spectator, contact_time_us), view.replica, host);
        if contact_time_us.is_some() {
            self.takeover.check_disk(now_us, ClientKind::Spectator, view.replica, host);
        }
        deadline_us
    }
}
