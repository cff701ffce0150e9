//! Players who do not reach the leader: a follower or a former leader forwards their messages, and leadership moves if
//! most players depend on that, or if a player reaches only a follower that the leader does not.

use framelog_protocol::{History, MemberId, RECONNECT_WINDOW_MS, SeatSet, SlotKind, Upstream};
use framelog_replication::{Ballot, Replica};

use crate::Host;
use crate::message::{RoomMessage, Sender};
use crate::presence::Arrival;

/// How long a former leader serves and relays the players who have not yet switched.
pub(crate) const HANDOVER_DURATION_US: u64 = 500_000;
/// Relayed messages share the peer socket with heartbeats, so one token's are limited to this interval on average.
const RELAY_INTERVAL_US: u64 = 2_000;
/// Covers the messages that a link releases together after it held them for a second.
const RELAY_BURST_COUNT: u64 = 64;
/// A player who has returned to a follower asks for a relay within this time. Until then, one of its messages in each
/// interval keeps the leader from recording it as absent again.
const RETURN_DURATION_US: u64 = 1_500_000;
const RETURN_RELAY_INTERVAL_US: u64 = 100_000;
/// How long most players must have been relayed before leadership follows them.
const TRANSFER_DELAY_US: u64 = 500_000;
/// The longest gap in the reports of a player who keeps reaching one replica. They pause while a frame shows a contact.
const MAX_REPORT_GAP_US: u64 = 1_000_000;
/// How long a leader that players did not reach gets no optional transfer. A new leader starts its timeouts again, and the
/// longest of them must be able to expire in between.
const UNREACHED_HOLD_DOWN_US: u64 = RECONNECT_WINDOW_MS as u64 * 1000 + 10_000_000;

/// The times of a series of events that has no gap over [`MAX_REPORT_GAP_US`].
#[derive(Clone, Copy, Debug)]
struct EventSeries<K> {
    key: K,
    first_us: u64,
    latest_us: u64,
}

/// Adds an event to the series of `key`, and returns the duration of that series.
fn extend_series<K: PartialEq>(all_series: &mut Vec<EventSeries<K>>, key: K, now_us: u64) -> u64 {
    all_series.retain(|series| now_us <= series.latest_us + MAX_REPORT_GAP_US);
    let first_us =
        all_series.extract_if(.., |series| series.key == key).next().map_or(now_us, |series| series.first_us);
    all_series.push(EventSeries { key, first_us, latest_us: now_us });
    now_us.saturating_sub(first_us)
}

/// The leaders that players have reached only through this replica.
#[derive(Debug, Default)]
struct UnreachedLeaders {
    forwardings: Vec<EventSeries<MemberId>>,
    /// Each with the end of its hold-down.
    hold_downs: Vec<(MemberId, u64)>,
    /// The contact reports of each player since this replica, as the leader of a ballot, found it cut off.
    cut_off_reports: Vec<EventSeries<(SeatSet, Ballot)>>,
}

/// A player whom this replica has heard while the log showed it as absent.
#[derive(Clone, Copy, Debug)]
struct Return {
    seats: SeatSet,
    next_relay_us: u64,
    end_us: u64,
}

/// The forwarding side.
#[derive(Debug, Default)]
pub(crate) struct Relay {
    /// Until this time a former leader keeps serving and relaying the players who have not yet switched.
    handover_until_us: u64,
    /// The target of the latest planned transfer.
    successor_id: Option<MemberId>,
    /// The time up to which each token has spent its budget of relayed messages, indexed by its first seat.
    spent_until_us: Vec<u64>,
    unreached_leaders: Option<Box<UnreachedLeaders>>,
    returns: Vec<Return>,
}

impl Relay {
    /// Notes that this replica is giving up or has lost its leadership, to `successor_id` if that is planned.
    pub fn start_handover(&mut self, now_us: u64, successor_id: Option<MemberId>) {
        self.handover_until_us = now_us + HANDOVER_DURATION_US;
        self.successor_id = successor_id.or(self.successor_id);
    }

    #[inline]
    pub fn is_handing_over(&self, now_us: u64) -> bool {
        now_us < self.handover_until_us
    }

    /// Notes that a player needs this replica to reach `leader_id`.
    pub fn record_unreached_leader(&mut self, now_us: u64, leader_id: MemberId) {
        let forwardings = &mut self.unreached_leaders.get_or_insert_default().forwardings;
        if extend_series(forwardings, leader_id, now_us) >= TRANSFER_DELAY_US / 2 {
            self.start_hold_down(now_us, leader_id);
        }
    }

    /// Rules out optional transfers to `leader_id` for [`UNREACHED_HOLD_DOWN_US`].
    pub fn start_hold_down(&mut self, now_us: u64, leader_id: MemberId) {
        let hold_downs = &mut self.unreached_leaders.get_or_insert_default().hold_downs;
        hold_downs.retain(|&(member_id, end_us)| member_id != leader_id && now_us < end_us);
        hold_downs.push((leader_id, now_us + UNREACHED_HOLD_DOWN_US));
    }

    pub fn was_leader_unreached(&self, now_us: u64, leader_id: MemberId) -> bool {
        let mut hold_downs = self.unreached_leaders.iter().flat_map(|leaders| &leaders.hold_downs);
        hold_downs.any(|&(member_id, end_us)| member_id == leader_id && now_us < end_us)
    }

    /// Notes that the player of `seats` contacts a replica that is cut off from this one, the leader of `ballot`.
    pub fn record_cut_off_report(&mut self, now_us: u64, seats: SeatSet, ballot: Ballot) {
        extend_series(&mut self.unreached_leaders.get_or_insert_default().cut_off_reports, (seats, ballot), now_us);
    }

    /// Takes in a contact report for `seats`, and returns whether such reports have not stopped since one that was
    /// noted before `ballot`. The leader in between has then not helped, and neither would another transfer.
    pub fn check_failed_transfer(&mut self, now_us: u64, seats: SeatSet, ballot: Ballot) -> bool {
        let mut all_series = self.unreached_leaders.iter_mut().flat_map(|leaders| &mut leaders.cut_off_reports);
        let series = all_series.find(|series| series.key.0 == seats && now_us <= series.latest_us + MAX_REPORT_GAP_US);
        series.is_some_and(|series| {
            series.latest_us = now_us;
            series.key.1 != ballot
        })
    }

    /// Sends `upstream` to the leader, or to the successor until that is elected, if it may not get there otherwise and
    /// the budget of its token allows it.
    pub fn forward_message(
        &mut self,
        arrival: Arrival,
        sender: Sender,
        upstream: &Upstream,
        history: &History,
        replica: &Replica,
        host: &mut impl Host,
    ) {
        let is_handing_over = self.is_handing_over(arrival.now_us);
        // An absent player may have returned just before its seat expires, and does not yet know who leads.
        let is_absent = history.get_group_state(sender.seats).is_some_and(|state| state.absent_frame_count > 0);
        // The leader would log an old message as the player's presence.
        let is_live = arrival.is_recent() && !history.has_ended();
        let is_returning = is_live && self.update_return(arrival.now_us, sender.seats, is_absent, history);
        let is_needed = is_live && (upstream.wants_relay || is_handing_over || is_returning);
        let successor_id = self.successor_id.filter(|_| is_handing_over);
        let leader = replica.get_leader().filter(|_| !replica.is_leader());
        let target = leader.or_else(|| replica.get_members().find(|member| Some(member.id) == successor_id));
        let Some(target) = target.filter(|_| is_needed) else { return };
        if upstream.wants_relay && !is_handing_over {
            self.record_unreached_leader(arrival.now_us, target.id);
        }
        if self.take_budget(arrival.now_us, sender.seats) {
            host.get_counters().relayed_message_total += 1;
            RoomMessage::Relay { sender, upstream: *upstream }.send(target, host);
        }
    }

    /// Takes in a message of `seats`, and returns whether their return needs it relayed.
    fn update_return(&mut self, now_us: u64, seats: SeatSet, is_absent: bool, history: &History) -> bool {
        let has_input = seats.iter().any(|seat| history.get_slot_kinds().get(seat) == SlotKind::Input);
        self.returns.retain(|other| now_us < other.end_us && !(other.seats == seats && (is_absent || has_input)));
        if is_absent {
            self.returns.push(Return { seats, next_relay_us: now_us, end_us: now_us + RETURN_DURATION_US });
        }
        let due_return = self.returns.iter_mut().find(|other| other.seats == seats && other.next_relay_us <= now_us);
        due_return.map(|due_return| due_return.next_relay_us = now_us + RETURN_RELAY_INTERVAL_US).is_some()
    }

    /// Returns whether one more message of `seats` may be relayed now, and counts it if so.
    fn take_budget(&mut self, now_us: u64, seats: SeatSet) -> bool {
        let Some(index) = seats.iter().next() else { return false };
        self.spent_until_us.resize(self.spent_until_us.len().max(index + 1), 0);
        let spent_until_us = &mut self.spent_until_us[index];
        let is_available = *spent_until_us <= now_us + RELAY_BURST_COUNT * RELAY_INTERVAL_US;
        if is_available {
            *spent_until_us = now_us.max(*spent_until_us) + RELAY_INTERVAL_US;
        }
        is_available
    }
}

#[derive(Clone, Copy, Debug)]
struct RelayedPlayer {
    seats: SeatSet,
    relay_id: MemberId,
    since_us: u64,
}

/// The leader's side: the players of whom no message arrives directly.
#[derive(Debug, Default)]
pub(crate) struct RelayedPlayers {
    players: Vec<RelayedPlayer>,
    /// The reports of players who depend on a replica that is cut off from this leader.
    cut_off_reports: Vec<EventSeries<SeatSet>>,
}

impl RelayedPlayers {
    pub fn is_empty(&self) -> bool {
        self.players.is_empty()
    }

    /// Takes in a seated player's message, direct or from the follower `relay_id`.
    #[inline(always)]
    pub fn handle_message(&mut self, now_us: u64, seats: SeatSet, upstream: &Upstream, relay_id: Option<MemberId>) {
        match relay_id {
            Some(relay_id) if upstream.wants_relay && !self.contains(seats) => {
                self.players.push(RelayedPlayer { seats, relay_id, since_us: now_us });
            }
            // A relayed client that has lost only the leader's datagrams still probes it, without asking for entries.
            None if upstream.wants_entries && !upstream.wants_relay => {
                self.players.retain(|player| player.seats != seats)
            }
            _ => {}
        }
    }

    pub fn contains(&self, seats: SeatSet) -> bool {
        self.find_relay(seats).is_some()
    }

    pub fn find_relay(&self, seats: SeatSet) -> Option<MemberId> {
        self.players.iter().find(|player| player.seats == seats).map(|player| player.relay_id)
    }

    /// Takes in that the player of `seats` has contacted a replica that is cut off from this leader. Returns whether that
    /// has lasted for long enough to transfer leadership. The keepalives of a player who gets its frames do not.
    pub fn handle_cut_off_report(&mut self, now_us: u64, seats: SeatSet) -> bool {
        extend_series(&mut self.cut_off_reports, seats, now_us) >= TRANSFER_DELAY_US
    }

    /// Returns whether `relay_id` has begun to relay a player after `since_us`.
    pub fn has_new_player(&self, relay_id: MemberId, since_us: u64) -> bool {
        self.players.iter().any(|player| player.relay_id == relay_id && player.since_us > since_us)
    }

    /// Returns a relaying follower that `can_lead` and starts over, if more than half of `present_players` have been relayed
    /// for a while.
    pub fn take_majority_relay(
        &mut self,
        now_us: u64,
        present_players: impl Iterator<Item = SeatSet> + Clone,
        can_lead: impl Fn(MemberId) -> bool,
    ) -> Option<MemberId> {
        let find_player = |seats| self.players.iter().find(|player| player.seats == seats);
        let mut lasting_players = present_players
            .clone()
            .filter_map(find_player)
            .filter(|player| now_us >= player.since_us + TRANSFER_DELAY_US);
        let is_majority = 2 * lasting_players.clone().count() > present_players.count();
        let relay_id = lasting_players.find(|player| is_majority && can_lead(player.relay_id))?.relay_id;
        self.players.clear();
        Some(relay_id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::*;

    #[test]
    fn former_leader_forwards_a_bounded_burst_of_recent_messages_during_the_handover() {
        for (now_us, queue_delay_us, expected_count) in
            [(0, 0, RELAY_BURST_COUNT + 1), (0, SECOND_US, 0), (SECOND_US, 0, 0)]
        {
            let ((replica, mut host), committed, mut relay) = (create_leader(), start_match(), Relay::default());
            relay.start_handover(0, Some(create_member(1).id));
            let (arrival, history) = (
                Arrival { now_us, queue_delay_us, is_at_leader: false, schedule: None },
                committed.get_history().unwrap(),
            );
            let upstream = Upstream { wants_relay: true, ..Upstream::default() };
            (0..100).for_each(|_| {
                relay.forward_message(arrival, create_sender(0), &upstream, history, &replica, &mut host)
            });
            assert_eq!(host.room_messages.len() as u64, expected_count);
            let expected = Ok(Some(RoomMessage::Relay { sender: create_sender(0), upstream }));
            assert!(host.room_messages.iter().all(|bytes| RoomMessage::decode(bytes) == expected));
        }
    }

    #[test]
    fn leadership_follows_a_lasting_majority_of_relayed_players() {
        let (mut players, relay_id) = (RelayedPlayers::default(), Some(create_member(1).id));
        let (upstream, present) =
            (Upstream { wants_relay: true, ..Upstream::default() }, (0..3).map(SeatSet::from_seat));
        players.handle_message(0, SeatSet::from_seat(0), &upstream, relay_id);
        players.handle_message(1, SeatSet::from_seat(1), &upstream, relay_id);
        let targets = [0, 1, 2]
            .map(|offset_us| players.take_majority_relay(TRANSFER_DELAY_US + offset_us, present.clone(), |_| true));
        assert_eq!(targets, [None, relay_id, None]);
    }
}
