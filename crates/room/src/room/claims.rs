//! Keeps a session from taking the seats of one that started later.

use framelog_protocol::{History, MAX_CLAIM_COUNT, MemberId, Upstream};

use super::Room;
use crate::message::{RoomMessage, Sender};
use crate::presence::{ClaimVerdict, HolderPath};
use crate::role::Role;
use crate::{Host, StageSet};

impl Room {
    /// Returns whether a message of `sender`, which does not hold its seats, may be logged or relayed. It is direct, or from
    /// the follower `relay_id`.
    #[cold]
    pub(super) fn admit_claim(
        &mut self,
        now_us: u64,
        sender: Sender,
        upstream: &Upstream,
        relay_id: Option<MemberId>,
        host: &mut impl Host,
    ) -> bool {
        let is_admitted = match self.judge_claim(now_us, sender, self.role.is_leader() || upstream.wants_relay, host) {
            // That follower has compared the sessions.
            ClaimVerdict::AskRelay(holder_relay_id) if relay_id == Some(holder_relay_id) => true,
            ClaimVerdict::AskRelay(holder_relay_id) => {
                let relay = self.replica.get_members().find(|member| member.id == holder_relay_id);
                relay.inspect(|relay| RoomMessage::Relay { sender, upstream: *upstream }.send(relay, host));
                false
            }
            verdict => verdict == ClaimVerdict::Accept,
        };
        if is_admitted && upstream.wants_entries {
            self.append_older_claims(now_us, sender, host);
        }
        is_admitted
    }

    /// Takes in a message that `peer_id` has passed to this follower. A claim from the leader is against a holder whom this
    /// replica relays, so it refuses the claim or sends it back.
    pub(super) fn review_claim(
        &mut self,
        now_us: u64,
        sender: Sender,
        upstream: &Upstream,
        peer_id: MemberId,
        host: &mut impl Host,
    ) {
        let Some(&leader) = self.replica.get_leader().filter(|leader| leader.id == peer_id) else { return };
        let Some(history) = self.committed.get_history().filter(|history| !sender.is_holder(history)) else { return };
        if self.presence.precedes_holder(history, sender) {
            self.delivery.answer_as_relay(now_us, sender.session_id);
        } else if self.presence.knows_session(sender)
            && self.judge_claim(now_us, sender, true, host) == ClaimVerdict::Accept
        {
            RoomMessage::Relay { sender, upstream: *upstream }.send(&leader, host);
        }
    }

    /// A replica that `is_deciding` also challenges the holder.
    fn judge_claim(&mut self, now_us: u64, sender: Sender, is_deciding: bool, host: &mut impl Host) -> ClaimVerdict {
        let Some(history) = self.role.get_tail().or(self.committed.get_history()) else { return ClaimVerdict::Accept };
        let holder_path = match &self.role {
            _ if self.inputs.iter_present(now_us).all(|seats| seats != sender.seats) => HolderPath::Silent,
            Role::Leader(leader) => {
                leader.relayed_players.find_relay_id(sender.seats).map_or(HolderPath::Direct, HolderPath::Relayed)
            }
            _ => HolderPath::Direct,
        };
        let verdict = self.presence.judge_claim(now_us, history, sender, is_deciding.then_some(holder_path));
        if let ClaimVerdict::ChallengeHolder(holder_id) = verdict {
            self.delivery.remove_session_connections(sender.seats, holder_id, host);
        }
        verdict
    }

    /// Logs the missing claims of the sessions that started before `sender`. Its own claim then supersedes them for good,
    /// whatever the replicas forget.
    fn append_older_claims(&mut self, now_us: u64, sender: Sender, host: &mut impl Host) {
        for session_id in self.presence.list_older_sessions(sender) {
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
