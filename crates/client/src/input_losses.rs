//! Which inputs the primary lacks, from its reports of lost datagrams. A narrow uplink can afford to repeat only those.

use std::ops::Range;

/// Covers a round trip and the loss mask, at 120 rounds a second.
const MAX_DATAGRAM_COUNT: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum DatagramState {
    InFlight,
    Received,
    Lost,
}

#[derive(Debug)]
struct SentDatagram {
    sequence: u16,
    state: DatagramState,
    frames: Range<u32>,
}

#[derive(Debug, Default)]
pub(crate) struct InputLosses {
    /// Those to the primary that have unconfirmed inputs, the oldest first.
    datagrams: Vec<SentDatagram>,
}

impl InputLosses {
    pub fn record_datagram(&mut self, sequence: u16, frames: Range<u32>) {
        if self.datagrams.len() == MAX_DATAGRAM_COUNT {
            self.datagrams.remove(0);
        }
        self.datagrams.push(SentDatagram { sequence, state: DatagramState::InFlight, frames });
    }

    pub fn remove_frames_before(&mut self, oldest_frame: u32) {
        self.datagrams.retain(|datagram| datagram.frames.end > oldest_frame);
    }

    /// Takes in that `echoed_sequence` has arrived, and which of the datagrams before it are missing.
    pub fn handle_report(&mut self, echoed_sequence: u16, loss_mask: u16) {
        for datagram in self.datagrams.iter_mut().filter(|datagram| datagram.state == DatagramState::InFlight) {
            datagram.state = match echoed_sequence.wrapping_sub(datagram.sequence) as i16 {
                ..0 => DatagramState::InFlight,
                age @ 0..=16 if u32::from(loss_mask) << 1 >> age & 1 == 0 => DatagramState::Received,
                _ => DatagramState::Lost,
            };
        }
    }

    /// Returns the first run of frames from `oldest_frame` on that only lost datagrams have carried.
    pub fn find_lost_frames(&self, oldest_frame: u32) -> Option<Range<u32>> {
        let iter_ranges = |is_lost| {
            let datagrams = self.datagrams.iter();
            datagrams.filter(move |sent| (sent.state == DatagramState::Lost) == is_lost).map(|sent| sent.frames.clone())
        };
        let is_carried = |is_lost, frame| iter_ranges(is_lost).any(|frames| frames.contains(&frame));
        let is_missing = |frame: &u32| *frame >= oldest_frame && is_carried(true, *frame) && !is_carried(false, *frame);
        let start_frame = iter_ranges(true).flatten().filter(is_missing).min()?;
        Some(start_frame..(start_frame..).find(|frame| !is_missing(frame))?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_is_lost_once_every_datagram_with_it_is() {
        let mut losses = InputLosses::default();
        // The sequence wraps at frame 12.
        (10..16).for_each(|frame| losses.record_datagram((frame as u16).wrapping_sub(12), frame - 1..frame + 1));
        losses.handle_report(2, 0b111);
        assert_eq!([0, 12, 13].map(|frame| losses.find_lost_frames(frame)), [Some(11..13), Some(12..13), None]);
        losses.record_datagram(4, 11..13);
        assert_eq!(losses.find_lost_frames(0), None);
        losses.handle_report(5, 0b1);
        assert_eq!(losses.find_lost_frames(0), Some(11..13));
    }
}
