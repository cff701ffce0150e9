//! The messages that a steady frame does not need: hellos, relayed inputs and the reports of other replicas.

use std::net::SocketAddr;

use framelog_protocol::{ConnectionId, DecodeError, Hello, Member, Transfer};

use super::Room;
use crate::ages::{AGE_REPORT_INTERVAL_US, Milestone};
use crate::local_state::LocalRoomState;
use crate::message::{ContactReport, RoomMessage, RoomMessageKind, Sender, SessionRole};
use crate::presence::{Access, forward_report, is_recent_contact, store_report};
use crate::role::Role;
use crate::timers::Timer;
use crate::{Host, StageSet};

impl Room {
    /// Answers an authentic hello. `id_prefix` holds the high bits of the connection's id.
    pub fn handle_hello(
        &mut self,
        now_us: u64,
        source: SocketAddr,
        hello: &Hello,
        id_prefix: u32,
        host: &mut impl Host,
    ) {
        if self.is_late_return(now_us, hello.grant.get_seats(), Some(hello), host)
            || !self.admit_hello(source, hello, host)
        {
            return;
        }
        if !self.replica.has_client_contact() {
            self.replica.note_client_contact();
            self.due_stages.insert(StageSet::ALL_WORK);
        }
        self.cold.final_delivery.handle_grant(hello.grant);
        if self.find_reported_milestone().is_some() {
            self.timers.set_earlier(Timer::AgeReport, now_us + AGE_REPORT_INTERVAL_US);
        }
        let newest_history = self.role.get_tail().or(self.committed.get_history());
        let claim_count = newest_history.map_or(0, |history| history.get_claim_count(hello.grant.get_seats()));
        let welcome_nonce = self.delivery.handle_hello(now_us, source, hello, id_prefix, claim_count, host);
        let is_known = self.presence.get_sessions().contains_session(hello.into());
        self.presence.handle_hello(
            self.get_arrival(now_us, host),
            hello,
            welcome_nonce,
            &self.committed,
            &mut self.timers,
        );
        if !is_known {
            self.broadcast_session_report(now_us, hello.into(), SessionRole::New, host);
        }
        self.schedule_contact_report(now_us);
    }

    /// Takes in a message from another replica's [`Host::send_room_message`]. Run all stages afterwards.
    pub fn handle_room_message(
        &mut self,
        now_us: u64,
        peer: &Member,
        bytes: &[u8],
        host: &mut impl Host,
    ) -> Result<(), DecodeError> {
        let is_from_leader = self.replica.get_leader().is_some_and(|leader| leader.id == peer.id);
        let Some(message) = RoomMessage::decode(bytes)? else { return Ok(()) };
        match (message, &mut self.role) {
            (RoomMessage::Progress(report), Role::Follower(estimator)) if is_from_leader => {
                let sent_us = now_us.saturating_sub(host.get_round_trip_us(peer.id) / 2);
                let times_us = (sent_us, host.get_client_queue_delay_us());
                self.schedule = Some(estimator.handle_report(times_us, report, self.schedule));
                self.cold.agreed_frames.handle_report(report.agreed_frame_count, &mut self.replica, host);
            }
            (RoomMessage::Differences(summary), _) if is_from_leader => summary.store(&mut self.replica, host),
            (RoomMessage::OpenReports(reports), _) if is_from_leader => {
                reports.store_new_reports(&mut self.replica, host, |_, _, _| {})
            }
            (RoomMessage::Differences(_) | RoomMessage::OpenReports(_), _) => {}
            (RoomMessage::HandshakeMargin { seats, margin_ms }, _) => {
                self.presence.handle_handshake_margin(seats, margin_ms)
            }
            (RoomMessage::Contact(report), _) => self.handle_contact_report(now_us, report, peer, host),
            (RoomMessage::Session(report), _) => self.handle_session_report(now_us, report, peer, host),
            (RoomMessage::Age { milestone, age_ms }, role) => {
                if self.committed.ages.handle_report(milestone, now_us, age_ms)
                    && let (Milestone::Creation, Role::Leader(leader)) = (milestone, role)
                {
                    leader.sequencer.limit_join_deadline(now_us, u64::from(age_ms) * 1000);
                }
            }
            (RoomMessage::SpectatorDeadline { age_ms }, _) => {
                self.cold.final_delivery.extend_spectator_deadline(age_ms)
            }
            (RoomMessage::Relay { sender, upstream }, _) => {
                self.handle_relayed_message(now_us, sender, &upstream, peer, host)
            }
            (RoomMessage::ProvenPrefix(prefix), _) => {
                self.update_replica(now_us, host, |replica, host| replica.require_prefix(now_us, prefix, host))
            }
            (RoomMessage::TakeoverRequest(kind), _) => {
                self.delivery.handle_takeover_request(now_us, kind, &mut self.timers)
            }
            (RoomMessage::Progress(_) | RoomMessage::RecordAge { .. }, _) => {}
        }
        Ok(())
    }

    /// Tells the other replicas, and returns, whether a spectator of any replica may still read the log of a match that has
    /// its last frame. Call it once a second.
    pub fn report_spectator_deadline(&mut self, now_us: u64, host: &mut impl Host) -> bool {
        let Some(age_ms) = self.committed.ages.get_age_ms(Milestone::LastFrame, now_us) else { return false };
        let deadline_ms = self.cold.final_delivery.update_spectator_deadline(age_ms, self.delivery.has_spectators());
        if let Some(deadline_ms) = deadline_ms {
            RoomMessage::Age { milestone: Milestone::LastFrame, age_ms }.broadcast(&self.replica, host);
            RoomMessage::SpectatorDeadline { age_ms: deadline_ms }.broadcast(&self.replica, host);
        }
        deadline_ms.is_some()
    }

    /// Reports the age of this node's record of the room to `peer`, or else to all other replicas.
    pub fn send_record_age(&self, age_s: u32, peer: Option<&Member>, host: &mut impl Host) {
        match peer {
            Some(peer) => RoomMessage::RecordAge { age_s }.send(peer, host),
            None => RoomMessage::RecordAge { age_s }.broadcast(&self.replica, host),
        }
    }

    /// Returns the age in a room message from [`Self::send_record_age`], which may precede the room's replica.
    pub fn decode_record_age(bytes: &[u8]) -> Option<u32> {
        if let Ok(Some(RoomMessage::RecordAge { age_s })) = RoomMessage::decode(bytes) { Some(age_s) } else { None }
    }

    /// Returns whether the room has only stored the message in `bytes`, and serves no client, so that no stage needs to follow.
    pub fn is_passive_message(&self, now_us: u64, bytes: &[u8]) -> bool {
        let kinds = [RoomMessageKind::Progress, RoomMessageKind::OpenReports];
        kinds.into_iter().any(|kind| bytes.first() == Some(&(kind as u8)))
            && !self.delivery.is_due(now_us, &self.timers)
    }

    /// Keeps another replica's report across a restart.
    pub fn store_reported_record_age(&mut self, age_s: u32, host: &mut impl Host) {
        LocalRoomState::update(&mut self.replica, host, |state| state.record_age_s = state.record_age_s.max(age_s));
    }

    /// Returns the highest age that [`Self::store_reported_record_age`] was given, or 0.
    pub fn get_reported_record_age_s(&self) -> u32 {
        LocalRoomState::load(&self.replica).record_age_s
    }

    /// Returns whether this replica hears no other, and so may not know of their clients.
    pub fn may_lack_reports(&self, now_us: u64) -> bool {
        self.presence.may_lack_reports(now_us)
    }

    fn handle_contact_report(&mut self, now_us: u64, report: ContactReport, peer: &Member, host: &mut impl Host) {
        self.presence.handle_report(now_us, report, &self.committed);
        let Some(history) = self.committed.get_history() else { return };
        store_report(report, history, &mut self.replica, host);
        forward_report(report, peer, history, &self.replica, host);
        let ballot = self.replica.get_ballot();
        let has_transfer_failed = self.relay.check_failed_transfer(now_us, report.seats, ballot);
        let Role::Leader(leader) = &mut self.role else { return };
        let is_stopped = leader.sequencer.get_tail().get_stop_reason().is_some();
        let is_awaited = !is_stopped || report.seats.iter().any(|seat| leader.sequencer.is_awaiting_checksum(seat));
        // The report does not name its origin, and a joint configuration has more than one further member.
        let may_be_origin = |member: &&Member| ![host.get_local().id, peer.id].contains(&member.id);
        let is_origin_suspected =
            self.replica.get_members().filter(may_be_origin).all(|member| host.is_suspected(member.id));
        let is_cut_off = report.is_forwarded
            && is_recent_contact(report, history)
            && is_awaited
            && (report.is_leaderless || is_origin_suspected);
        if !is_cut_off {
            return;
        }
        leader.sequencer.restart_checksum_timeout(now_us);
        if has_transfer_failed {
            return;
        }
        self.relay.record_cut_off_report(now_us, report.seats, ballot);
        // `peer` may reach both replicas, so that the player's replica can follow it and relay.
        match leader.relayed_players.handle_cut_off_report(now_us, report.seats) {
            true if is_stopped && self.replica.can_propose() => self.start_transfer(now_us, peer.id, host),
            true => _ = self.plan_transfer(now_us, peer.id),
            false => {}
        }
    }

    /// Takes in a client's message about a snapshot.
    #[cold]
    pub(super) fn handle_transfer(
        &mut self,
        now_us: u64,
        (id, sender): (ConnectionId, Sender),
        bytes: &[u8],
        host: &mut impl Host,
    ) {
        let (Some(history), Ok(message)) = (self.committed.get_history(), Transfer::decode(bytes)) else { return };
        if sender.seats.is_empty()
            || self.presence.get_access(now_us, host.get_client_queue_delay_us(), history, sender) == Access::Seated
        {
            self.cold.snapshots.handle_transfer(now_us, (id, message), &mut self.delivery, &self.committed, host);
        }
    }
}

#[cfg(test)]
mod tests {
    use framelog_protocol::{Grant, KeyRing, RoomId, SessionId};

    use super::*;
    use crate::test_support::*;

    #[test]
    fn only_the_first_hello_advances_the_log() {
        let (replica, mut host) = create_leader();
        let mut room = Room::new(0, replica);
        let token =
            KeyRing::new([[7; 32]]).unwrap().issue_token(RoomId(1), Grant::Spectator { delay_ms: 0 }, SETTINGS, []);
        let due_stages = [1, 2].map(|session_id| {
            let hello = Hello::new(&token, SessionId(session_id), [0; 16]);
            room.handle_hello(0, create_member(9).client_address.get_primary(), &hello, 0, &mut host);
            room.take_due_stages()
        });
        assert_eq!(due_stages, [StageSet::ALL_WORK, StageSet::default()]);
    }
}
