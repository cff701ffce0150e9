//! The backend's commands, kicks and backfills, and the hellos that a room refuses outright.

use std::net::SocketAddr;

use framelog_protocol::{Control, ControlError, ControlStep, Entry, FeatureSet, Hello, HelloReply, History, Refusal};

use super::Room;
use crate::Host;
use crate::role::Role;
use crate::stable_prefix::is_refusal_final;

impl Room {
    /// Advances `control` if this replica leads. Returns the frame of [`ControlStep::Done`] once no recovery can undo
    /// it, and `None` until then. Run all stages afterwards.
    pub fn handle_control(&mut self, control: &Control, host: &mut impl Host) -> Result<Option<u32>, ControlError> {
        let Some(history) = self.committed.get_history() else { return Ok(None) };
        match (control.find_next_step(history), &mut self.role) {
            (Ok(ControlStep::Done { frame }), _) => {
                Ok(self.is_control_stable(control, frame, history).then_some(frame))
            }
            (Err(error), Role::Ended(_)) => Err(error),
            (_, Role::Leader(leader)) => {
                leader.sequencer.append_control(&mut self.replica, control, host).map(|()| None)
            }
            _ => Ok(None),
        }
    }

    /// Returns whether the stable prefix has the entries with which the committed `history` completes `control`.
    fn is_control_stable(&self, control: &Control, frame: u32, history: &History) -> bool {
        let stable_length = self.replica.get_stable_length().min(history.get_length());
        let unstable_payloads = self.replica.get_log().get_payloads(stable_length, history.get_length());
        let mut stable_frame_count = history.get_frame_count();
        unstable_payloads.filter_map(|payload| Entry::decode(payload).ok()).all(|entry| match (control, entry) {
            (Control::Command { .. }, Entry::Frame(_)) => {
                stable_frame_count -= 1;
                frame < stable_frame_count
            }
            (Control::Command { id, .. }, Entry::BackendCommand { id: logged_id, .. }) => *id != logged_id,
            (
                Control::Kick { seat, .. } | Control::Reopen { seat, .. },
                Entry::Left { seats } | Entry::Expired { seats } | Entry::Kicked { seats } | Entry::Reopened { seats },
            ) => !seats.contains(*seat),
            _ => true,
        })
    }

    /// Returns whether `hello` may open a connection, and tells the client if it never will.
    pub(super) fn admit_hello(&self, source: SocketAddr, hello: &Hello, host: &mut impl Host) -> bool {
        let Some(history) = self.committed.get_history() else { return FeatureSet::ALL.is_subset(hello.features) };
        let seats = hello.grant.get_seats();
        let refusal = match history.get_refusal(seats, hello.grant.get_generation(), hello.session_id) {
            _ if !history.get_settings().features.is_subset(hello.features) => Refusal::UnsupportedFeature,
            Some(Refusal::Replaced) => Refusal::Replaced,
            _ => return true,
        };
        if !hello.is_contact_only && is_refusal_final(&self.replica, refusal, seats) {
            let nonce = (u128::from(host.get_random()) << 64 | u128::from(host.get_random())).to_le_bytes();
            let reply = HelloReply::Refused(refusal);
            host.get_client_datagrams().push_with(source, |buffer| hello.seal_reply(&nonce, &reply, buffer));
        }
        false
    }
}
