//! The readiness requests that await an answer. Each answer takes a pass over all local rooms, so together they get a
//! limited share of the event loop, however many nodes ask. See journal/readiness-requests-saturate-the-event-loop.md.

use std::collections::{BTreeMap, VecDeque};

use framelog_protocol::{Member, MemberId};

use crate::message::ReadinessRequest;

/// The time after which one more room may be visited. A visit takes about 0.3 µs.
const ROOM_VISIT_INTERVAL_US: u64 = 2;
/// How far the visits may be ahead of that rate. It equals the interval at which the queue is polled.
const MAX_BURST_US: u64 = 20_000;

/// The sender of a request, and its origin if it is a probe.
type RequestKey = (MemberId, Option<MemberId>);

#[derive(Debug, Default)]
pub(crate) struct ReadinessRequestQueue {
    keys: VecDeque<RequestKey>,
    requests: BTreeMap<RequestKey, (Member, ReadinessRequest)>,
    /// When the rate has caught up with the visits so far.
    busy_until_us: u64,
}

impl ReadinessRequestQueue {
    /// A repeated request replaces the earlier one, and keeps its position.
    pub fn push_request(&mut self, sender: &Member, request: ReadinessRequest) {
        let key = (sender.id, request.probe.map(|probe| probe.origin_id));
        if self.requests.insert(key, (*sender, request)).is_none() {
            self.keys.push_back(key);
        }
    }

    /// Returns the oldest request and its sender, if the rate allows a pass over `room_count` rooms.
    pub fn poll_request(&mut self, now_us: u64, room_count: usize) -> Option<(Member, ReadinessRequest)> {
        if self.busy_until_us >= now_us + MAX_BURST_US {
            return None;
        }
        let key = self.keys.pop_front()?;
        self.busy_until_us = self.busy_until_us.max(now_us) + room_count as u64 * ROOM_VISIT_INTERVAL_US;
        self.requests.remove(&key)
    }
}

#[cfg(test)]
mod tests {
    use framelog_protocol::{BootId, NodeId, ServerId, Zone};

    use super::*;

    /// Lets each of `sender_count` nodes ask every 20 ms for 10 s, and returns the number of answers for each.
    fn count_answers(sender_count: u32, room_count: usize) -> Vec<usize> {
        let (mut queue, mut answer_counts) = (ReadinessRequestQueue::default(), vec![0; sender_count as usize]);
        for step_index in 0..500 {
            let request = ReadinessRequest { running_node_count: step_index, spare_cost: 0, probe: None };
            for server_id in (0..sender_count).map(ServerId) {
                let id = MemberId { node_id: NodeId { server_id, thread_index: 0 }, boot_id: BootId(1) };
                let peer_address = ([127, 0, 0, 1], 7800).into();
                let sender = Member { id, zone: Zone::new(), peer_address, client_address: peer_address.into() };
                queue.push_request(&sender, request);
            }
            while let Some((sender, polled)) = queue.poll_request(u64::from(step_index) * 20_000, room_count) {
                assert_eq!(polled, request, "the answer is to the latest request");
                answer_counts[sender.id.node_id.server_id.0 as usize] += 1;
            }
        }
        answer_counts
    }

    #[test]
    fn answers_visit_about_500000_rooms_a_second_and_reach_all_senders_equally() {
        for (sender_count, room_count) in [(9, 20_000), (1000, 1500), (2, 100_000)] {
            let answer_counts = count_answers(sender_count, room_count);
            let visit_count = answer_counts.iter().sum::<usize>() * room_count;
            assert!((4_900_000..=5_100_000).contains(&visit_count), "{visit_count} visits in 10 s");
            assert!(answer_counts.iter().all(|count| count.abs_diff(answer_counts[0]) <= 1));
        }
    }

    #[test]
    fn a_node_with_few_rooms_answers_every_request_at_once() {
        assert_eq!(count_answers(32, 300), [500; 32]);
    }
}
