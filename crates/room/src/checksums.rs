//! Desync detection: the leader compares the players' checksums of confirmed frames, and never simulates.

use framelog_protocol::{ChecksumBatch, Desync, SeatSet};

/// How many frames wait for a slow reporter before they are compared without it.
const FRAME_CAPACITY: u32 = 256;

#[derive(Debug)]
pub(crate) struct ChecksumComparer {
    /// The seats of each token; a token's client reports one checksum for all of them.
    groups: Vec<SeatSet>,
    /// The oldest frame that is not yet compared.
    next_frame: u32,
    reporters: [SeatSet; FRAME_CAPACITY as usize],
    checksums: Box<[u32]>,
    pub last_agreed_frame: Option<u32>,
    pub desync: Option<Desync>,
}

impl ChecksumComparer {
    pub fn new(groups: &[SeatSet], confirmed_frame_count: u32) -> Self {
        Self {
            groups: groups.to_vec(),
            next_frame: confirmed_frame_count.saturating_sub(FRAME_CAPACITY / 2),
            reporters: [SeatSet::EMPTY; _],
            checksums: vec![0; groups.len() * FRAME_CAPACITY as usize].into(),
            last_agreed_frame: None,
            desync: None,
        }
    }

    /// Stores the checksums of confirmed frames, and compares each frame that all `expected_seats` have reported.
    pub fn insert(
        &mut self,
        seats: SeatSet,
        batch: ChecksumBatch,
        confirmed_frame_count: u32,
        expected_seats: SeatSet,
    ) {
        let Some(group_index) = self.groups.iter().position(|group| *group == seats) else { return };
        self.compare_until(confirmed_frame_count.saturating_sub(FRAME_CAPACITY));
        for (frame, checksum) in (batch.first_frame..confirmed_frame_count).zip(batch.checksums) {
            if frame >= self.next_frame {
                let index = (frame % FRAME_CAPACITY) as usize;
                self.reporters[index].0 |= seats.0;
                self.checksums[index * self.groups.len() + group_index] = u32::from_le_bytes(*checksum);
            }
        }
        // Reports arrive in frame order, so a complete frame shows that earlier ones will get no more.
        let batch_end = batch.first_frame.saturating_add(batch.checksums.len() as u32).min(confirmed_frame_count);
        let is_complete = |frame: &u32| expected_seats.is_subset(self.reporters[(frame % FRAME_CAPACITY) as usize]);
        if let Some(frame) = (self.next_frame..batch_end).rev().find(is_complete) {
            self.compare_until(frame + 1);
        }
    }

    /// Compares the frames before `end_frame` with the reports that there are.
    pub fn compare_until(&mut self, end_frame: u32) {
        for frame in self.next_frame..end_frame.min(self.next_frame + FRAME_CAPACITY) {
            self.compare_frame(frame);
        }
        self.next_frame = self.next_frame.max(end_frame);
    }

    fn compare_frame(&mut self, frame: u32) {
        let index = (frame % FRAME_CAPACITY) as usize;
        let reporters = std::mem::take(&mut self.reporters[index]);
        let checksums = &self.checksums[index * self.groups.len()..];
        let reports = || self.groups.iter().zip(checksums).filter(|(group, _)| group.is_subset(reporters));
        let count_votes = |checksum: &u32| reports().filter(|(_, other)| *other == checksum).count();
        let Some((_, first_checksum)) = reports().next() else { return };
        let report_count = reports().count();
        if count_votes(first_checksum) == report_count {
            self.last_agreed_frame = if report_count > 1 { Some(frame) } else { self.last_agreed_frame };
        } else if self.desync.is_none() {
            let top_count = reports().map(|(_, checksum)| count_votes(checksum)).max().unwrap_or(0);
            let is_tied = reports().filter(|(_, checksum)| count_votes(checksum) == top_count).count() > top_count;
            let outvoted = reports().filter(|(_, checksum)| is_tied || count_votes(checksum) < top_count);
            self.desync = Some(Desync { frame, minority: outvoted.flat_map(|(group, _)| group.iter()).collect() });
        }
    }
}
