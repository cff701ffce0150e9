//! Since when the promises to a coordinator have ruled out every other leader.
//!
//! From then on no player gets a new entry and no leader releases one. So the wait for absent players starts then, and a
//! witness's lease need only have held until then. The time spans the attempts of one pause.

use framelog_protocol::MemberId;

/// Exceeds a rival's attempt. After a longer time without a request, a player may have come and gone without being asked.
const MAX_REQUEST_GAP_US: u64 = 10_000_000;

#[derive(Debug, Default)]
pub(super) struct PromiseTimes {
    /// The other boots that support the latest request, each with the time of its first promise, oldest first. If one had
    /// followed a leader since, its log would be better than the coordinator's.
    promises: Vec<(MemberId, u64)>,
    latest_request_us: u64,
}

impl PromiseTimes {
    /// Takes in that `voter_ids` support a request for witnesses in a configuration of `node_count` nodes. Returns since
    /// when all nodes but one have promised, or all of `voter_ids` if those are fewer.
    pub fn record_request(&mut self, now_us: u64, voter_ids: &[MemberId], node_count: usize) -> u64 {
        let is_continued = now_us <= std::mem::replace(&mut self.latest_request_us, now_us) + MAX_REQUEST_GAP_US;
        self.promises.retain(|(voter_id, _)| is_continued && voter_ids.contains(voter_id));
        for voter_id in voter_ids {
            if self.promises.iter().all(|(known_id, _)| known_id != voter_id) {
                self.promises.push((*voter_id, now_us));
            }
        }
        self.promises
            .iter()
            .take(node_count.saturating_sub(2))
            .next_back()
            .map_or(now_us, |(_, time_us)| now_us.min(*time_us))
    }

    pub fn discount_stall(&mut self, stall_us: u64) {
        self.promises.iter_mut().for_each(|(_, time_us)| *time_us += stall_us);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_member;

    #[test]
    fn the_time_restarts_once_no_earlier_voter_remains_or_the_requests_have_paused() {
        let [first, second, third, fourth] = [1, 2, 3, 4].map(|index| create_member(index).id);
        let mut times = PromiseTimes::default();
        assert_eq!(times.record_request(10, &[first], 3), 10);
        assert_eq!(times.record_request(20, &[first, second], 3), 10);
        assert_eq!(times.record_request(25, &[first, second], 4), 20);
        assert_eq!(times.record_request(30, &[second, third], 3), 20);
        assert_eq!(times.record_request(40, &[fourth], 3), 40);
        times.discount_stall(5);
        assert_eq!(times.record_request(50, &[fourth], 3), 45);
        assert_eq!(times.record_request(51 + MAX_REQUEST_GAP_US, &[fourth], 3), 51 + MAX_REQUEST_GAP_US);
    }
}
