//! A drain is complete when servers that are not draining have acknowledged everything that the node held. Elapsed
//! time only makes it report what blocks it. See journal/operations/drains.md.

mod redirects;

use std::collections::BTreeSet;
use std::fmt;

use framelog_cluster::Cluster;
use framelog_peer::Peer;
use framelog_protocol::RoomId;
use framelog_replication::Recoverability;
use rustc_hash::FxHashSet;

use self::redirects::Redirects;
use crate::leaderless_rooms::is_loss_recorded;
use crate::redundancy::Redundancy;
use crate::{NodeView, RoomSummary};

/// A room that was placed here just before the drain began may be on its way for this long. By then the node has
/// also heard of the drains that began with its own.
const ANNOUNCEMENT_DURATION_US: u64 = 100_000;
/// A draining node from which nothing has moved for this long has nowhere to move the rest. It exceeds the handover,
/// for which a new leader keeps its predecessor.
const MOVE_TIMEOUT_US: u64 = 1_000_000;

/// A recovery that needs no client takes less than this.
const MAX_AWAITED_RECOVERY_US: u64 = 5_000_000;
/// For how long after the latest move a drain waits for an ended room's move. One replica that stays serves its clients.
const ENDED_ROOM_MOVE_TIMEOUT_US: u64 = 10_000_000;
const LOG_INTERVAL_US: u64 = 10_000_000;

/// What a draining node still holds alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Remainder {
    has_live_rooms: bool,
    /// One of those that has no leader, and so cannot move.
    leaderless_room_id: Option<RoomId>,
    /// Ended rooms whose last frames a client lacks, and can get from no server that stays, or that must move first.
    undelivered_room_count: usize,
    replay_count: usize,
    has_directory_records: bool,
    has_registry_role: bool,
    /// An absent client of a room that has moved may know fewer than two servers that stay.
    has_redirects: bool,
}

impl Remainder {
    fn has_only_registry_role(self) -> bool {
        self == Self { has_registry_role: true, ..Self::default() }
    }

    fn count_items(self) -> usize {
        usize::from(self.has_live_rooms) + self.undelivered_room_count + self.replay_count
    }
}

impl fmt::Display for Remainder {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Remainder {
            has_live_rooms,
            leaderless_room_id,
            undelivered_room_count,
            replay_count,
            has_directory_records,
            has_registry_role,
            has_redirects,
        } = *self;
        let items = [
            has_live_rooms.then(|| "live rooms".to_owned()),
            leaderless_room_id.map(|room_id| format!("room {room_id} without a leader")),
            (undelivered_room_count > 0).then(|| format!("the last frames of {undelivered_room_count} ended rooms")),
            (replay_count > 0).then(|| format!("{replay_count} results and replays")),
            has_directory_records.then(|| "directory records".to_owned()),
            has_registry_role.then(|| "its vote or its report to the registry".to_owned()),
            has_redirects.then(|| "redirects for absent players".to_owned()),
        ];
        let items = Vec::from_iter(items.into_iter().flatten()).join(", ");
        formatter.write_str(if items.is_empty() { "unknown" } else { &items })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum FailureCause {
    NoProgress { timeout_us: u64 },
    NoServerStays,
    ImmovableVote,
    UnsyncedBoot,
    Interrupted,
}

/// Why a drain is incomplete, and what the node has not handed over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DrainError {
    cause: FailureCause,
    remainder: Remainder,
}

impl DrainError {
    /// Returns a list of what the node has not handed over.
    pub fn describe_remainder(&self) -> String {
        self.remainder.to_string()
    }

    /// Returns whether the node must exit with this error. Otherwise it keeps serving, and its drain may yet complete.
    pub fn requires_exit(&self) -> bool {
        matches!(self.cause, FailureCause::NoServerStays | FailureCause::ImmovableVote | FailureCause::Interrupted)
    }
}

impl fmt::Display for DrainError {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let cause = match self.cause {
            FailureCause::NoProgress { timeout_us } => {
                format!("it made no progress for {} s (--drain-timeout-s)", timeout_us / 1_000_000)
            }
            FailureCause::NoServerStays => "all other servers are draining or have left".to_owned(),
            FailureCause::ImmovableVote => "only one server stays, and the registry needs two".to_owned(),
            FailureCause::UnsyncedBoot => "no WAL sync has completed since the start; check the disk".to_owned(),
            FailureCause::Interrupted => "the server was told to stop".to_owned(),
        };
        let (state, advice) = match self.requires_exit() {
            true => ("incomplete", "Keep the data directory and start this server again to make them available"),
            false => ("blocked", "This server keeps serving until others can take them, or all servers drain"),
        };
        write!(formatter, "the drain is {state}, because {cause}. Not handed over: {}. {advice}", self.remainder)
    }
}

impl std::error::Error for DrainError {}

#[derive(Debug)]
struct Progress {
    start_us: u64,
    progress_us: u64,
    logged_us: u64,
    /// As of the latest maintenance step.
    remainder: Remainder,
    is_complete: bool,
    /// The lowest sum of live replicas and led rooms after a move.
    min_role_count: usize,
    transfer_progress_total: u64,
    pending_publication_count: Option<usize>,
}

#[derive(Debug, Default)]
pub(crate) struct Drain {
    /// `None` until the drain begins.
    progress: Option<Progress>,
    /// When the drain began, or leadership or a replica last moved away. A match that ends is no such progress.
    last_move_us: u64,
    redirects: Redirects,
    /// The live rooms whose leaders have confirmed that two other servers hold them, and those that have just ended in
    /// that state. Those servers make the results too. Without this, rooms that keep ending would let a drain end only by chance.
    confirmed_room_ids: BTreeSet<RoomId>,
}

impl Drain {
    pub fn has_begun(&self) -> bool {
        self.progress.is_some()
    }

    pub fn record_move(&mut self, now_us: u64) {
        self.last_move_us = now_us;
    }

    /// Notes which replicas the clients of the room at `index` know. With `has_moved`, the local one is removed.
    pub fn handle_room_change(&mut self, now_us: u64, index: u32, summary: RoomSummary, has_moved: bool) {
        let members = summary.get_replica().get_members().filter(|_| !has_moved);
        let addresses = members.map(|member| member.client_address.get_primary()).collect();
        let history =
            summary.room.get_history().filter(|history| !history.has_ended() || summary.needs_repair_after_end(now_us));
        let absence_us = history.map_or(0, |history| history.get_settings().get_reconnect_window_us());
        self.redirects.update_room(now_us, index, summary.room_id, addresses, absence_us);
    }

    pub fn remove_expired_redirects(&mut self, now_us: u64) {
        self.redirects.remove_expired(now_us);
    }

    pub fn begin(&mut self, view: NodeView, cluster: &Cluster, redundancy: &Redundancy) {
        let now_us = view.now_us;
        self.last_move_us = now_us;
        self.progress = Some(Progress {
            start_us: now_us,
            progress_us: now_us,
            logged_us: now_us,
            remainder: self.measure_remainder(view, cluster, redundancy),
            is_complete: false,
            min_role_count: usize::MAX,
            transfer_progress_total: 0,
            pending_publication_count: None,
        });
    }

    /// Returns whether every node that may place a room here knows of the drain.
    pub fn is_announced(&self, now_us: u64) -> bool {
        self.progress.as_ref().is_some_and(|progress| now_us >= progress.start_us + ANNOUNCEMENT_DURATION_US)
    }

    pub fn is_complete(&self, view: NodeView, cluster: &Cluster, redundancy: &Redundancy) -> bool {
        // A room may have ended, or the member list changed, since the remainder was measured.
        self.progress.as_ref().is_some_and(|progress| progress.is_complete)
            && self.measure_remainder(view, cluster, redundancy) == Remainder::default()
    }

    pub fn find_failure(&self, view: NodeView, cluster: &Cluster, timeout_us: u64) -> Option<DrainError> {
        let Progress { progress_us, remainder, .. } = *self.progress.as_ref()?;
        let idle_us = view.now_us.saturating_sub(progress_us);
        // A live room has other servers. If the member list lacks them, they are silent and have confirmed nothing.
        let local_server_id = view.get_local().id.node_id.server_id;
        let has_unknown_servers = || {
            remainder.has_live_rooms
                && cluster.iter_known_members().all(|member| member.id.node_id.server_id == local_server_id)
        };
        if !view.wal.is_boot_durable() {
            // The node has no contact with its peers, so even an empty remainder cannot complete the drain.
            (idle_us >= timeout_us).then_some(DrainError { cause: FailureCause::UnsyncedBoot, remainder })
        } else if idle_us >= MOVE_TIMEOUT_US && cluster.is_whole_cluster_leaving() && !has_unknown_servers() {
            self.build_error(FailureCause::NoServerStays)
        } else if remainder.has_only_registry_role() && cluster.must_exit_with_vote() {
            self.build_error(FailureCause::ImmovableVote)
        } else if remainder.has_only_registry_role() && cluster.has_thread_left_with_vote() {
            self.build_error(FailureCause::Interrupted)
        } else {
            self.build_error(FailureCause::NoProgress { timeout_us }).filter(|_| idle_us >= timeout_us)
        }
    }

    pub fn get_interruption(&self) -> Option<DrainError> {
        self.build_error(FailureCause::Interrupted)
    }

    fn build_error(&self, cause: FailureCause) -> Option<DrainError> {
        let remainder = self.progress.as_ref()?.remainder;
        (remainder != Remainder::default()).then_some(DrainError { cause, remainder })
    }

    pub fn update_progress(&mut self, view: NodeView, cluster: &mut Cluster, redundancy: &Redundancy) {
        if !self.has_begun() {
            return;
        }
        let is_confirmed = |summary: &RoomSummary| match summary.room.get_ended_us() {
            Some(ended_us) => {
                view.now_us < ended_us + MOVE_TIMEOUT_US && self.confirmed_room_ids.contains(&summary.room_id)
            }
            None => {
                summary.get_replica().is_voter(view.get_local().id) && redundancy.is_replica_handed_over(view, *summary)
            }
        };
        self.confirmed_room_ids = view.iter_rooms().filter(is_confirmed).map(|summary| summary.room_id).collect();
        let (now_us, remainder) = (view.now_us, self.measure_remainder(view, cluster, redundancy));
        let transfer_progress_total =
            cluster.get_metrics().archive_progress_total + view.history.get_handover_progress_total();
        let has_replicas = view.iter_live_rooms().next().is_some();
        let quiet_us = if has_replicas { MOVE_TIMEOUT_US } else { ANNOUNCEMENT_DURATION_US };
        cluster.set_moving_live_rooms(has_replicas && now_us < self.last_move_us + MOVE_TIMEOUT_US);
        let pending_publication_count = cluster.count_pending_publications();
        let Some(drain) = &mut self.progress else { return };
        if remainder != drain.remainder {
            tracing::debug!(?remainder, "the drain's remainder changed");
        }
        if now_us >= drain.logged_us + LOG_INTERVAL_US {
            drain.logged_us = now_us;
            tracing::info!("the drain has yet to hand over: {remainder}");
        }
        // Rooms that go on ending add replays, so their acknowledgements are no progress while live rooms are stuck.
        let has_published = pending_publication_count
            .is_none_or(|count| drain.pending_publication_count.is_none_or(|previous_count| count < previous_count));
        // These waits end by themselves, one reconnect window after a move or after a client's last progress.
        let is_awaiting_clients = remainder.has_redirects || remainder.undelivered_room_count > 0;
        // A room whose players reach only this node returns after each move, which is no progress.
        let role_count = view.iter_live_rooms().map(|summary| 1 + usize::from(summary.is_live_and_led())).sum();
        let has_moved = self.last_move_us > drain.progress_us && role_count < drain.min_role_count;
        let has_progressed = has_moved
            || transfer_progress_total > drain.transfer_progress_total
            || !remainder.has_live_rooms
                && (remainder.count_items() < drain.remainder.count_items()
                    || remainder.has_directory_records && has_published
                    || is_awaiting_clients);
        *drain = Progress {
            start_us: drain.start_us,
            logged_us: drain.logged_us,
            progress_us: if has_progressed { now_us } else { drain.progress_us },
            min_role_count: if has_moved { role_count } else { drain.min_role_count },
            remainder,
            is_complete: remainder == Remainder::default() && now_us >= self.last_move_us + quiet_us,
            transfer_progress_total,
            pending_publication_count,
        };
        let is_idle = now_us >= self.last_move_us + MOVE_TIMEOUT_US;
        cluster.set_drained(
            drain.is_complete || is_idle && remainder.has_only_registry_role() && cluster.is_vote_immovable(),
        );
    }

    fn measure_remainder(&self, view: NodeView, cluster: &Cluster, redundancy: &Redundancy) -> Remainder {
        let is_needed = |summary| is_replica_needed(view, cluster, redundancy, summary);
        let mut leaderless_rooms =
            view.iter_live_rooms().filter(|summary| summary.room.get_leaderless_since_us().is_some());
        let mut remainder = Remainder {
            has_live_rooms: view.iter_live_rooms().any(is_needed),
            leaderless_room_id: leaderless_rooms.find(|summary| is_needed(*summary)).map(|summary| summary.room_id),
            undelivered_room_count: 0,
            replay_count: cluster.count_other_replays_to_hand_over(&self.confirmed_room_ids)
                + view.history.count_dependent_rooms(),
            has_directory_records: !cluster.is_directory_handed_over(),
            has_registry_role: cluster.is_needed_by_registry(),
            has_redirects: self.is_needed_for_redirects(view, cluster),
        };
        let now_us = view.now_us;
        for summary in view.iter_rooms() {
            let (room_id, room) = (summary.room_id, summary.room);
            // The archive hears of an end later in the turn.
            let has_just_ended = room.get_ended_us().is_some_and(|ended_us| now_us < ended_us + MOVE_TIMEOUT_US);
            remainder.replay_count += usize::from(
                has_just_ended && !cluster.has_result(room_id) && !self.confirmed_room_ids.contains(&room_id),
            );
            remainder.undelivered_room_count += usize::from(
                room.has_undelivered_frames(now_us) && count_staying_replicas(view, summary) == 0
                    || self.is_needed_for_repair(view, summary),
            );
        }
        remainder
    }

    fn is_needed_for_redirects(&self, view: NodeView, cluster: &Cluster) -> bool {
        let members = cluster.iter_staying_members();
        let members = members.filter(|member| view.detector.get_peer(member.id).is_none_or(Peer::is_staying));
        let addresses = FxHashSet::from_iter(members.map(|member| member.client_address.get_primary()));
        let local_address = view.get_local().client_address.get_primary();
        !cluster.has_bootstrap_address()
            && !addresses.is_empty()
            && self
                .redirects
                .is_address_needed(local_address, |address| *address != local_address && addresses.contains(address))
    }

    /// Returns whether an ended room that needs repair could lose its majority if this node exited now.
    fn is_needed_for_repair(&self, view: NodeView, summary: RoomSummary) -> bool {
        let (now_us, replica) = (view.now_us, summary.get_replica());
        summary.needs_repair_after_end(now_us)
            && now_us < self.last_move_us + ENDED_ROOM_MOVE_TIMEOUT_US
            && replica.is_voter(view.get_local().id)
            && (replica.is_changing_membership() || count_staying_replicas(view, summary) < 2)
    }
}

/// A recovery needs the log of a restarted node too, although that node has no vote. A leaderless log with no
/// committed entry is left over from an interrupted creation only if the other nodes show that it cannot recover.
fn is_replica_needed(view: NodeView, cluster: &Cluster, redundancy: &Redundancy, summary: RoomSummary) -> bool {
    let (room_id, room, replica) = (summary.room_id, summary.room, summary.get_replica());
    let Some(since_us) = room.get_leaderless_since_us() else {
        return !redundancy.is_replica_handed_over(view, summary);
    };
    let node_id = view.get_local().id.node_id;
    let is_unrecoverable = || {
        replica.get_recoverability() == Some(Recoverability::Unrecoverable)
            || replica.is_last_log(node_id, |other_id| cluster.has_node_departed(other_id))
    };
    let is_in_use = replica.get_members().any(|member| member.id.node_id == node_id)
        && (replica.get_commit_length() > 0 || replica.has_client_contact() || !is_unrecoverable())
        && !is_loss_recorded(view.now_us, cluster, room_id, room);
    !cluster.has_result(room_id) && (is_in_use || view.now_us <= since_us + MAX_AWAITED_RECOVERY_US)
}

fn count_staying_replicas(view: NodeView, summary: RoomSummary) -> usize {
    view.iter_voter_peers(summary).filter(|peer| peer.is_staying()).count()
}
