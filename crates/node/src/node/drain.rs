//! A drain is complete when servers that are not draining have acknowledged everything that the node held. Elapsed
//! time can only make it fail. See journal/drains.md.

use std::fmt;

use framelog_protocol::RoomId;
use framelog_replication::{Envelope, Recoverability, Replica};
use framelog_room::Room;
use rustc_hash::FxHashSet;

use super::Node;
use crate::failure_detector::Peer;
use crate::room_table::Slot;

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
    /// An absent client of a room that has moved may know fewer than two servers that stay.
    has_redirects: bool,
}

impl Remainder {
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
            has_redirects,
        } = *self;
        let items = [
            has_live_rooms.then(|| "live rooms".to_owned()),
            leaderless_room_id.map(|room_id| format!("room {room_id} without a leader")),
            (undelivered_room_count > 0).then(|| format!("the last frames of {undelivered_room_count} ended rooms")),
            (replay_count > 0).then(|| format!("{replay_count} results and replays")),
            has_directory_records.then(|| "directory records".to_owned()),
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
    UnsyncedBoot,
    Interrupted,
}

/// Why a drain is incomplete, and what the node has not handed over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DrainError {
    cause: FailureCause,
    remainder: Remainder,
}

impl fmt::Display for DrainError {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let cause = match self.cause {
            FailureCause::NoProgress { timeout_us } => {
                format!("it made no progress for {} s (--drain-timeout-s)", timeout_us / 1_000_000)
            }
            FailureCause::NoServerStays => "all other servers are draining or have left".to_owned(),
            FailureCause::UnsyncedBoot => "no WAL sync has completed since the start; check the disk".to_owned(),
            FailureCause::Interrupted => "the server was told to stop".to_owned(),
        };
        let items = self.remainder;
        write!(
            formatter,
            "the drain is incomplete, because {cause}. Not handed over: {items}. Keep the data directory and start \
             this server again to make them available"
        )
    }
}

impl std::error::Error for DrainError {}

#[derive(Debug)]
pub(super) struct Drain {
    start_us: u64,
    progress_us: u64,
    logged_us: u64,
    /// As of the latest maintenance step.
    remainder: Remainder,
    is_complete: bool,
    transfer_progress_total: u64,
    pending_publication_count: Option<usize>,
}

impl Node {
    /// Starts to move leadership, replicas and replays away, and takes no new ones.
    pub fn begin_drain(&mut self, now_us: u64) {
        self.begin_call(now_us);
        if self.drain.is_none() {
            (self.context.transport.condition.is_draining, self.repair.last_move_us) = (true, now_us);
            self.cluster.begin_drain();
            let remainder = self.measure_remainder();
            self.drain = Some(Drain {
                start_us: now_us,
                progress_us: now_us,
                logged_us: now_us,
                remainder,
                is_complete: false,
                transfer_progress_total: 0,
                pending_publication_count: None,
            });
        }
    }

    /// Returns whether this draining node ignores rooms that it does not hold. On three servers every new room names it,
    /// and each replica that it took would prolong the drain. A node that was never ready may be needed for a recovery,
    /// so it ignores only leaders.
    pub(super) fn is_refusing_replica(&self, envelope: &Envelope) -> bool {
        self.drain.as_ref().is_some_and(|drain| self.context.now_us >= drain.start_us + ANNOUNCEMENT_DURATION_US)
            && (self.readiness.is_confirmed() || Replica::is_from_leader(envelope))
    }

    /// Returns whether the node can exit, and its disk be discarded, with no loss and no interruption of a match.
    pub fn is_drained(&self) -> bool {
        // A room may have ended, or the member list changed, since the remainder was measured.
        self.drain.as_ref().is_some_and(|drain| drain.is_complete) && self.measure_remainder() == Remainder::default()
    }

    /// Returns the error of a drain that cannot succeed, or has made no progress for `timeout_us`.
    pub fn find_drain_failure(&self, timeout_us: u64) -> Option<DrainError> {
        let Drain { progress_us, remainder, .. } = *self.drain.as_ref()?;
        let idle_us = self.context.now_us.saturating_sub(progress_us);
        let has_clients = remainder.has_live_rooms || remainder.undelivered_room_count > 0;
        if !self.context.wal.is_boot_durable() {
            // The node has no contact with its peers, so even an empty remainder cannot complete the drain.
            (idle_us >= timeout_us).then_some(DrainError { cause: FailureCause::UnsyncedBoot, remainder })
        } else if idle_us >= MOVE_TIMEOUT_US && !has_clients && self.cluster.is_whole_cluster_leaving() {
            self.build_drain_error(FailureCause::NoServerStays)
        } else {
            self.build_drain_error(FailureCause::NoProgress { timeout_us }).filter(|_| idle_us >= timeout_us)
        }
    }

    /// Returns the error of a drain that ends now, unless nothing is left to hand over.
    pub fn get_drain_interruption(&self) -> Option<DrainError> {
        self.build_drain_error(FailureCause::Interrupted)
    }

    fn build_drain_error(&self, cause: FailureCause) -> Option<DrainError> {
        let remainder = self.drain.as_ref()?.remainder;
        (remainder != Remainder::default()).then_some(DrainError { cause, remainder })
    }

    /// Announces the node's exit. The driver then sends the peer datagrams.
    pub fn leave(&mut self, now_us: u64) {
        self.begin_call(now_us);
        let is_drained = self.is_drained();
        let (cluster, mut host) = self.split_cluster();
        cluster.leave(now_us, &mut host, is_drained);
        self.context.transport.flush();
    }

    pub(super) fn update_drain_progress(&mut self) {
        let (now_us, remainder) = (self.context.now_us, self.measure_remainder());
        let transfer_progress_total =
            self.cluster.get_metrics().archive_progress_total + self.context.history_counters.uploaded_byte_total;
        let has_replicas = self.iter_live_rooms().next().is_some();
        let quiet_us = if has_replicas { MOVE_TIMEOUT_US } else { ANNOUNCEMENT_DURATION_US };
        self.cluster.set_moving_live_rooms(has_replicas && now_us < self.repair.last_move_us + MOVE_TIMEOUT_US);
        let pending_publication_count = self.cluster.count_pending_publications();
        let Some(drain) = &mut self.drain else { return };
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
        let has_progressed = transfer_progress_total > drain.transfer_progress_total
            || !remainder.has_live_rooms
                && (remainder.count_items() < drain.remainder.count_items()
                    || remainder.has_directory_records && has_published
                    || is_awaiting_clients);
        *drain = Drain {
            start_us: drain.start_us,
            logged_us: drain.logged_us,
            progress_us: if has_progressed { now_us } else { drain.progress_us.max(self.repair.last_move_us) },
            remainder,
            is_complete: remainder == Remainder::default() && now_us >= self.repair.last_move_us + quiet_us,
            transfer_progress_total,
            pending_publication_count,
        };
    }

    fn measure_remainder(&self) -> Remainder {
        let is_needed = |slot: &Slot| self.is_replica_needed(slot.room_id, &slot.room);
        let mut leaderless_rooms = self.iter_live_rooms().filter(|slot| slot.room.get_leaderless_since_us().is_some());
        let mut remainder = Remainder {
            has_live_rooms: self.iter_live_rooms().any(is_needed),
            leaderless_room_id: leaderless_rooms.find(|slot| is_needed(slot)).map(|slot| slot.room_id),
            undelivered_room_count: 0,
            replay_count: self.cluster.count_replays_to_hand_over() + self.history.count_dependent_rooms(),
            has_directory_records: !self.cluster.is_directory_handed_over(),
            has_redirects: self.is_needed_for_redirects(),
        };
        let now_us = self.context.now_us;
        for slot in self.rooms.iter() {
            let (room_id, room) = (slot.room_id, &slot.room);
            // The archive hears of an end later in the turn.
            let has_just_ended = room.get_ended_us().is_some_and(|ended_us| now_us < ended_us + MOVE_TIMEOUT_US);
            remainder.replay_count += usize::from(has_just_ended && !self.cluster.has_result(room_id));
            remainder.undelivered_room_count += usize::from(
                room.has_undelivered_frames(now_us) && self.count_staying_replicas(room) == 0
                    || self.is_needed_for_repair(slot),
            );
        }
        remainder
    }

    /// A recovery needs the log of a restarted node too, although that node has no vote. A leaderless log with no
    /// committed entry is left over from an interrupted creation only if the other nodes show that it cannot recover.
    fn is_replica_needed(&self, room_id: RoomId, room: &Room) -> bool {
        let replica = room.get_replica();
        let Some(since_us) = room.get_leaderless_since_us() else {
            return !self.is_replica_handed_over(room_id, replica);
        };
        let node_id = self.context.get_local().id.node_id;
        let is_unrecoverable = || {
            replica.get_recoverability() == Some(Recoverability::Unrecoverable)
                || replica.is_last_log(node_id, |other_id| self.cluster.has_node_departed(other_id))
        };
        let is_in_use = replica.get_members().any(|member| member.id.node_id == node_id)
            && (replica.get_commit_length() > 0 || replica.has_client_contact() || !is_unrecoverable());
        !self.cluster.has_result(room_id) && (is_in_use || self.context.now_us <= since_us + MAX_AWAITED_RECOVERY_US)
    }

    fn is_needed_for_redirects(&self) -> bool {
        let is_leaving = |peer: &Peer| peer.suspected_since_us.is_some() || peer.condition.is_draining;
        let members = self.cluster.iter_staying_members();
        let members = members.filter(|member| !self.context.detector.get_peer(member.id).is_some_and(is_leaving));
        let addresses = FxHashSet::from_iter(members.map(|member| member.client_address.get_primary()));
        let local_address = self.context.get_local().client_address.get_primary();
        !self.cluster.has_bootstrap_address()
            && !addresses.is_empty()
            && self
                .redirects
                .is_address_needed(local_address, |address| *address != local_address && addresses.contains(address))
    }

    /// Returns whether an ended room that needs repair could lose its majority if this node exited now.
    fn is_needed_for_repair(&self, slot: &Slot) -> bool {
        let (now_us, replica) = (self.context.now_us, slot.room.get_replica());
        slot.needs_repair_after_end(now_us)
            && now_us < self.repair.last_move_us + ENDED_ROOM_MOVE_TIMEOUT_US
            && replica.is_voter(self.context.get_local().id)
            && (replica.is_changing_membership() || self.count_staying_replicas(&slot.room) < 2)
    }

    fn count_staying_replicas(&self, room: &Room) -> usize {
        let peers = room.get_replica().get_members().filter_map(|member| self.context.detector.get_peer(member.id));
        peers.filter(|peer| peer.suspected_since_us.is_none() && !peer.condition.is_draining).count()
    }
}
