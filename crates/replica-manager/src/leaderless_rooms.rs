//! What a replica without a leader waits for, and how it learns that its room has ended elsewhere or is closed.

use framelog_cluster::{Cluster, LossVerdict, StuckReplica};
use framelog_protocol::{MemberId, NodeId, RoomId};
use framelog_replication::{LossCause, PrefixStatus, Recoverability, Replica};
use framelog_room::Room;

use crate::{Action, NodeView};

/// How long a replica has no leader before it asks the directory, and how often it asks again.
const SEARCH_INTERVAL_US: u64 = 3_000_000;
/// The searches that are started at a time, so that clients' searches do not wait behind those of many paused rooms.
const MAX_SEARCH_COUNT: usize = 64;
const BATCH_INTERVAL_US: u64 = 500_000;
/// The replica of a room that the registry has closed stays until it has heard no player for this long.
const CLOSED_ROOM_SILENCE_US: u64 = 60_000_000;

#[derive(Debug, Default)]
pub(crate) struct LeaderlessRooms {
    next_search_us: u64,
    batch_index: usize,
    /// When the rooms were last examined for searches.
    scan_us: u64,
    /// The earliest time after `scan_us` at which a replica has had no leader for `SEARCH_INTERVAL_US`.
    next_timeout_us: Option<u64>,
}

impl LeaderlessRooms {
    /// Discards the replicas that have missed the end of their room. No tombstone tells them after a deploy with empty disks.
    pub fn advance(&mut self, view: NodeView, cluster: &mut Cluster) -> Vec<Action> {
        let mut actions = Vec::new();
        while let Some(room_id) = cluster.poll_archived_room() {
            if view
                .rooms
                .find_summary(room_id)
                .is_some_and(|summary| is_stuck_without_leader(view.now_us, summary.room))
            {
                actions.push(Action::DiscardReplica(room_id));
            }
        }
        while let Some(room_id) = cluster.poll_closed_room() {
            // A player's connection stays however long it is idle.
            let since_us = view.now_us.saturating_sub(CLOSED_ROOM_SILENCE_US);
            let is_leftover = |room: &Room| {
                is_stuck_without_leader(view.now_us, room) && room.get_seats_in_contact(since_us).is_empty()
            };
            if view.rooms.find_summary(room_id).is_some_and(|summary| is_leftover(summary.room)) {
                actions.push(Action::DiscardReplica(room_id));
            }
        }
        if view.now_us >= self.next_search_us {
            self.search_rooms(view, cluster, &mut actions);
            self.record_scan(view);
        } else if self
            .next_timeout_us
            .is_some_and(|time_us| view.now_us >= time_us.max(self.scan_us + BATCH_INTERVAL_US))
        {
            self.start_first_searches(view, &mut actions);
            self.record_scan(view);
        }
        actions
    }

    /// A replica that loses its leader after this call times out after `next_search_us`, so the next scan includes it.
    fn record_scan(&mut self, view: NodeView) {
        let timeouts_us = view.iter_rooms().filter_map(|summary| get_search_timeout_us(summary.room));
        self.next_timeout_us = timeouts_us.filter(|time_us| *time_us > view.now_us).min();
        self.scan_us = view.now_us;
    }

    /// Searches for the replicas that have timed out since `scan_us`. The clients of a lost room are refused only after
    /// a search, and the wait for `next_search_us` would add up to a second `SEARCH_INTERVAL_US` to that.
    fn start_first_searches(&self, view: NodeView, actions: &mut Vec<Action>) {
        let summaries = view.iter_rooms().filter(|summary| {
            get_search_timeout_us(summary.room) > Some(self.scan_us)
                && is_stuck_without_leader(view.now_us, summary.room)
                && !actions.contains(&Action::DiscardReplica(summary.room_id))
        });
        let searches =
            Vec::from_iter(summaries.take(MAX_SEARCH_COUNT).map(|summary| Action::LocateRoom(summary.room_id)));
        actions.extend(searches);
    }

    /// Discards or searches for each stuck replica that `actions` does not discard already.
    fn search_rooms(&mut self, view: NodeView, cluster: &mut Cluster, actions: &mut Vec<Action>) {
        let (mut room_ids, local_id) = (Vec::new(), view.get_local().id.node_id);
        let discarded_count = actions.len();
        for summary in view.iter_rooms().filter(|summary| is_stuck_without_leader(view.now_us, summary.room)) {
            let (room_id, replica) = (summary.room_id, summary.get_replica());
            if actions[..discarded_count].contains(&Action::DiscardReplica(room_id)) {
                continue;
            }
            // No search finds an expired record, but the local archive remembers it while the replica exists.
            let is_obsolete = replica.is_log_obsolete(local_id)
                || cluster.has_record_expired(room_id)
                    && summary.room.lacks_leader_and_end()
                    && find_silent_member(cluster, local_id, replica).is_none();
            if is_obsolete { actions.push(Action::DiscardReplica(room_id)) } else { room_ids.push(room_id) }
        }
        let batch = room_ids.chunks(MAX_SEARCH_COUNT).nth(self.batch_index).unwrap_or_default();
        actions.extend(batch.iter().copied().map(Action::LocateRoom));
        batch.iter().for_each(|room_id| cluster.check_registration(*room_id));
        let has_more = (self.batch_index + 1) * MAX_SEARCH_COUNT < room_ids.len();
        self.batch_index = if has_more { self.batch_index + 1 } else { 0 };
        self.next_search_us = view.now_us + if has_more { BATCH_INTERVAL_US } else { SEARCH_INTERVAL_US };
    }
}

/// Returns the node of a member that has not answered `replica`, which is on the node `local_id`.
pub(crate) fn find_silent_member(cluster: &Cluster, local_id: NodeId, replica: &Replica) -> Option<NodeId> {
    replica.get_members().map(|member| member.id.node_id).find(|&node_id| {
        node_id != local_id
            && !cluster.get_member(node_id).is_some_and(|member| replica.has_answer(member.id))
            && !has_left_for_good(cluster, node_id)
    })
}

/// Fewer than three servers cannot have gone on without a node that has departed.
pub(crate) fn has_left_for_good(cluster: &Cluster, node_id: NodeId) -> bool {
    cluster.has_node_departed(node_id) && cluster.count_staying_servers() >= 3
}

/// Returns when `room` has had no leader for `SEARCH_INTERVAL_US`, or `None` if it has one.
fn get_search_timeout_us(room: &Room) -> Option<u64> {
    room.get_leaderless_since_us().map(|since_us| since_us + SEARCH_INTERVAL_US)
}

fn is_stuck_without_leader(now_us: u64, room: &Room) -> bool {
    let replica = room.get_replica();
    get_search_timeout_us(room).is_some_and(|timeout_us| now_us >= timeout_us)
        && room.get_ended_us().is_none()
        && (replica.get_recoverability() != Some(Recoverability::Recoverable)
            || replica.is_log_ruled_out()
            || replica.get_loss().is_some())
}

/// Returns `None` unless `room`, which is on the member `local_id`, is stuck without a leader.
pub fn describe_stuck_replica(now_us: u64, local_id: MemberId, room: &Room) -> Option<StuckReplica> {
    let replica = room.get_replica();
    let verdict = replica.get_loss().map(|loss| LossVerdict {
        has_longest_prefix: loss.holder_id == local_id,
        may_be_obsolete: loss.cause == LossCause::PossiblyDeleted,
    });
    let is_unreadable = replica.get_log().get_prefix_status() == PrefixStatus::Unavailable;
    is_stuck_without_leader(now_us, room).then(|| StuckReplica {
        commit_length: replica.get_commit_length(),
        is_unreadable,
        verdict,
    })
}

/// Returns whether the clients of `room` must be told that it is lost. A search must have found no result and no leader,
/// unless nothing is known to be committed, so that the directory lacks the room.
pub fn must_refuse_clients(now_us: u64, cluster: &Cluster, room_id: RoomId, room: &Room) -> bool {
    room.get_replica().get_loss().is_some_and(|loss| {
        let is_unregistered = loss.commit_length == 0 && loss.cause != LossCause::PossiblyDeleted;
        is_stuck_without_leader(now_us, room) && (is_unregistered || cluster.find_kept_length(room_id).is_some())
    })
}

/// Returns whether `room` is reported as lost, and no recovery has become possible since.
pub fn is_room_lost(now_us: u64, cluster: &Cluster, room_id: RoomId, room: &Room) -> bool {
    // A verdict ends when a member falls silent. Silence alone does not show that the room is still lost.
    let is_unrecoverable = room.get_replica().get_recoverability() == Some(Recoverability::Unrecoverable);
    must_refuse_clients(now_us, cluster, room_id, room)
        || is_unrecoverable && cluster.find_kept_length(room_id).is_some()
}

/// Returns whether `room` is lost, and a partial replay has all that is known to be committed. That outlasts the
/// verdict, which ends when the first member has drained.
pub(crate) fn is_loss_recorded(now_us: u64, cluster: &Cluster, room_id: RoomId, room: &Room) -> bool {
    let (replica, kept_length) = (room.get_replica(), cluster.find_kept_length(room_id));
    is_stuck_without_leader(now_us, room)
        && match replica.get_loss() {
            Some(loss) => loss.cause == LossCause::PossiblyDeleted || kept_length.unwrap_or(0) >= loss.commit_length,
            None => kept_length >= Some(replica.get_commit_length()),
        }
}
