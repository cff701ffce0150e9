//! Back-pressure on creations. The registry has one leader for all nodes, and a long queue there makes every request
//! miss its timeouts, so that repeats, extra rooms and their withdrawals take all of its time. Each node therefore limits its
//! creations' unanswered calls to a *window*, which follows their latency. Further requests wait here, where they cost the
//! registry nothing. See journal/scale/creation-collapse.md.

use std::collections::VecDeque;

use framelog_metadata::{RequestResult, Response};
use rustc_hash::FxHashMap;

use crate::operation::REGISTRY_TIMEOUT_US;

/// The window grows while calls take less than this besides their round trips and syncs, and shrinks while they take more.
/// It is below the time after which a call is repeated.
const TARGET_DELAY_US: u64 = 60_000;
/// The least window of a node, and of all nodes together, where round trips and syncs take no time.
const MIN_WINDOW_CALL_COUNT: f32 = 4.0;
const MIN_CLUSTER_CALL_COUNT: f32 = 128.0;
/// Only a registration passes through the voters, so another timely answer adds less to the window.
const LOOKUP_GROWTH_WEIGHT: f32 = 0.25;
/// A queue that is empty within this time is a burst. One that lasts while the registry answers is an overload.
const MAX_BURST_US: u64 = 1_000_000;
/// How long a request waits in an overload. Each one holds an HTTP connection.
const OVERLOAD_WAIT_US: u64 = 100_000;
/// A longer silence of the registry is an outage, after which the queue counts as a burst again.
const MAX_ANSWER_INTERVAL_US: u64 = 1_000_000;

/// What the window depends on besides the registry's answers.
#[derive(Clone, Copy)]
pub(crate) struct WindowInputs {
    /// The time that round trips and syncs add to a registration.
    pub base_latency_us: u64,
    pub node_count: usize,
}

impl WindowInputs {
    fn get_target_latency_us(self) -> u64 {
        TARGET_DELAY_US + self.base_latency_us
    }

    fn get_min_call_count(self) -> f32 {
        let call_count = MIN_WINDOW_CALL_COUNT.max(MIN_CLUSTER_CALL_COUNT / self.node_count.max(1) as f32);
        call_count * self.get_target_latency_us() as f32 / TARGET_DELAY_US as f32
    }
}

pub(crate) struct CreationQueue<T> {
    /// Each with its time of arrival, oldest first.
    requests: VecDeque<(u64, T)>,
    /// The start of each unanswered call of a creation, by its id.
    call_times_us: FxHashMap<u64, u64>,
    window_call_count: f32,
    /// Since when requests have waited while the registry answered.
    backlog_start_us: u64,
    last_answer_us: u64,
}

impl<T> Default for CreationQueue<T> {
    fn default() -> Self {
        Self {
            requests: VecDeque::new(),
            call_times_us: FxHashMap::default(),
            window_call_count: 0.0,
            backlog_start_us: 0,
            last_answer_us: 0,
        }
    }
}

impl<T> CreationQueue<T> {
    pub fn get_request_count(&self) -> usize {
        self.requests.len()
    }

    pub fn add_request(&mut self, now_us: u64, request: T) {
        if self.requests.is_empty() {
            self.backlog_start_us = now_us;
        }
        self.requests.push_back((now_us, request));
    }

    pub fn record_call(&mut self, now_us: u64, call_id: u64) {
        self.call_times_us.insert(call_id, now_us);
    }

    /// Ignores a `call_id` that [`Self::record_call`] has not seen.
    pub fn record_result(&mut self, now_us: u64, call_id: u64, result: &RequestResult, inputs: WindowInputs) {
        let Some(start_us) = self.call_times_us.remove(&call_id) else { return };
        if result.is_ok() && now_us > std::mem::replace(&mut self.last_answer_us, now_us) + MAX_ANSWER_INTERVAL_US {
            self.backlog_start_us = now_us;
        }
        let latency_share = (now_us - start_us) as f32 / inputs.get_target_latency_us() as f32;
        // Fast answers are frequent, and each adds less. The window so doubles in no less than half the target latency.
        let growth = (1.0 - latency_share).min(2.0 * latency_share);
        let call_count_step = match result {
            _ if growth < 0.0 => growth.max(-0.5),
            _ if self.requests.is_empty() => 0.0,
            Ok(Response::Registered) => growth,
            Ok(_) => growth * LOOKUP_GROWTH_WEIGHT,
            Err(_) => 0.0,
        };
        self.window_call_count = (self.window_call_count + call_count_step).max(inputs.get_min_call_count());
    }

    fn is_overloaded(&self, now_us: u64) -> bool {
        self.last_answer_us >= self.backlog_start_us + MAX_BURST_US
            && now_us <= self.last_answer_us + MAX_ANSWER_INTERVAL_US
    }

    fn pop_request_older_than(&mut self, now_us: u64, min_age_us: u64) -> Option<T> {
        self.requests.front().filter(|(arrival_us, _)| now_us >= arrival_us + min_age_us)?;
        self.requests.pop_front().map(|(_, request)| request)
    }

    /// Returns a request that may start. In an overload that is the newest, whose caller has not repeated it yet.
    pub fn pop_admitted_request(&mut self, now_us: u64, inputs: WindowInputs) -> Option<T> {
        if self.call_times_us.len() as f32 >= self.window_call_count.max(inputs.get_min_call_count()) {
            // Its call fails at once, with the error that names the missing servers.
            return self.pop_request_older_than(now_us, REGISTRY_TIMEOUT_US);
        }
        let entry = if self.is_overloaded(now_us) { self.requests.pop_back() } else { self.requests.pop_front() };
        entry.map(|(_, request)| request)
    }

    /// Returns a request that has waited too long in an overload.
    pub fn pop_refused_request(&mut self, now_us: u64) -> Option<T> {
        self.is_overloaded(now_us).then(|| self.pop_request_older_than(now_us, OVERLOAD_WAIT_US))?
    }
}
