//! What an ended room's checksums show: whether the players' games agree, and which seats differed or were silent.

use framelog_protocol::{MAX_SEAT_COUNT, SeatSet};
use serde::{Deserialize, Serialize};

use crate::{RoomInfo, RoomState, SeatStatus};

/// The comparison of checksums, as archive headers store it. The order of the variants is part of that format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoredChecksums {
    // Servers of wire version 1 wrote these three, without comparing the last frame.
    Version1Unreported,
    Version1Agreed {
        frame: u32,
    },
    Version1Disagreed,
    /// The fields of [`End`](framelog_protocol::End).
    Final {
        last_agreed_frame: Option<u32>,
        reporting_seats: SeatSet,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChecksumAgreement {
    /// No checksums differed, but a seat was silent, no seat played to a last frame, or no two games reported one frame.
    Unreported,
    /// Checksums were compared and none differed, and every seat still held at the end reported one for the last frame.
    Agreed,
    Disagreed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChecksumVerdict {
    pub agreement: ChecksumAgreement,
    /// The last frame whose checksums were compared, unless some differed.
    pub last_agreed_frame: Option<u32>,
    pub differing_seats: SeatSet,
    /// The seats that were still held at the end and reported no checksum for the last frame.
    pub silent_seats: SeatSet,
}

impl RoomInfo {
    /// Returns `None` until the room has ended.
    pub fn get_checksum_verdict(&self) -> Option<ChecksumVerdict> {
        let RoomState::Ended(result) = self.state else { return None };
        let (last_agreed_frame, reporting_seats) = match result.checksums {
            StoredChecksums::Version1Unreported | StoredChecksums::Version1Disagreed => (None, SeatSet::EMPTY),
            StoredChecksums::Version1Agreed { frame } => (Some(frame), SeatSet::EMPTY),
            StoredChecksums::Final { last_agreed_frame, reporting_seats } => (last_agreed_frame, reporting_seats),
        };
        let were_seats_asked = matches!(result.checksums, StoredChecksums::Final { .. });
        let is_silent = |seat: &usize| {
            were_seats_asked && self.seats[*seat] == SeatStatus::Claimed && !reporting_seats.contains(*seat)
        };
        let silent_seats: SeatSet = (0..self.seats.len().min(MAX_SEAT_COUNT)).filter(is_silent).collect();
        let (agreement, last_agreed_frame) = match self.desync {
            Some(_) => (ChecksumAgreement::Disagreed, None),
            None if silent_seats.is_empty() && !reporting_seats.is_empty() && last_agreed_frame.is_some() => {
                (ChecksumAgreement::Agreed, last_agreed_frame)
            }
            None => (ChecksumAgreement::Unreported, last_agreed_frame),
        };
        let differing_seats = self.desync.map_or(SeatSet::EMPTY, |desync| desync.minority_seats);
        Some(ChecksumVerdict { agreement, last_agreed_frame, differing_seats, silent_seats })
    }
}
