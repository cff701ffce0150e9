//! What a leader measures for the [`MatchReport`](super::MatchReport), as it is written to the log.

use serde::{Deserialize, Serialize};

use super::{LeaderChangeReason, MAX_PLAYER_ID_BYTES};
use crate::action::read_text;
use crate::{Annotation, DecodeError, Reader, SeatSet, ServerId, Writer};

const CREATED: u8 = 0;
const TIME: u8 = 1;
const LEADER_CHANGED: u8 = 2;
const PAUSE_ENDED: u8 = 3;
const NEXT_PLAYERS: u8 = 4;

/// The leaders' measurements of one player over some time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkSample {
    pub round_trip_count: u32,
    pub round_trip_sum_ms: u32,
    pub max_round_trip_ms: u32,
    /// The datagrams that the player has sent to the leader, the lost ones included.
    pub datagram_count: u32,
    pub lost_datagram_count: u32,
    /// The time for which due frames had another player's input, and waited for this player's.
    pub wait_ms: u32,
}

impl LinkSample {
    pub fn add_sample(&mut self, other: &Self) {
        self.round_trip_count = self.round_trip_count.saturating_add(other.round_trip_count);
        self.round_trip_sum_ms = self.round_trip_sum_ms.saturating_add(other.round_trip_sum_ms);
        self.max_round_trip_ms = self.max_round_trip_ms.max(other.max_round_trip_ms);
        self.datagram_count = self.datagram_count.saturating_add(other.datagram_count);
        self.lost_datagram_count = self.lost_datagram_count.saturating_add(other.lost_datagram_count);
        self.wait_ms = self.wait_ms.saturating_add(other.wait_ms);
    }

    pub fn get_mean_round_trip_ms(&self) -> Option<u32> {
        self.round_trip_sum_ms.checked_div(self.round_trip_count)
    }

    fn encode(&self, writer: &mut impl Writer) {
        let round_trips = [self.round_trip_count, self.round_trip_sum_ms, self.max_round_trip_ms];
        for value in round_trips.into_iter().chain([self.datagram_count, self.lost_datagram_count, self.wait_ms]) {
            writer.write_varint(value);
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            round_trip_count: reader.read_varint()?,
            round_trip_sum_ms: reader.read_varint()?,
            max_round_trip_ms: reader.read_varint()?,
            datagram_count: reader.read_varint()?,
            lost_datagram_count: reader.read_varint()?,
            wait_ms: reader.read_varint()?,
        })
    }
}

/// What follows the header [`Annotation::Report`]. `time_ms` is the leader's wall clock, from the room's creation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReportAnnotation {
    Created {
        unix_ms: u64,
        leader_id: ServerId,
    },
    /// Sets the time of the entries that follow. `samples` cover the time since the previous ones.
    Time {
        time_ms: u32,
        samples: Vec<(SeatSet, LinkSample)>,
    },
    LeaderChanged {
        time_ms: u32,
        leader_id: ServerId,
        reason: LeaderChangeReason,
    },
    PauseEnded {
        time_ms: u32,
        duration_ms: u32,
    },
    /// The ids for the seats of the next [`Entry::Reopened`](crate::Entry::Reopened), in seat order.
    NextPlayers(Vec<Box<str>>),
}

impl ReportAnnotation {
    pub fn encode(&self, writer: &mut impl Writer) {
        Annotation::Report.encode(writer);
        match *self {
            Self::Created { unix_ms, leader_id } => {
                writer.write_u8(CREATED);
                writer.write_varint(unix_ms);
                writer.write_varint(leader_id.0);
            }
            Self::Time { time_ms, ref samples } => {
                writer.write_u8(TIME);
                writer.write_varint(time_ms);
                for (seats, sample) in samples {
                    writer.write_varint(seats.0);
                    sample.encode(writer);
                }
            }
            Self::LeaderChanged { time_ms, leader_id, reason } => {
                writer.write_u8(LEADER_CHANGED);
                writer.write_varint(time_ms);
                writer.write_varint(leader_id.0);
                writer.write_u8(reason as u8);
            }
            Self::PauseEnded { time_ms, duration_ms } => {
                writer.write_u8(PAUSE_ENDED);
                writer.write_varint(time_ms);
                writer.write_varint(duration_ms);
            }
            Self::NextPlayers(ref player_ids) => {
                writer.write_u8(NEXT_PLAYERS);
                player_ids.iter().for_each(|player_id| writer.write_prefixed(player_id.as_bytes()));
            }
        }
    }

    /// Returns `None` if `payload` is any other entry, or an annotation of a later release.
    pub fn decode(payload: &[u8]) -> Option<Self> {
        Self::decode_fields(&mut Reader::new(payload.strip_prefix(&Annotation::REPORT_HEADER)?)).ok()
    }

    fn decode_fields(reader: &mut Reader) -> Result<Self, DecodeError> {
        use LeaderChangeReason::{Failover, Handover, Recovery};

        Ok(match reader.read_u8()? {
            CREATED => Self::Created { unix_ms: reader.read_varint()?, leader_id: ServerId(reader.read_varint()?) },
            TIME => {
                let (time_ms, mut samples) = (reader.read_varint()?, Vec::new());
                while !reader.is_empty() {
                    samples.push((SeatSet(reader.read_varint()?), LinkSample::decode(reader)?));
                }
                Self::Time { time_ms, samples }
            }
            LEADER_CHANGED => Self::LeaderChanged {
                time_ms: reader.read_varint()?,
                leader_id: ServerId(reader.read_varint()?),
                reason: *[Handover, Failover, Recovery]
                    .get(usize::from(reader.read_u8()?))
                    .ok_or(DecodeError::Invalid("leader change reason"))?,
            },
            PAUSE_ENDED => Self::PauseEnded { time_ms: reader.read_varint()?, duration_ms: reader.read_varint()? },
            NEXT_PLAYERS => Self::NextPlayers(read_player_ids(reader)?),
            _ => return Err(DecodeError::Invalid("report annotation kind")),
        })
    }
}

/// Reads the rest of `reader` as length-prefixed ids.
pub(crate) fn read_player_ids(reader: &mut Reader) -> Result<Vec<Box<str>>, DecodeError> {
    let mut player_ids = Vec::new();
    while !reader.is_empty() {
        player_ids.push(read_text(reader, MAX_PLAYER_ID_BYTES, "player id")?.into());
    }
    Ok(player_ids)
}
