//! The rare work of a room: the node's commands, changes of the role, the end and reports.

use framelog_protocol::{EndReason, MemberId, Phase};
use framelog_replication::EntryRun;

use super::Room;
use crate::ages::{AGE_REPORT_INTERVAL_US, Milestone};
use crate::checksum_handover::discard_old_reports;
use crate::checksum_horizon::get_oldest_open_frame;
use crate::colocation::find_remote_player_host;
use crate::committed::LogChanges;
use crate::progress::{assume_schedule, send_progress_report};
use crate::receipts::forward_missing_prefix;
use crate::role::{Ended, Leader, Role};
use crate::sequencer::Sequencer;
use crate::timers::Timer;
use crate::{Host, StageSet};

/// The players of a leader that has not read its socket for this long have sent their inputs to the successor too.
/// Relaying the backlog would cost the successor more than all its other work. See journal/failover/double-pauses.md.
const MAX_HANDOVER_BACKLOG_US: u64 = 35_000;

impl Room {
    /// Takes in that a member has become suspected or live. Run all stages afterwards.
    pub fn handle_liveness_change(&mut self, now_us: u64, host: &mut impl Host) {
        self.update_replica(now_us, host, |replica, host| replica.handle_liveness_change(now_us, host));
        self.presence.update_peer_contact(now_us, &self.replica, host);
        // A leader gains clients only if they are relayed, have not yet switched, or do not know the other follower.
        let keeps_its_clients = matches!(&self.role, Role::Leader(leader) if leader.relayed_players.is_empty())
            && !self.is_taking_over(now_us)
            && !self.delivery.has_pending_handshakes(now_us);
        if !keeps_its_clients && self.replica.get_members().any(|member| host.is_suspected(member.id)) {
            self.delivery.take_over_clients(now_us, &mut self.timers);
        }
    }

    /// Starts to end the match, if this replica leads. Run all stages afterwards.
    pub fn end(&mut self, reason: EndReason, host: &mut impl Host) {
        if let Role::Leader(leader) = &mut self.role {
            leader.sequencer.stop(&mut self.replica, reason, host);
        }
    }

    /// Returns whether [`Room::plan_transfer`] would succeed.
    pub fn can_plan_transfer(&self, target_id: MemberId) -> bool {
        matches!(&self.role, Role::Leader(leader) if leader.can_plan_transfer())
            && self.replica.can_propose()
            && self.replica.find_transfer_target(Some(target_id)).is_some()
    }

    /// Transfers leadership to `target_id` right after the next frame closes, so that the election falls between two
    /// frames. Returns false if the target is not ready or a transfer is under way. Run all stages afterwards.
    pub fn plan_transfer(&mut self, now_us: u64, target_id: MemberId) -> bool {
        let is_ready = self.can_plan_transfer(target_id);
        let Role::Leader(leader) = &mut self.role else { return false };
        is_ready && leader.plan_transfer(now_us, target_id)
    }

    /// Sets whether the room has ended and the nodes of all other replicas have drained. This one then judges windows alone.
    pub fn set_last_replica(&mut self, is_last_replica: bool) {
        self.presence.set_last_replica(is_last_replica);
    }

    pub fn remove_all_connections(&mut self) {
        self.delivery.remove_all_connections();
    }

    pub fn remove_idle_connections(&mut self, now_us: u64) {
        self.delivery.remove_idle_connections(now_us);
        self.cold.snapshots.remove_idle_snapshots(now_us);
    }

    /// Compares the local clock with those of the other replicas, for the reconnect windows. Call it once a second.
    pub fn discount_clock_drift(&mut self, now_us: u64, host: &impl Host) {
        if let Some(history) = self.committed.get_history() {
            self.presence.discount_clock_drift(now_us, history, &self.replica, host);
        }
    }

    /// Discards the stored checksums that no leader will compare. Call it once a second.
    pub fn discard_old_checksums(&mut self) {
        let frame_count = self.get_ended_us().map_or(self.committed.get_frame_count(), |_| u32::MAX);
        let oldest_awaited_frame = self.update_checksum_horizon();
        if let Role::Leader(leader) = &mut self.role {
            leader.sequencer.set_oldest_awaited_frame(oldest_awaited_frame);
        }
        discard_old_reports(&mut self.replica, get_oldest_open_frame(frame_count, oldest_awaited_frame));
    }

    /// Returns the oldest frame whose checksum a game may still report after an outage.
    fn update_checksum_horizon(&mut self) -> u32 {
        let Some(history) = self.committed.get_history() else { return u32::MAX };
        self.cold.checksum_horizon.update(history, &self.replica);
        self.cold.checksum_horizon.get_oldest_awaited_frame(history)
    }

    /// Postpones the timeouts that lead to a final refusal by `stall_us`, in which this node could not hear players.
    pub fn discount_stall(&mut self, now_us: u64, stall_us: u64) {
        self.committed.discount_stall(now_us, stall_us);
        self.leadership.discount_stall(now_us, stall_us);
        self.presence.discount_stall(stall_us, &self.committed);
        if let Role::Leader(leader) = &mut self.role {
            leader.sequencer.discount_stall(now_us, stall_us);
            // A jump of the clock looks like a stall, and has moved the schedule.
            self.timers.set_earlier(Timer::Progress, now_us);
        }
    }

    /// Takes in what the log held besides frames, and changes the role if the replica's has changed.
    #[cold]
    pub(super) fn handle_changes(&mut self, now_us: u64, changes: LogChanges, host: &mut impl Host) {
        self.due_stages.insert(StageSet::ALL_WORK);
        self.committed.start_ages(now_us, changes, &self.replica);
        if self.find_reported_milestone().is_some() && (changes.has_new_status || changes.stop.is_some()) {
            self.timers.set(Timer::AgeReport, Some(now_us));
        }
        let previous = self.leadership.get_state();
        let leaderless_since_us = self.leadership.get_leaderless_since_us();
        let has_new_leadership = self.leadership.is_outdated(&self.replica);
        if has_new_leadership {
            // A preference or the load would return the room to a leader that was bypassed for its lossy link.
            if previous.is_some_and(|previous| previous.is_following())
                && let Some(leader_id) = self.leadership.get_previous_leader_id().filter(|id| host.is_link_lossy(*id))
            {
                self.relay.start_hold_down(now_us, leader_id);
            }
            self.leadership.update(now_us, &self.replica, host);
            forward_missing_prefix(&self.replica, host);
            self.delivery.take_over_clients(now_us, &mut self.timers);
            if self.replica.is_leader() {
                self.delivery.notify_players(now_us);
                let history = self.committed.get_history();
                if history.and_then(|history| find_remote_player_host(history, &self.replica, host)).is_some() {
                    self.delivery.expect_congestion();
                }
            }
            if previous.is_some_and(|previous| previous.is_following()) {
                // While there was another leader, that one recorded who was heard.
                self.presence.take_unrecorded_seats();
                self.schedule = self.schedule.or_else(|| assume_schedule(now_us, &self.committed, host));
            }
        }
        if has_new_leadership || self.committed.has_ended() != matches!(self.role, Role::Ended(_)) {
            if self.role.is_leader() && host.get_client_queue_delay_us() < MAX_HANDOVER_BACKLOG_US {
                self.relay.start_handover(now_us, None);
            }
            self.role = self.create_role(now_us);
            if let Some(since_us) = leaderless_since_us
                && let Some(tail) = self.role.get_tail().filter(|tail| tail.get_stop_reason().is_some())
            {
                self.presence.discount_pause(now_us, now_us.saturating_sub(since_us), tail);
                self.timers.set(Timer::ContactReport, Some(now_us));
            }
        }
        // A rebuilt registry tells a lost room from a failed creation by the commit of entry 0.
        if changes.has_closure || changes.has_creation && self.committed.get_frame_count() == 0 {
            // No further entry may come that would take this commit to the followers and to the WAL.
            self.replica.announce_commit_length();
            self.replica.write_commit_length(host);
        }
        if self.committed.get_corruption().is_some() {
            self.role = Role::default();
        }
        if has_new_leadership || changes.has_new_status {
            self.status_version += 1;
            // A new member needs the schedule before it can take over without a rebase.
            self.timers.set(Timer::Progress, self.role.is_leader().then_some(now_us));
            self.delivery.announce_members(now_us, &self.replica, &mut self.timers);
        }
        self.presence.update_peer_contact(now_us, &self.replica, host);
        if changes.has_new_absence && self.role.is_leader() {
            self.report_handshake_margins(host);
        }
        self.presence.handle_log_changes(now_us, changes, &self.committed, &self.replica, &mut self.timers);
    }

    fn create_role(&mut self, now_us: u64) -> Role {
        if let Some(history) = self.committed.get_history().filter(|history| history.has_ended()) {
            self.inputs = Default::default();
            return Role::Ended(Ended::new(history));
        }
        if !self.replica.is_leader() {
            return Role::default();
        }
        let Some(tail) = self.committed.decode_tail(self.replica.get_log()) else { return Role::default() };
        let age_us = self.committed.ages.get_age_us(Milestone::Creation, now_us).unwrap_or(0);
        let mut sequencer = Sequencer::new(&mut self.split_role(now_us).1, tail, age_us);
        sequencer.inherit_agreed_frame_count(self.cold.agreed_frames.get_frame_count(&self.replica));
        sequencer.set_oldest_awaited_frame(self.update_checksum_horizon());
        sequencer.inherit_checksums(&mut self.replica);
        sequencer.report_writer.set_takeover_reason(self.leadership.get_takeover_reason());
        sequencer.report_writer.inherit_commit_gap(self.committed.get_commit_gap_us());
        Role::Leader(Leader::new(now_us, sequencer))
    }

    /// Takes in what the other members have answered to a replica without a leader.
    #[cold]
    pub(super) fn advance_without_leader(&mut self, now_us: u64, host: &mut impl Host) {
        // A restarted peer is known only from its answer.
        self.presence.update_peer_contact(now_us, &self.replica, host);
    }

    #[cold]
    pub(super) fn start_transfer(&mut self, now_us: u64, target_id: MemberId, host: &mut impl Host) {
        self.relay.start_handover(now_us, Some(target_id));
        // If the target has fallen behind since, the node plans another transfer.
        _ = self.replica.transfer_leadership(now_us, Some(target_id), host);
        self.due_stages.insert(StageSet::ALL_WORK);
    }

    /// Takes in a verified part of the log before its checkpoint.
    pub fn index_prefix_run(&mut self, run: &EntryRun) {
        self.committed.index_prefix_run(run);
    }

    /// Returns the milestone whose age a timeout of this room depends on.
    pub(super) fn find_reported_milestone(&self) -> Option<Milestone> {
        let history = self.committed.get_history()?;
        match history.get_phase() {
            Phase::Waiting => Some(Milestone::Creation),
            _ => (history.has_all_frames() && self.cold.final_delivery.has_delayed_spectator())
                .then_some(Milestone::LastFrame),
        }
    }

    /// Has a leader measure and report how long each absent browser needs for its handshakes.
    fn report_handshake_margins(&mut self, host: &mut impl Host) {
        if let Some(history) = self.committed.get_history() {
            let find_round_trip_us = |seats| self.delivery.find_round_trip_us(seats);
            self.presence.get_handshake_margins().report_absent_seats(history, find_round_trip_us, &self.replica, host);
        }
    }

    pub(super) fn send_reports(&mut self, now_us: u64, host: &mut impl Host) {
        if self.timers.is_due(Timer::AgeReport, now_us) {
            let milestone = self.find_reported_milestone();
            milestone.inspect(|milestone| self.committed.ages.send_report(*milestone, now_us, &mut self.replica, host));
            self.timers.set(Timer::AgeReport, milestone.map(|_| now_us + AGE_REPORT_INTERVAL_US));
        }
        if self.timers.is_due(Timer::Progress, now_us)
            && let (Role::Leader(leader), Some(schedule)) = (&mut self.role, self.schedule)
        {
            leader.sequencer.report_writer.record_link_samples(self.delivery.take_link_samples());
            let agreed_frame_count = leader.sequencer.get_agreed_frame_count();
            self.cold.agreed_frames.handle_report(agreed_frame_count, &mut self.replica, host);
            let next_us = send_progress_report(now_us, schedule, agreed_frame_count, &self.replica, host);
            leader.sequencer.send_checksum_handover(&mut self.replica, host);
            self.timers.set(Timer::Progress, Some(next_us));
            self.report_handshake_margins(host);
        }
        if self.timers.is_due(Timer::ContactReport, now_us) {
            let next_us = self.presence.send_reports(now_us, &self.committed, &mut self.replica, host);
            self.timers.set(Timer::ContactReport, next_us);
        }
    }
}
