//! Rooms whose players run on the machine of their preferred leader. Under any other leader they cross that machine's
//! link, which may carry only a part of them. See `journal/scale/colocated-failovers.md`.

use framelog_protocol::{History, MemberId};
use framelog_replication::Replica;

use crate::Host;

/// Two heartbeat intervals. A machine that resumes as a whole sends a heartbeat within this time of its first hedge.
const MIN_HEDGE_DURATION_US: u64 = 20_000;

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
    start_us: u64,
}

impl HedgeSeries {
    /// Takes in a player's hedge, and returns whether the series is long enough for a failover.
    pub fn add_hedge(&mut self, now_us: u64, leader_contact_time_us: u64) -> bool {
        if self.start_us <= leader_contact_time_us {
            self.start_us = now_us;
        }
        now_us >= self.start_us + MIN_HEDGE_DURATION_US
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_heartbeat_ends_a_series_of_hedges() {
        let mut series = HedgeSeries::default();
        let results = [(40, 1), (59, 1), (60, 1), (70, 65), (90, 65)]
            .map(|(now_ms, contact_time_ms)| series.add_hedge(now_ms * 1000, contact_time_ms * 1000));
        assert_eq!(results, [false, false, true, false, true]);
    }
}
