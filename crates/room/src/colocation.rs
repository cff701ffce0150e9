//! Rooms whose players run on the machine of their preferred leader. Under any other leader they cross that machine's
//! link, which may carry only a part of them. See `journal/scale/colocated-failovers.md`.

use framelog_protocol::{History, LeaderPreference, MemberId, SeatSet};
use framelog_replication::Replica;

use crate::Host;

/// Two heartbeat intervals. A machine that resumes as a whole sends a heartbeat within this time of its first hedge.
const MIN_HEDGE_DURATION_US: u64 = 20_000;

/// Returns whether the players of a room with `preference` run on another machine. That machine's replica may have been
/// replaced, and its server is then taken to be configured like the local one.
pub(crate) fn has_remote_players(preference: &LeaderPreference, replica: &Replica, host: &impl Host) -> bool {
    let member = replica.get_members().find(|member| preference.matches_member(member)).unwrap_or(host.get_local());
    !preference.matches_member(host.get_local()) && host.has_colocated_players(member.id)
}

/// Returns the member on whose machine the players run, unless that is the local one.
#[cold]
pub(crate) fn find_remote_player_host(history: &History, replica: &Replica, host: &impl Host) -> Option<MemberId> {
    let preference = history.get_creation().leader_preference.as_ref()?;
    let preferred_members = replica.get_members().filter(|member| preference.matches_member(member));
    let member_id = preferred_members.map(|member| member.id).find(|id| host.has_colocated_players(*id));
    member_id.filter(|_| !preference.matches_member(host.get_local()))
}

/// Returns whether the players run on the local machine, so that no other replica is easier for them to reach.
pub(crate) fn has_local_players(history: Option<&History>, host: &impl Host) -> bool {
    let (preference, local) =
        (history.and_then(|history| history.get_creation().leader_preference.as_ref()), host.get_local());
    host.has_colocated_players(local.id) && preference.is_some_and(|preference| preference.matches_member(local))
}

/// The hedges that a follower has received since its leader's latest heartbeat. They show that only the leader's process
/// or thread has stopped, and not its machine or link, so that a failover helps the players.
#[derive(Debug, Default)]
pub(crate) struct HedgeSeries {
    /// Each player's first hedge. A leader that only waits for a commit can cause one for each player.
    starts_us: Vec<(SeatSet, u64)>,
}

impl HedgeSeries {
    /// Takes in a hedge of `seats`, and returns whether that player's series is long enough for a failover.
    pub fn add_hedge(&mut self, now_us: u64, seats: SeatSet, leader_contact_time_us: u64) -> bool {
        self.starts_us.retain(|(_, start_us)| *start_us > leader_contact_time_us);
        let start = self.starts_us.iter().find(|(other_seats, _)| *other_seats == seats).copied();
        self.starts_us.extend(start.is_none().then_some((seats, now_us)));
        start.is_some_and(|(_, start_us)| now_us >= start_us + MIN_HEDGE_DURATION_US)
    }
}

#[cfg(test)]
mod tests {
    use framelog_protocol::ServerId;

    use super::*;
    use crate::test_support::create_leader;

    #[test]
    fn players_are_on_another_machine_also_after_its_replica_has_been_replaced() {
        let (replica, mut host) = create_leader();
        for (has_colocated_players, expected) in [(true, [false, true, true]), (false, [false; 3])] {
            host.has_colocated_players = has_colocated_players;
            let preferences = [0, 1, 3].map(|id| LeaderPreference::Server(ServerId(id)));
            assert_eq!(preferences.map(|preference| has_remote_players(&preference, &replica, &host)), expected);
        }
    }

    #[test]
    fn a_heartbeat_ends_a_series_of_hedges() {
        let mut series = HedgeSeries::default();
        let results = [(40, 1), (59, 1), (60, 1), (70, 65), (90, 65)]
            .map(|(now_ms, contact_time_ms)| series.add_hedge(now_ms * 1000, SeatSet(1), contact_time_ms * 1000));
        assert_eq!(results, [false, false, true, false, true]);
        assert!(!series.add_hedge(100_000, SeatSet(2), 65_000), "a roommate's hedge has continued the series");
    }
}
