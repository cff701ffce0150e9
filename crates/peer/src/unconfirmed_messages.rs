//! The latest messages to a peer that has not been heard. They are sent again if another boot turns out to be there.

use std::collections::VecDeque;

/// Two of the longest supported round trips.
const LIFETIME_US: u64 = 500_000;
const MAX_DATAGRAM_COUNT: usize = 64;

#[derive(Default)]
pub(crate) struct UnconfirmedMessages {
    /// The time and the messages of each datagram, oldest first.
    datagrams: VecDeque<(u64, Vec<u8>)>,
}

impl UnconfirmedMessages {
    pub fn push_datagram(&mut self, now_us: u64, messages: &[u8]) {
        let expired_count = self.datagrams.partition_point(|(sent_us, _)| now_us >= sent_us + LIFETIME_US);
        if !messages.is_empty() {
            self.datagrams.push_back((now_us, messages.to_vec()));
        }
        self.datagrams.drain(..expired_count.max(self.datagrams.len().saturating_sub(MAX_DATAGRAM_COUNT)));
    }

    #[inline]
    pub fn take_datagrams(&mut self) -> impl Iterator<Item = Vec<u8>> + use<> {
        std::mem::take(&mut self.datagrams).into_iter().map(|(_, messages)| messages)
    }
}
