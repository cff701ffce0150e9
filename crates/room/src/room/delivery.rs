//! Datagrams to clients: who is told what, and who gets entries from this replica.

use framelog_protocol::{Downstream, Grant, ReplicaList, ReplicaRole};
use framelog_replication::{Replica, Role};

use super::Room;
use crate::Host;
use crate::access::{Access, get_access};
use crate::connection::{Connection, Offer, get_redundancy_bytes};

/// The longest time between two passes over a room's spectators.
pub(super) const SPECTATOR_ROUND_US: u64 = 5_000;

impl Room {
    /// Makes every player hear from this replica, which has become the leader.
    pub(super) fn notify_players(&mut self, now_us: u64) {
        for connection in self.connections.get_players() {
            connection.needs_answer |= connection.is_established;
        }
        self.players_active_until_us = self.players_active_until_us.max(now_us + 1);
    }

    /// Returns whether a spectator is still receiving from this replica.
    pub fn has_active_spectators(&self) -> bool {
        self.spectator_deadline_us != u64::MAX
    }

    /// Returns whether the match has ended, and a spectator or a player who may still return lacks its last frames.
    pub fn is_owing_frames(&self, now_us: u64) -> bool {
        let Some(history) = self.committed.as_ref().filter(|history| history.has_ended()) else { return false };
        self.has_active_spectators()
            || self.seats.players.iter().any(|player| {
                let has_finished = player.has_finished || history.has_finished(player.seats);
                let is_seated = history
                    .get_group_state(player.seats)
                    .is_some_and(|state| state.session_id.is_some() && !state.is_closed());
                is_seated && !has_finished && now_us < player.access_deadline_us
            })
    }

    /// Entries after the end are replication's own, and stay here: an ended room recovers without witnesses, which may
    /// replace them.
    #[inline]
    pub(super) fn get_deliverable_length(&self) -> u32 {
        let committed_length = self.committed.as_ref().map_or(0, |history| history.get_length());
        self.ending.map_or(committed_length, |ending| ending.length)
    }

    #[inline]
    fn get_unavailable_s(&self, now_us: u64) -> u32 {
        self.leaderless_since_us.map_or(0, |since_us| (now_us.saturating_sub(since_us) / 1_000_000) as u32)
    }

    /// Sends what is due, and returns when paced traffic continues.
    #[inline]
    pub(super) fn deliver(&mut self, now_us: u64, host: &mut impl Host) -> u64 {
        let mut deadline_us = u64::MAX;
        if self.players_active_until_us != 0
            && let Some(retry_us) = self.deliver_to_players(now_us, host)
        {
            deadline_us = retry_us;
            if now_us >= self.players_active_until_us {
                self.players_active_until_us = 0;
            }
        }
        if now_us >= self.spectator_deadline_us {
            self.spectator_deadline_us = self.deliver_to_spectators(now_us, host);
        }
        deadline_us.min(self.spectator_deadline_us)
    }

    /// Returns `None` if the host defers the delivery.
    #[inline]
    fn deliver_to_players(&mut self, now_us: u64, host: &mut impl Host) -> Option<u64> {
        let (history, witness_request) = (self.committed.as_ref(), self.replica.get_witness_request());
        let committed_length = self.get_deliverable_length();
        let is_source = self.sequencer.is_some() || self.ending.is_some() || now_us < self.handover_until_us;
        let unavailable_s = self.get_unavailable_s(now_us);
        let mut deadline_us = u64::MAX;
        for connection in self.connections.get_players() {
            let is_streaming = connection.wants_entries(now_us) && (is_source || connection.wants_relay);
            if !connection.has_work(if is_streaming { committed_length } else { 0 }) {
                continue;
            }
            if host.defer_delivery() {
                return None;
            }
            let (seats, session_id) = (connection.grant.get_seats(), connection.session_id);
            let access = history
                .map_or(Access::Pending, |history| get_access(now_us, history, &self.seats, seats, session_id, host));
            let status = Downstream {
                is_seated: access == Access::Seated,
                refusal: if let Access::Refused(refusal) = access { Some(refusal) } else { None },
                witness_request,
                ..build_status(&self.replica, self.status_version, unavailable_s, connection)
            };
            let offer = Offer {
                visible_length: if is_streaming && status.is_seated { committed_length } else { 0 },
                status,
                log: self.replica.get_log(),
                schedule: self.schedule,
                redundancy_bytes: history.map_or(0, |history| get_redundancy_bytes(history.get_settings())),
            };
            deadline_us = deadline_us.min(connection.send(now_us, offer, host).unwrap_or(u64::MAX));
        }
        Some(deadline_us)
    }

    /// The leader leaves spectators to the followers, so that they cannot delay its frames.
    fn deliver_to_spectators(&mut self, now_us: u64, host: &mut impl Host) -> u64 {
        let history = self.committed.as_ref().filter(|_| self.sequencer.is_none() || self.ending.is_some());
        let deliverable_length = self.get_deliverable_length();
        let ended_duration_us = self.ending.map(|ending| now_us - ending.committed_us);
        let unavailable_s = self.get_unavailable_s(now_us);
        let mut deadline_us = u64::MAX;
        for connection in self.connections.get_spectators() {
            let Grant::Spectator { delay_ms } = connection.grant else { continue };
            let mut visible_length = 0;
            if connection.wants_entries(now_us) {
                deadline_us = deadline_us.min(now_us + SPECTATOR_ROUND_US);
                let get_visible_length =
                    |history| self.spectator_limit.get_visible_length(history, delay_ms, ended_duration_us);
                visible_length = history.map_or(0, get_visible_length).min(deliverable_length);
            }
            if connection.has_work(visible_length) {
                let offer = Offer {
                    status: Downstream {
                        is_seated: true,
                        ..build_status(&self.replica, self.status_version, unavailable_s, connection)
                    },
                    log: self.replica.get_log(),
                    visible_length,
                    schedule: self.schedule,
                    redundancy_bytes: history.map_or(0, |history| get_redundancy_bytes(history.get_settings())),
                };
                deadline_us = deadline_us.min(connection.send(now_us, offer, host).unwrap_or(u64::MAX));
            }
        }
        deadline_us
    }
}

#[inline]
fn build_status(
    replica: &Replica,
    status_version: u32,
    unavailable_s: u32,
    connection: &Connection,
) -> Downstream<'static> {
    let version = (status_version % 255) as u8 + 1;
    let needs_replicas = connection.replica_list_version != version && connection.is_path_validated();
    Downstream {
        role: match replica.get_role() {
            Role::Leader => ReplicaRole::Leader,
            Role::Follower => ReplicaRole::Follower,
            Role::Candidate | Role::Removed => ReplicaRole::Leaderless,
        },
        epoch: replica.get_committed_epoch(),
        term: replica.get_ballot().term,
        unavailable_s,
        replicas: needs_replicas.then(|| {
            let members = replica.get_leader().into_iter().chain(replica.get_successor()).chain(replica.get_members());
            ReplicaList { version, addresses: members.map(|member| member.client_address).collect() }
        }),
        ..Downstream::default()
    }
}
