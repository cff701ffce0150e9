//! P5: for how long something other than the product kept a client's attempts from getting through.

use crate::series::Interval;
use crate::summary::{ClientSummary, RoomSummary};
use crate::{AbsenceKind, Expectation, FaultRecord, Timeline};

/// With all servers running, a return of this length reaches one that knows the client.
const MAX_LOST_RETURN_US: u64 = 500_000;

pub(super) struct Reachability<'a> {
    pub room: &'a RoomSummary,
    pub client: &'a ClientSummary,
    pub timeline: &'a Timeline,
    pub harness_stalls: &'a [Interval],
}

impl Reachability<'_> {
    /// Returns the longest time for which the client may have been unable to reach the service or to acknowledge. An
    /// outage after which the client placed an input has cost it nothing, and does not count.
    pub fn get_longest_outage_us(&self) -> u64 {
        let (client, end_us) = (self.client, self.room.get_client_end_us(self.client));
        let all_time = Interval::new(self.room.lifetime.start_us, end_us);
        // The packet that ends a silence separates it from the next, even if no other packet follows.
        let silences = client.attempts.silences.iter().map(|time| Interval::new(time.start_us + 1, time.end_us));
        let downlink_outages = client.iter_absence_times(end_us, Some(AbsenceKind::DownlinkDown));
        let reachable_times = all_time.subtract(silences.chain(downlink_outages).chain(self.find_blocked_times()));
        // Only the script or a stalled load generator excuses a client that sends nothing.
        let excuses = || client.iter_absence_times(end_us, None).chain(self.harness_stalls.iter().copied());
        let idle_times = Vec::from_iter(client.attempts.idle_times.iter().flat_map(|time| time.subtract(excuses())));
        (all_time.subtract(reachable_times).into_iter().chain(self.iter_joined_silences()))
            .filter(|outage| outage.end_us >= client.get_last_confirmed_input_us())
            .map(|outage| outage.get_uncovered_us(idle_times.iter().copied()))
            .max()
            .unwrap_or(0)
    }

    /// Returns the times in which faults dropped client packets, and no packet of this client reached a server that was
    /// neither their target nor cut off from the others.
    fn find_blocked_times(&self) -> Vec<Interval> {
        // One blocked server among reachable ones is a failover, and no excuse for losing a seat.
        let faults = self.timeline.faults.iter().filter(|fault| {
            fault.drops_client_packets && !matches!(fault.expect, Expectation::None | Expectation::Failover)
        });
        let through_times = self.client.attempts.deliveries.iter().flat_map(|&(address, time)| {
            let Some(server_index) = self.timeline.find_server(address) else { return Vec::new() };
            let drops = faults.clone().filter(|fault| fault.targets.contains(&server_index));
            time.subtract(drops.map(FaultRecord::get_time).chain(self.timeline.servers[server_index].iter_isolations()))
        });
        faults.clone().flat_map(|fault| fault.get_time().subtract(through_times.clone())).collect()
    }

    /// Joins the silences between which no packet may have been through.
    fn iter_joined_silences(&self) -> impl Iterator<Item = Interval> {
        let mut start_us = None;
        self.client.attempts.silences.windows(2).enumerate().filter_map(move |(index, pair)| {
            let is_lost = self.client.attempts.unanswered_return_indices.contains(&index)
                && !self.is_certainly_through(Interval::new(pair[0].end_us, pair[1].start_us + 1), pair[1].end_us);
            start_us = start_us.or(Some(pair[0].start_us)).filter(|_| is_lost);
            Some(Interval::new(start_us?, pair[1].end_us))
        })
    }

    /// Returns whether an unanswered return reached a replica. The record does not name a room's replicas, so that is
    /// certain only if no server stopped before `end_us`, if the return was long, or if it reached a server that was
    /// delivering the room's frames and never stopped.
    fn is_certainly_through(&self, return_time: Interval, end_us: u64) -> bool {
        let (servers, room_time) = (&self.timeline.servers, Interval::new(self.room.lifetime.start_us, end_us));
        let is_stop = |isolation: &Interval| isolation.start_us > 0 && isolation.overlaps(room_time);
        let stops = || servers.iter().flat_map(|server| server.iter_isolations()).filter(is_stop);
        let has_reached_source = self.client.attempts.deliveries.iter().any(|&(address, time)| {
            time.overlaps(return_time)
                && self.room.source_runs.iter().any(|run| run.source == address && run.get_time().overlaps(time))
                && (self.timeline.find_server(address))
                    .is_some_and(|index| !servers[index].iter_isolations().any(|isolation| is_stop(&isolation)))
        });
        stops().next().is_none() || return_time.get_uncovered_us(stops()) > MAX_LOST_RETURN_US || has_reached_source
    }
}
