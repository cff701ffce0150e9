//! Keeps a session from taking the seats of one that started later.

use framelog_protocol::{History, MAX_CLAIM_COUNT, Member, SeatSet, SessionId, Upstream};

use super::Room;
use super::players::PlayerMessage;
use crate::message::{RoomMessage, Sender, SessionKey, SessionReport, SessionRole};
use crate::presence::ClaimVerdict;
use crate::role::Role;
use crate::{Host, StageSet};

impl Room {
    /// Returns whether `message`, whose sender does not hold its seats, may be logged or relayed.
    #[cold]
    pub(super) fn admit_claim(&mut self, now_us: u64, message: PlayerMessage, host: &mut impl Host) -> bool {
        let PlayerMessage { sender, upstream, relay_id } = message;
        let has_holder_contact =
            (self.role.is_leader() || upstream.wants_relay).then(|| self.has_holder_contact(now_us, sender.seats));
        let Some(history) = self.role.get_tail().or(self.committed.get_history()) else { return true };
        let is_older = self.presence.precedes_holder(history, sender);
        let holder_id = history.get_group_state(sender.seats).and_then(|state| state.session_id);
        let claimant = sender.get_session_key();
        match self.presence.validate_claim(now_us, history, sender, has_holder_contact) {
            ClaimVerdict::Accept => {
                if upstream.wants_entries {
                    self.append_older_claims(now_us, sender, host);
                }
                return true;
            }
            ClaimVerdict::QueryHolder(holder) => {
                self.challenge_session(now_us, holder, host);
                self.broadcast_session_report(now_us, claimant, SessionRole::Claimant { holder_id: holder.id }, host);
            }
            ClaimVerdict::ChallengeClaimant => self.challenge_session(now_us, claimant, host),
            ClaimVerdict::Withhold => {}
        }
        let relay = self.replica.get_members().find(|member| Some(member.id) == relay_id).copied();
        if let Some((relay, holder_id)) = relay.zip(holder_id).filter(|_| is_older) {
            // Only the relay can refuse the session.
            self.send_holder_report(now_us, SessionKey { id: holder_id, ..claimant }, claimant.id, &relay, host);
        } else if relay_id.is_none() && !is_older {
            self.presence.handle_contact(
                self.get_arrival(now_us, host),
                sender.seats,
                &self.committed,
                &mut self.timers,
            );
        }
        false
    }

    pub(super) fn broadcast_session_report(
        &mut self,
        now_us: u64,
        key: SessionKey,
        role: SessionRole,
        host: &mut impl Host,
    ) {
        if let Some(report) = self.presence.get_sessions().build_report(now_us, key, role) {
            RoomMessage::Session(report).broadcast(&self.replica, host);
        }
    }

    /// Takes in the `report` of `peer`. That of a claimant is answered, and the replica that serves the holder challenges it.
    pub(super) fn handle_session_report(
        &mut self,
        now_us: u64,
        report: SessionReport,
        peer: &Member,
        host: &mut impl Host,
    ) {
        self.presence.get_sessions().record_report(now_us, report);
        let SessionRole::Claimant { holder_id } = report.role else { return };
        let holder = SessionKey { id: holder_id, ..report.key };
        if self.presence.get_sessions().get_comparison(holder, report.key.id).is_none()
            && (self.role.is_leader() || self.delivery.is_relaying(holder))
        {
            self.challenge_session(now_us, holder, host);
        }
        self.send_holder_report(now_us, holder, report.key.id, peer, host);
    }

    fn send_holder_report(
        &mut self,
        now_us: u64,
        holder: SessionKey,
        claimant_id: SessionId,
        peer: &Member,
        host: &mut impl Host,
    ) {
        let (is_in_contact, sessions) = (self.has_holder_contact(now_us, holder.seats), self.presence.get_sessions());
        let role = SessionRole::Holder {
            claimant_id,
            is_in_contact,
            is_claimant_older: sessions.get_comparison(holder, claimant_id),
        };
        if let Some(report) = sessions.build_report(now_us, holder, role) {
            RoomMessage::Session(report).send(peer, host);
        }
    }

    fn has_holder_contact(&self, now_us: u64, seats: SeatSet) -> bool {
        self.inputs.iter_present(now_us).any(|present_seats| present_seats == seats)
    }

    /// Makes the session `key` state its age again, unless it has just been made to.
    fn challenge_session(&mut self, now_us: u64, key: SessionKey, host: &mut impl Host) {
        if self.presence.get_sessions().take_due_challenge(now_us, key) {
            self.delivery.remove_session_connections(key.seats, key.id, host);
        }
    }

    /// Logs the missing claims of the sessions that started before `sender`. Its own claim then supersedes them for good,
    /// whatever the replicas forget.
    fn append_older_claims(&mut self, now_us: u64, sender: Sender, host: &mut impl Host) {
        for session_id in self.presence.get_sessions().list_older_sessions(sender) {
            let older = Sender { session_id, ..sender };
            let is_needed = |tail: &History| {
                !older.is_holder(tail)
                    && [older, sender].iter().all(|session| session.get_refusal(tail).is_none())
                    && tail.get_claim_count(sender.seats) < MAX_CLAIM_COUNT - 1
            };
            if let (Role::Leader(leader), mut context) = self.split_role(now_us)
                && is_needed(leader.sequencer.get_tail())
            {
                let claim = Upstream { wants_entries: true, ..Upstream::default() };
                leader.sequencer.handle_upstream(&mut context, older, &claim, host);
                self.due_stages.insert(StageSet::ALL_WORK);
            }
        }
    }
}
