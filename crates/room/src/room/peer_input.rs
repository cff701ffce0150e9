//! Soft state from and to the other replicas: the schedule, spectators' progress and relayed players.

use arrayvec::ArrayVec;
use framelog_protocol::{DecodeError, Member, MemberId};
use framelog_replication::Replica;

use super::Room;
use super::client_input::Sender;
use crate::Host;
use crate::access::{Access, get_access};
use crate::message::{MAX_ROOM_MESSAGE_BYTES, RoomMessage};

const PROGRESS_INTERVAL_US: u64 = 1_000_000;
const SUBSCRIBED_PROGRESS_INTERVAL_US: u64 = 30_000;
const SUBSCRIPTION_INTERVAL_US: u64 = 500_000;
/// How long most players must have been relayed before leadership follows them.
const RELAY_TRANSFER_DELAY_US: u64 = 500_000;

pub(super) fn send_message(to: &Member, message: RoomMessage, host: &mut impl Host) {
    let mut bytes = ArrayVec::<u8, MAX_ROOM_MESSAGE_BYTES>::new();
    message.encode(&mut bytes);
    host.send_room_message(to, &bytes);
}

/// Sends `message` to every other node that `replica` is in contact with.
pub(super) fn broadcast_message(replica: &Replica, message: RoomMessage, host: &mut impl Host) {
    let local_id = host.get_local().id;
    for member in replica.get_contacts().filter(|member| member.id != local_id) {
        send_message(member, message, host);
    }
}

impl Room {
    /// Takes in a message from another replica's [`Host::send_room_message`]. Call [`Room::advance`] afterwards.
    pub fn handle_room_message(
        &mut self,
        now_us: u64,
        sender: &Member,
        bytes: &[u8],
        host: &mut impl Host,
    ) -> Result<(), DecodeError> {
        match RoomMessage::decode(bytes)? {
            RoomMessage::Progress { schedule_id, room_time_us, player_acknowledged_length } => {
                if self.sequencer.is_none() && self.replica.get_leader().is_some_and(|leader| leader.id == sender.id) {
                    self.schedule = Some(self.schedule_estimator.add_sample(now_us, schedule_id, room_time_us));
                    // Until it has committed in the leader's epoch, this log may hold entries that a recovery discarded.
                    if self.replica.get_committed_epoch() == self.replica.get_ballot().epoch {
                        let acknowledged_length = &mut self.spectator_limit.player_acknowledged_length;
                        *acknowledged_length = player_acknowledged_length.max(*acknowledged_length);
                    }
                }
            }
            RoomMessage::Subscribe if self.sequencer.is_some() => {
                self.subscribed_until_us = now_us + 3 * SUBSCRIPTION_INTERVAL_US;
                self.next_progress_us = self.next_progress_us.min(now_us);
            }
            RoomMessage::Relay { seats, session_id, claim_count, upstream }
                if self.sequencer.is_some() && !self.is_stale_claim(Sender { seats, session_id, claim_count }) =>
            {
                self.handle_player_message(
                    now_us,
                    Sender { seats, session_id, claim_count },
                    &upstream,
                    Some(sender.id),
                    host,
                );
                if let Some(relay) = self.find_majority_relay(now_us) {
                    tracing::debug!(?relay, "transferring leadership to the replica that most players reach");
                    self.seats.players.iter_mut().for_each(|player| player.relay = None);
                    _ = self.replica.transfer_leadership(now_us, Some(relay), host);
                }
            }
            // This replica may be about to take over from the sender.
            RoomMessage::Relay { seats, session_id, upstream, .. } if self.sequencer.is_none() => {
                if let Some(history) = self.committed.as_ref().filter(|history| !history.has_ended())
                    && get_access(now_us, history, &self.seats, seats, session_id, host) == Access::Seated
                {
                    self.seats.handle_upstream(now_us, history, seats, session_id, &upstream);
                }
            }
            RoomMessage::Contact { seats, remaining_us } => self.handle_contact_report(now_us, seats, remaining_us),
            RoomMessage::RestoredContact { seats, frame_count } => self.handle_restored_contact(seats, frame_count),
            RoomMessage::Subscribe | RoomMessage::Relay { .. } => {}
        }
        Ok(())
    }

    /// Returns a relaying follower, if more than half of the present players have depended on relays for a while.
    fn find_majority_relay(&self, now_us: u64) -> Option<MemberId> {
        let present_players = self.seats.players.iter().filter(|player| player.is_present(now_us));
        let relays = present_players.clone().filter_map(|player| player.relay);
        let mut lasting_relays = relays.filter(|(_, since_us)| now_us >= since_us + RELAY_TRANSFER_DELAY_US);
        let is_majority = 2 * lasting_relays.clone().count() > present_players.count();
        lasting_relays.next().filter(|_| is_majority).map(|(relay, _)| relay)
    }

    /// Tells the followers the schedule, and what the players have acknowledged.
    pub(super) fn report_progress(&mut self, now_us: u64, host: &mut impl Host) {
        let Some(schedule) = self.schedule.filter(|_| self.ending.is_none()) else { return };
        let is_subscribed = now_us < self.subscribed_until_us;
        self.next_progress_us =
            now_us + if is_subscribed { SUBSCRIBED_PROGRESS_INTERVAL_US } else { PROGRESS_INTERVAL_US };
        let message = RoomMessage::Progress {
            schedule_id: schedule.id,
            room_time_us: schedule.get_room_time_us(now_us),
            player_acknowledged_length: self.spectator_limit.player_acknowledged_length,
        };
        broadcast_message(&self.replica, message, host);
    }

    pub(super) fn subscribe_to_progress(&mut self, now_us: u64, host: &mut impl Host) {
        if self.sequencer.is_none()
            && self.ending.is_none()
            && now_us >= self.next_progress_us
            && let Some(leader) = self.replica.get_leader()
        {
            self.next_progress_us = now_us + SUBSCRIPTION_INTERVAL_US;
            send_message(leader, RoomMessage::Subscribe, host);
        }
    }
}
