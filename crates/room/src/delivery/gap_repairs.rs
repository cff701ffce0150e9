//! The gaps that a client has reported, and which of them are due to be sent again.

use std::ops::Range;

use framelog_protocol::GapReport;

#[derive(Debug)]
struct Gap {
    indices: Range<u32>,
    /// The next entry of the copy in progress, or the gap's end if none is.
    next_index: u32,
    /// The copies begun since the client last showed that all earlier ones were lost.
    copy_count: u8,
    /// The low bits of the sequence number of the latest datagram that repaired this gap.
    sent_sequence: u16,
}

#[derive(Debug, Default)]
pub(super) struct GapRepairs {
    gaps: Box<[Gap]>,
}

impl GapRepairs {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.gaps.is_empty()
    }

    /// Replaces the gaps by those of `report`. A gap is sent once per report until `max_copy_count` copies are in
    /// flight, and again when a later datagram has arrived without any of them.
    pub fn handle_report(&mut self, acknowledged_length: u32, report: GapReport, max_copy_count: u8) {
        let update_gap = |indices: Range<u32>| {
            let previous = self.gaps.iter().find(|gap| gap.indices.contains(&indices.start));
            let is_in_flight = |gap: &Gap| gap.sent_sequence.wrapping_sub(report.echoed_sequence).cast_signed() > 0;
            let (next_index, copy_count) = match previous {
                Some(gap) if is_in_flight(gap) && gap.next_index < gap.indices.end.min(indices.end) => {
                    (gap.next_index.max(indices.start), gap.copy_count)
                }
                Some(gap) if is_in_flight(gap) => match gap.copy_count < max_copy_count {
                    true => (indices.start, gap.copy_count + 1),
                    false => (gap.next_index.min(indices.end), gap.copy_count),
                },
                _ => (indices.start, 1),
            };
            let sent_sequence = previous.map_or(report.echoed_sequence, |gap| gap.sent_sequence);
            Gap { indices, next_index, copy_count, sent_sequence }
        };
        self.gaps = report.iter(acknowledged_length).map(update_gap).collect();
    }

    /// Returns the entries below `length` to send next: the oldest gap among those with the fewest copies.
    #[inline]
    pub fn find_due_indices(&self, length: u32) -> Option<Range<u32>> {
        let due_gaps = self.gaps.iter().filter(|gap| gap.next_index < gap.indices.end.min(length));
        due_gaps.min_by_key(|gap| gap.copy_count).map(|gap| gap.next_index..gap.indices.end.min(length))
    }

    /// Notes that the datagram `sequence` carried `indices`, a prefix of the due entries.
    pub fn handle_sent(&mut self, indices: Range<u32>, sequence: u32) {
        if let Some(gap) = self.gaps.iter_mut().find(|gap| gap.indices.contains(&indices.start)) {
            (gap.next_index, gap.sent_sequence) = (indices.end, sequence as u16);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gap_longer_than_the_window_starts_again_when_its_first_part_is_lost() {
        let (mut repairs, ranges) = (GapRepairs::default(), GapReport::encode_ranges(10, std::iter::once(10..52)));
        let create_report = |echoed_sequence| GapReport { echoed_sequence, reached_count: 50, ranges: &ranges };
        repairs.handle_report(10, create_report(0), 1);
        repairs.handle_sent(10..42, 1);
        repairs.handle_report(10, create_report(0), 1);
        assert_eq!(repairs.find_due_indices(42), None);
        repairs.handle_report(10, create_report(2), 1);
        assert_eq!(repairs.find_due_indices(42), Some(10..42));
    }

    #[test]
    fn gap_is_sent_again_only_once_its_copies_are_known_to_be_lost() {
        let (mut repairs, mut sequence) = (GapRepairs::default(), 65_533);
        let both_gaps = [10..12, 20..21];
        let steps: [(u16, &[Range<u32>], usize); 5] = [
            (65_533, &both_gaps, 2),
            (65_533, &both_gaps, 2),
            (65_533, &both_gaps, 0),
            (0, &both_gaps[1..], 0),
            (1, &both_gaps[1..], 1),
        ];
        for (echoed_sequence, gaps, expected_count) in steps {
            let ranges = GapReport::encode_ranges(10, gaps.iter().cloned());
            repairs.handle_report(10, GapReport { echoed_sequence, reached_count: 20, ranges: &ranges }, 2);
            let mut sent = Vec::new();
            while let Some(indices) = repairs.find_due_indices(30) {
                sequence += 1;
                repairs.handle_sent(indices.clone(), sequence);
                sent.push(indices);
            }
            assert_eq!(sent, gaps[..expected_count]);
        }
    }
}
