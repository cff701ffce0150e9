//! The clock and the pending events of one room of a [`RealTimePopulation`](super::RealTimePopulation).

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::SocketAddr;

use framelog_protocol::prefetch;

use crate::SocketId;
use crate::network::Timer;

/// A datagram that was read from a socket, and has not entered the downlink.
#[derive(Clone, Copy, Debug)]
pub(super) struct Arrival {
    pub time_us: u64,
    pub socket_id: SocketId,
    pub source: SocketAddr,
    /// Where its bytes end in `ArrivalQueue::payloads`.
    payload_end: u32,
}

#[derive(Debug, Default)]
pub(super) struct ArrivalQueue {
    arrivals: Vec<Arrival>,
    payloads: Vec<u8>,
}

impl ArrivalQueue {
    #[inline]
    pub fn push(&mut self, time_us: u64, socket_id: SocketId, source: SocketAddr, payload: &[u8]) {
        self.payloads.extend_from_slice(payload);
        self.arrivals.push(Arrival { time_us, socket_id, source, payload_end: self.payloads.len() as u32 });
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (&Arrival, &[u8])> {
        self.arrivals.iter().scan(0, |start, arrival| {
            let range = std::mem::replace(start, arrival.payload_end as usize)..arrival.payload_end as usize;
            Some((arrival, &self.payloads[range]))
        })
    }

    pub fn clear(&mut self) {
        self.arrivals.clear();
        self.payloads.clear();
    }
}

#[derive(Debug)]
pub(super) struct RoomSchedule {
    /// The time of the room's latest event.
    pub now_us: u64,
    /// The real time of the one run that counts; other entries for this room are stale.
    pub run_us: u64,
    /// How long after its arrival a datagram may wait for a run.
    pub max_arrival_wait_us: u64,
    pub arrivals: ArrivalQueue,
    /// Ordered by deadline, and then by insertion.
    timers: BinaryHeap<Reverse<(u64, u64, Timer)>>,
    next_sequence: u64,
}

impl RoomSchedule {
    pub fn new() -> Self {
        Self {
            now_us: 0,
            run_us: u64::MAX,
            max_arrival_wait_us: 0,
            arrivals: ArrivalQueue::default(),
            timers: BinaryHeap::new(),
            next_sequence: 0,
        }
    }

    #[inline]
    pub fn insert_timer(&mut self, due_us: u64, timer: Timer) {
        self.timers.push(Reverse((due_us, self.next_sequence, timer)));
        self.next_sequence += 1;
    }

    /// Returns the earliest deadline, or `u64::MAX` if there is none.
    #[inline]
    pub fn get_next_deadline_us(&self) -> u64 {
        self.timers.peek().map_or(u64::MAX, |entry| entry.0.0)
    }

    /// Removes the earliest timer if it is due before `end_us`.
    #[inline]
    pub fn pop_timer(&mut self, end_us: u64) -> Option<(u64, Timer)> {
        self.timers.peek().filter(|entry| entry.0.0 < end_us)?;
        self.timers.pop().map(|Reverse((due_us, _, timer))| (due_us, timer))
    }

    /// Iterates over the timers in any order.
    #[inline]
    pub fn iter_timers(&self) -> impl Iterator<Item = (u64, Timer)> {
        self.timers.iter().map(|Reverse((due_us, _, timer))| (*due_us, *timer))
    }

    #[inline]
    pub fn prefetch(&self) {
        prefetch(self.timers.as_slice());
        prefetch(self.arrivals.arrivals.as_slice());
        prefetch(self.arrivals.payloads.as_slice());
    }
}
