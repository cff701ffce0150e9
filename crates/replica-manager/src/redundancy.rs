//! Which copies of a live room count. Repair, drains, readiness and the metrics all use this one predicate:
//!
//! **A copy counts while it syncs recent entries and could form a majority with each of the other two.**
//!
//! The leader decides. It has each voter's acknowledgements, its own links, and the followers' reports on the link
//! between them. See journal/results/copies-that-count.md.

use std::collections::BTreeSet;
use std::ops::Range;

use framelog_cluster::Cluster;
use framelog_peer::Peer;
use framelog_protocol::{Member, MemberId, RoomId, SeatSet};
use rustc_hash::FxHashMap;

use crate::{Action, NodeView, RepairMessage, RoomSummary};

const REPORT_INTERVAL_US: u64 = 100_000;
/// A report holds until this many have been lost in a row.
const REPORT_LIFETIME_US: u64 = 5 * REPORT_INTERVAL_US;
/// A player sends a keepalive to each replica every 3 s, and repeats it until it is answered.
pub const PLAYER_SILENCE_TIMEOUT_US: u64 = 4_000_000;
/// A silence of this length counts against a node's stability. Shorter ones count once their sum reaches it.
const MIN_OUTAGE_US: u64 = 500_000;
/// That sum falls by one part in this many of the elapsed time, which covers the false alarms of a noisy machine.
const SILENCE_DECAY_DIVISOR: u64 = 10;
/// The same sum for the silences of most peers, above which the local node is the one that keeps falling silent.
const MAX_LOCAL_SILENCE_US: u64 = 3 * MIN_OUTAGE_US;
/// How long only one server must have stayed before a draining voter counts. By then each confirmation that this voter got
/// earlier has expired, or it has exited and is suspected.
const ORDERED_EXIT_DELAY_US: u64 = 4 * REPORT_LIFETIME_US;

/// Why a voter's copy does not count, the most severe last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum CopyDefect {
    /// It has not synced an entry that is over a second old.
    Lagging,
    /// It has no link to the other follower.
    Disconnected,
    /// It has no link to the leader, or its disk hangs.
    Suspected,
}

/// What peers have reported, each with its expiry.
#[derive(Debug, Default)]
pub(crate) struct Redundancy {
    /// Keyed by the reporter and the member that it suspects. Each lasts from the first report until the expiry.
    suspicions: FxHashMap<(MemberId, MemberId), Range<u64>>,
    /// Keyed by the leader and a room that it led when it confirmed.
    drain_confirmations: FxHashMap<(MemberId, RoomId), u64>,
    /// The seats that a voter hears, keyed by that voter and the room.
    players_in_contact: FxHashMap<(MemberId, RoomId), (SeatSet, u64)>,
    /// The decaying sum of each peer's short silences, sampled at each report.
    silence_sums_us: FxHashMap<MemberId, u64>,
    local_silence_sum_us: u64,
    /// When this node last sent its own reports.
    sent_us: u64,
    /// Since when exactly one server is neither down nor draining.
    single_server_since_us: Option<u64>,
}

impl Redundancy {
    fn is_link_down(&self, first: MemberId, second: MemberId) -> bool {
        self.suspicions.contains_key(&(first, second)) || self.suspicions.contains_key(&(second, first))
    }

    /// Returns since when a link between `voter_id` and another voter of the room has been reported as down. Followers get
    /// these reports too, so a new leader does not start the count again.
    pub fn find_disconnection_us(&self, summary: RoomSummary, voter_id: MemberId) -> Option<u64> {
        let links = summary.get_replica().get_members().flat_map(|other| [(voter_id, other.id), (other.id, voter_id)]);
        links.filter_map(|link| Some(self.suspicions.get(&link)?.start)).min()
    }

    /// Returns whether this node keeps losing most of its peers briefly.
    pub fn is_local_link_flapping(&self) -> bool {
        self.local_silence_sum_us > MAX_LOCAL_SILENCE_US
    }

    /// Returns how many reports name a link of `member_id`.
    pub fn count_suspicions(&self, member_id: MemberId) -> usize {
        self.suspicions.keys().filter(|(reporter, suspect)| [*reporter, *suspect].contains(&member_id)).count()
    }

    /// Iterates over the peers that `member_id` has reported as suspected.
    pub fn iter_suspects(&self, member_id: MemberId) -> impl Iterator<Item = MemberId> {
        self.suspicions
            .keys()
            .filter(move |(reporter_id, _)| *reporter_id == member_id)
            .map(|(_, suspect_id)| *suspect_id)
    }

    pub fn add_suspicion(&mut self, now_us: u64, reporter_id: MemberId, suspect_id: MemberId) {
        self.suspicions.entry((reporter_id, suspect_id)).or_insert(now_us..now_us).end = now_us + REPORT_LIFETIME_US;
    }

    pub fn add_drain_confirmation(&mut self, now_us: u64, leader_id: MemberId, room_id: RoomId) {
        self.drain_confirmations.insert((leader_id, room_id), now_us + REPORT_LIFETIME_US);
    }

    pub fn remove_drain_confirmations(&mut self, leader_id: MemberId) {
        self.drain_confirmations.retain(|(sender_id, _), _| *sender_id != leader_id);
    }

    pub fn add_players_in_contact(&mut self, now_us: u64, voter_id: MemberId, room_id: RoomId, seats: SeatSet) {
        self.players_in_contact.insert((voter_id, room_id), (seats, now_us + REPORT_LIFETIME_US));
    }

    /// Returns whether the draining `voter_id` hears a player that no other voter hears, or has yet to report.
    pub fn has_dependent_player(&self, view: NodeView, summary: RoomSummary, voter_id: MemberId) -> bool {
        // Voters report only on live rooms.
        if summary.room.get_ended_us().is_some() {
            return false;
        }
        // The other voters may have heard such a player only before it lost its paths to them.
        if summary.room.has_new_relayed_player(voter_id, view.now_us.saturating_sub(PLAYER_SILENCE_TIMEOUT_US)) {
            return true;
        }
        let get_seats_in_contact = |id: MemberId, timeout_us: u64| match id == view.get_local().id {
            true => Some(summary.room.get_seats_in_contact(view.now_us.saturating_sub(timeout_us))),
            false => self.players_in_contact.get(&(id, summary.room_id)).map(|(seats, _)| *seats),
        };
        let others = summary.get_replica().get_members().filter(|voter| voter.id != voter_id);
        let other_seats = others.filter_map(|voter| get_seats_in_contact(voter.id, PLAYER_SILENCE_TIMEOUT_US));
        let other_seats = SeatSet(other_seats.fold(0, |bits, seats| bits | seats.0));
        // A former leader has heard a player that has just gone up to 3 s later than its followers.
        get_seats_in_contact(voter_id, PLAYER_SILENCE_TIMEOUT_US / 4).is_none_or(|seats| !seats.is_subset(other_seats))
    }

    /// Returns why the copy of `voter_id` does not count. This node must lead the room.
    pub fn find_defect(&self, view: NodeView, summary: RoomSummary, voter_id: MemberId) -> Option<CopyDefect> {
        self.find_defect_without(view, summary, voter_id, None)
    }

    fn find_defect_without(
        &self,
        view: NodeView,
        summary: RoomSummary,
        voter_id: MemberId,
        ignored_id: Option<MemberId>,
    ) -> Option<CopyDefect> {
        let (detector, replica) = (view.detector, summary.get_replica());
        let Some(lag) = replica.get_peer_lag(voter_id) else {
            return view.health.is_sync_overdue().then_some(CopyDefect::Lagging);
        };
        // A link to a suspected voter is that voter's defect.
        let is_disconnected_from = |other: &Member| {
            self.is_link_down(voter_id, other.id) && Some(other.id) != ignored_id && !detector.is_suspected(other.id)
        };
        if detector.is_suspected(voter_id) {
            Some(CopyDefect::Suspected)
        } else if replica.get_members().any(is_disconnected_from) {
            Some(CopyDefect::Disconnected)
        } else {
            let synced_length = replica.get_log().get_length() - lag;
            (synced_length < summary.length_samples.get_due_length(replica)).then_some(CopyDefect::Lagging)
        }
    }

    /// Returns whether the copy of `voter_id` does not count, or its node keeps failing. This node must lead the room.
    pub fn is_voter_failing(
        &self,
        view: NodeView,
        cluster: &Cluster,
        summary: RoomSummary,
        voter_id: MemberId,
    ) -> bool {
        self.find_defect(view, summary, voter_id).is_some() || cluster.is_unstable(voter_id.node_id)
    }

    /// Returns whether this leader suspects a follower that the other one does not. Its own sync is then part of each commit,
    /// and would not be under that follower.
    pub fn has_better_connected_follower(&self, view: NodeView, summary: RoomSummary) -> bool {
        let voters = || summary.get_replica().get_members().map(|voter| voter.id);
        let mut suspects = voters().filter(|id| view.detector.is_suspected(*id));
        suspects.any(|suspect_id| !voters().any(|id| self.suspicions.contains_key(&(id, suspect_id))))
    }

    /// Returns whether a room that this node leads has three copies that count.
    pub fn is_fully_replicated(&self, view: NodeView, summary: RoomSummary) -> bool {
        let replica = summary.get_replica();
        !replica.is_changing_membership()
            && replica.is_prefix_replicated()
            && replica.get_members().all(|voter| self.find_defect(view, summary, voter.id).is_none())
    }

    /// Returns whether a room that this node leads goes on if the voter `leaving_id` exits, and is moving no replica.
    fn is_dispensable(&self, view: NodeView, summary: RoomSummary, leaving_id: MemberId) -> bool {
        let replica = summary.get_replica();
        let is_draining = |voter: &Member| {
            view.detector.get_peer(voter.id).map_or(view.get_condition(), |peer| peer.condition).is_draining
        };
        // One server cannot take over a room, so two draining voters would wait for each other. The lower id exits first, and
        // the other keeps serving until a second server runs. See journal/operations/two-of-three-drain.md.
        let is_exit_ordered =
            self.single_server_since_us.is_some_and(|since_us| view.now_us >= since_us + ORDERED_EXIT_DELAY_US)
                && !replica.get_members().all(is_draining);
        let is_staying = |voter: &Member| {
            (!is_draining(voter) || is_exit_ordered && voter.id.node_id > leaving_id.node_id)
                && self.find_defect_without(view, summary, voter.id, Some(leaving_id)).is_none()
        };
        !replica.is_changing_membership()
            && replica.is_prefix_replicated()
            && !self.has_dependent_player(view, summary, leaving_id)
            // Both postpone a move.
            && !summary.room.has_connecting_spectators(view.now_us)
            && !summary.room.is_taking_over(view.now_us)
            && replica.get_members().all(|voter| voter.id == leaving_id || is_staying(voter))
    }

    /// Returns whether this draining node has no vote, or another leader has confirmed that the other two copies count,
    /// both have read their history files back, and the players reach one of them.
    pub fn is_replica_handed_over(&self, view: NodeView, summary: RoomSummary) -> bool {
        let (room_id, replica) = (summary.room_id, summary.get_replica());
        let is_confirmed = |leader: &Member| self.drain_confirmations.contains_key(&(leader.id, room_id));
        !replica.is_voter(view.get_local().id)
            || !replica.is_changing_membership()
                && replica.get_leader().is_some_and(is_confirmed)
                && view.history.iter_unscrubbed_voters(room_id, replica, view.get_local().id).next().is_none()
                && !self.has_dependent_player(view, summary, view.get_local().id)
    }

    /// Tells the peers whom this node suspects, and each draining peer whether it may exit. `is_moving` holds for a room
    /// with a move that this node leads.
    pub fn exchange_reports(
        &mut self,
        view: NodeView,
        cluster: &mut Cluster,
        is_moving: impl Fn(RoomId) -> bool,
    ) -> Vec<Action> {
        let now_us = view.now_us;
        if now_us < self.sent_us + REPORT_INTERVAL_US {
            return Vec::new();
        }
        let previous_us = std::mem::replace(&mut self.sent_us, now_us);
        self.single_server_since_us =
            (cluster.count_staying_servers() == 1).then(|| self.single_server_since_us.unwrap_or(now_us));
        self.suspicions.retain(|_, time_us| now_us < time_us.end);
        self.drain_confirmations.retain(|_, expiry_us| now_us < *expiry_us);
        self.players_in_contact.retain(|_, (_, expiry_us)| now_us < *expiry_us);
        let peers = view.detector.get_peers().filter(|peer| peer.is_monitored(now_us));
        let (suspects, live_peers): (Vec<_>, Vec<_>) = peers.partition(|peer| peer.suspected_since_us.is_some());
        let mut messages = Vec::new();
        for peer in &live_peers {
            messages.extend(suspects.iter().map(|suspect| (peer.member, RepairMessage::Suspicion(suspect.member.id))));
            let is_voter =
                |summary: &RoomSummary| summary.is_live_and_led() && summary.get_replica().is_voter(peer.member.id);
            let iter_rooms = || view.iter_rooms().filter(is_voter);
            if !peer.condition.is_draining {
                continue;
            }
            // While some rooms move, the others may be queued for a move. Only a leader knows of a learner.
            if iter_rooms().any(|summary| is_moving(summary.room_id)) {
                messages.push((peer.member, RepairMessage::DrainPostponement));
            } else {
                let room_ids = iter_rooms()
                    .filter(|summary| self.is_dispensable(view, *summary, peer.member.id))
                    .map(|summary| summary.room_id);
                messages.extend(room_ids.map(|room_id| (peer.member, RepairMessage::DrainConfirmation { room_id })));
            }
        }
        if view.get_condition().is_draining || live_peers.iter().any(|peer| peer.condition.is_draining) {
            for summary in view.iter_live_rooms() {
                let is_draining = |peer: &Peer| peer.condition.is_draining;
                if view.get_condition().is_draining || view.iter_voter_peers(summary).any(is_draining) {
                    let seats = summary.room.get_seats_in_contact(now_us.saturating_sub(PLAYER_SILENCE_TIMEOUT_US));
                    let message = RepairMessage::PlayersInContact { room_id: summary.room_id, seats };
                    let recipients = view.iter_voter_peers(summary).filter(|peer| peer.suspected_since_us.is_none());
                    messages.extend(recipients.map(|peer| (peer.member, message)));
                }
            }
        }
        // If most servers are silent, the fault is probably this node's. A live server may have silent earlier boots.
        let collect_servers =
            |peers: &[&Peer]| BTreeSet::from_iter(peers.iter().map(|peer| peer.member.id.node_id.server_id));
        let live_servers = collect_servers(&live_peers);
        let is_remote_fault = collect_servers(&suspects).difference(&live_servers).count() <= live_servers.len();
        // A failover congests the link of colocated players, so one silence of their server causes the next ones.
        let is_counted = |peer: &&&Peer| is_remote_fault && !peer.condition.is_draining && !peer.has_colocated_players;
        let decay_us = REPORT_INTERVAL_US / SILENCE_DECAY_DIVISOR;
        let is_recent =
            |peer: &&Peer| peer.suspected_since_us.is_some_and(|since_us| now_us < since_us + MIN_OUTAGE_US);
        let is_short_local_silence =
            !is_remote_fault && !view.transport.has_colocated_players() && suspects.iter().any(is_recent);
        self.local_silence_sum_us = self.local_silence_sum_us.saturating_sub(decay_us).min(MAX_LOCAL_SILENCE_US)
            + if is_short_local_silence { REPORT_INTERVAL_US } else { 0 };
        self.silence_sums_us.retain(|_, sum_us| {
            *sum_us = sum_us.saturating_sub(decay_us);
            *sum_us > 0
        });
        for suspect in suspects.iter().filter(is_counted).filter(|suspect| suspect.has_echoed) {
            let outage_us = suspect.suspected_since_us.map_or(0, |since_us| since_us + MIN_OUTAGE_US);
            if outage_us <= previous_us {
                continue;
            }
            let sum_us = self.silence_sums_us.entry(suspect.member.id).or_default();
            *sum_us += REPORT_INTERVAL_US;
            if outage_us <= now_us || *sum_us > MIN_OUTAGE_US {
                *sum_us = 0;
                cluster.record_outage(now_us, suspect.member.id.node_id);
            }
        }
        messages.into_iter().map(|(recipient, message)| Action::Send { recipient, message }).collect()
    }
}
