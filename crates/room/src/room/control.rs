//! The backend's commands, kicks and backfills, and the hellos that a room refuses outright.

use std::net::SocketAddr;

use framelog_protocol::{Control, ControlError, ControlStep, Entry, FeatureSet, Hello, HelloReply, History, Refusal};

use super::Room;
use crate::Host;
use crate::role::Role;
use crate::stable_prefix::is_refusal_final;

impl Room {
    /// Advances `control` if this replica leads. Returns the frame of [`ControlStep::Done`] or an error once no recovery
    /// can undo it, and `None` until then. Run all stages afterwards.
    pub fn handle_control(&mut self, control: &Control, host: &mut impl Host) -> Result<Option<u32>, ControlError> {
        let Some(history) = self.committed.get_history() else { return Ok(None) };
        let is_stable =
            |frame| self.committed.are_events_stable(&self.replica) && self.is_command_stable(control, frame, history);
        match control.find_next_step(history) {
            // The answer to a kick has the frame count.
            Ok(ControlStep::Done { .. })
                if matches!(control, Control::Kick { .. }) && self.may_lack_reported_frames() =>
            {
                return Ok(None);
            }
            Ok(ControlStep::Done { frame }) => return Ok(is_stable(Some(frame)).then_some(frame)),
            Err(error) if error != ControlError::RateLimited => {
                let is_final = (self.replica.is_current_leader() || history.has_ended()) && is_stable(None);
                return if is_final { Err(error) } else { Ok(None) };
            }
            _ => {}
        }
        let Role::Leader(leader) = &mut self.role else { return Ok(None) };
        match leader.sequencer.append_control(&mut self.replica, control, host) {
            Err(ControlError::RateLimited) => Err(ControlError::RateLimited),
            // Any other error is due to an uncommitted entry.
            _ => Ok(None),
        }
    }

    /// Returns false if `control` is a command whose entry, or the `frame` that carries it, is not stable.
    fn is_command_stable(&self, control: &Control, frame: Option<u32>, history: &History) -> bool {
        let Control::Command { id, .. } = control else { return true };
        let is_command = |entry| matches!(entry, Entry::BackendCommand { id: logged_id, .. } if logged_id == *id);
        let unstable_frames = self.get_stable_frame_count()..history.get_frame_count();
        !self.iter_unstable_entries().any(is_command) && frame.is_none_or(|frame| !unstable_frames.contains(&frame))
    }

    /// Returns whether `hello` may open a connection, and tells the client if it never will.
    pub(super) fn admit_hello(&self, now_us: u64, source: SocketAddr, hello: &Hello, host: &mut impl Host) -> bool {
        let Some(history) = self.committed.get_history() else { return FeatureSet::ALL.is_subset(hello.features) };
        let seats = hello.grant.get_seats();
        let refusal = match history.get_refusal(seats, hello.grant.get_generation(), hello.session_id) {
            _ if !history.get_settings().features.is_subset(hello.features) => Refusal::UnsupportedFeature,
            Some(Refusal::Replaced) => Refusal::Replaced,
            _ => return true,
        };
        if !hello.is_contact_only
            && is_refusal_final(now_us, &self.replica, &self.committed, refusal, seats, hello.session_id)
        {
            let nonce = (u128::from(host.get_random()) << 64 | u128::from(host.get_random())).to_le_bytes();
            let reply = HelloReply::Refused(refusal);
            host.get_client_datagrams().push_with(source, |buffer| hello.seal_reply(&nonce, &reply, buffer));
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::*;

    #[test]
    fn an_uncommitted_end_refuses_no_kick() {
        let (replica, mut host) = create_leader();
        let mut room = Room::new(0, replica);
        room.update_replica(0, &mut host, |replica, host| acknowledge_log(replica, 0, host));
        room.end(&mut host);
        assert!(room.get_history().is_some() && room.role.get_tail().is_some_and(History::has_ended));
        assert_eq!(room.handle_control(&Control::Kick { seat: 0, generation: 0 }, &mut host), Ok(None));
    }
}
