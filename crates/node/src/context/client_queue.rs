//! How far the client socket's queue has been read. Rooms date contacts and postpone expiries by it.

/// More datagrams than a client socket or an AF_XDP ring holds: the kernel charges each over 512 bytes of at most 16 MiB.
const QUEUE_CAPACITY: u32 = 1 << 15;

#[derive(Debug, Default)]
pub(crate) struct ClientQueue {
    /// Every datagram that arrived before this time has been read. `None` before the first read.
    read_until_us: Option<u64>,
    /// The time from which `datagram_count` counts.
    count_start_us: u64,
    datagram_count: u32,
}

impl ClientQueue {
    #[inline]
    pub fn count_datagram(&mut self) {
        self.datagram_count = self.datagram_count.saturating_add(1);
    }

    /// Notes the end of a read that started at `start_us`. A queue that never empties has still given up all that it held
    /// at some time once its capacity has been read since.
    pub fn finish_read(&mut self, start_us: u64, has_backlog: bool) {
        let read_until_us = match self.read_until_us {
            Some(_) if has_backlog && self.datagram_count < QUEUE_CAPACITY => return,
            Some(_) if has_backlog => self.count_start_us,
            _ => start_us,
        };
        *self = Self { read_until_us: Some(read_until_us), count_start_us: start_us, datagram_count: 0 };
    }

    /// Returns how long an unread datagram may have waited.
    #[inline]
    pub fn get_delay_us(&self, now_us: u64) -> u64 {
        self.read_until_us.map_or(0, |until_us| now_us.saturating_sub(until_us))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_covers_a_stall_after_the_latest_read() {
        let mut queue = ClientQueue::default();
        queue.finish_read(1000, false);
        assert_eq!((queue.get_delay_us(1000), queue.get_delay_us(2_001_000)), (0, 2_000_000));
    }

    #[test]
    fn delay_of_a_queue_that_never_empties_covers_its_capacity_and_stays_bounded() {
        let (mut queue, capacity_us) = (ClientQueue::default(), u64::from(QUEUE_CAPACITY));
        for now_us in 0..10 * capacity_us {
            queue.count_datagram();
            queue.finish_read(now_us, true);
            assert!((capacity_us.min(now_us)..=2 * capacity_us).contains(&queue.get_delay_us(now_us)), "{now_us} us");
        }
    }
}
