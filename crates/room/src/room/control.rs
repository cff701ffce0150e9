//! The backend's controls, and the hellos that a room refuses outright.

use std::net::SocketAddr;

use framelog_protocol::{Control, ControlError, ControlStep, FeatureSet, Hello, Refusal};

use super::Room;
use crate::Host;
use crate::delivery::{MAX_NEWCOMER_AGE_MS, refuse_hello};
use crate::role::Role;
use crate::timers::Timer;

impl Room {
    /// Advances `control` if this replica leads. Returns the frame of [`ControlStep::Done`] or an error once that is
    /// committed, and `None` until then. Run all stages afterwards.
    pub fn handle_control(
        &mut self,
        now_us: u64,
        control: &Control,
        host: &mut impl Host,
    ) -> Result<Option<u32>, ControlError> {
        let Some(history) = self.committed.get_history() else { return Ok(None) };
        match control.find_next_step(history) {
            Ok(ControlStep::Done { frame }) => return Ok(Some(frame)),
            Err(error) if error != ControlError::RateLimited => {
                let is_final = self.replica.is_current_leader() || history.has_ended();
                return if is_final { Err(error) } else { Ok(None) };
            }
            _ => {}
        }
        let old_schedule = self.schedule;
        let (Role::Leader(leader), mut context) = self.split_role(now_us) else { return Ok(None) };
        let result = leader.sequencer.append_control(&mut context, control, host);
        if self.schedule != old_schedule {
            self.timers.set_earlier(Timer::Progress, now_us);
        }
        match result {
            Err(ControlError::RateLimited) => Err(ControlError::RateLimited),
            // Any other error is due to an uncommitted entry.
            _ => Ok(None),
        }
    }

    /// Returns whether `hello` may open a connection, and tells the client if it never will.
    pub(super) fn admit_hello(&self, source: SocketAddr, hello: &Hello, host: &mut impl Host) -> bool {
        let Some(history) = self.committed.get_history() else { return FeatureSet::ALL.is_subset(hello.features) };
        let seats = hello.grant.get_seats();
        let refusal = match history.get_refusal(seats, hello.grant.get_generation(), hello.session_id) {
            _ if !history.get_settings().features.is_subset(hello.features) => Refusal::UnsupportedFeature,
            Some(Refusal::Replaced) => Refusal::Replaced,
            // The leader leaves spectators to the followers, and any replica's refusal ends a session.
            _ if seats.is_empty()
                && hello.session_age_ms < MAX_NEWCOMER_AGE_MS
                && !self.replica.is_leader()
                && host.refuses_spectators() =>
            {
                Refusal::TooManySessions
            }
            _ => return true,
        };
        if !hello.is_contact_only {
            refuse_hello(source, hello, refusal, host);
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use framelog_protocol::History;

    use super::*;
    use crate::test_support::*;

    #[test]
    fn an_uncommitted_end_refuses_no_kick() {
        let (replica, mut host) = create_leader();
        let mut room = Room::new(0, replica);
        room.update_replica(0, &mut host, |replica, host| acknowledge_log(replica, 0, host));
        room.end(framelog_protocol::EndReason::Requested, &mut host);
        assert!(room.get_history().is_some() && room.role.get_tail().is_some_and(History::has_ended));
        assert_eq!(room.handle_control(0, &Control::Kick { seat: 0, generation: 0 }, &mut host), Ok(None));
    }
}
