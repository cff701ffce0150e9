//! Keeps a session from taking the seats of one that started later.

use framelog_protocol::{History, MAX_CLAIM_COUNT, Upstream};

use super::Room;
use crate::message::Sender;
use crate::presence::ClaimVerdict;
use crate::role::Role;
use crate::{Host, StageSet};

/// A holder that has not repeated its handshake within this time counts as gone.
const HOLDER_TIMEOUT_US: u64 = 2_000_000;

impl Room {
    /// Returns whether a message of `sender`, which does not hold its seats, may be logged or relayed.
    #[cold]
    pub(super) fn admit_claim(
        &mut self,
        now_us: u64,
        sender: Sender,
        upstream: &Upstream,
        host: &mut impl Host,
    ) -> bool {
        let Some(history) = self.role.get_tail().or(self.committed.get_history()) else { return true };
        let timeout_us = (self.role.is_leader() || upstream.wants_relay).then_some(HOLDER_TIMEOUT_US);
        let verdict = self.presence.judge_claim(now_us, history, sender, timeout_us);
        match verdict {
            ClaimVerdict::ChallengeHolder(holder_id) => {
                self.delivery.remove_session_connections(sender.seats, holder_id, host)
            }
            ClaimVerdict::Accept if upstream.wants_entries => self.append_older_claims(now_us, sender, host),
            _ => {}
        }
        verdict == ClaimVerdict::Accept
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
