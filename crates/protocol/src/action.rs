//! What a player asks the leader to log besides inputs. A client repeats an action until its own log shows it, so a
//! failover needs no state outside the log.

use crate::{DecodeError, Reader, SnapshotDigest, Writer};

pub const MAX_COMMAND_BYTES: usize = 512;
pub const MAX_OUTCOME_BYTES: usize = 256;

/// A player's measurements of its own connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SeatStats {
    pub rtt_ms: u16,
    /// The share of the servers' recent datagrams that did not arrive.
    pub loss_percent: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action<'a> {
    /// The game has loaded its level.
    Ready,
    /// A command for the next frame. `sequence` counts the session's earlier commands.
    Command {
        seat: u8,
        sequence: u32,
        payload: &'a [u8],
    },
    /// The confirmed `frame` decided the match.
    Outcome {
        frame: u32,
        text: &'a str,
    },
    Stats(SeatStats),
    /// The player retains a snapshot with this digest.
    Digest(SnapshotDigest),
    /// The game of a session that joined a running match has reached the live frames.
    CaughtUp,
}

impl<'a> Action<'a> {
    pub fn encode(&self, writer: &mut impl Writer) {
        match *self {
            Self::Ready => writer.write_u8(0),
            Self::Command { seat, sequence, payload } => {
                writer.write_bytes(&[1, seat]);
                writer.write_varint(sequence);
                writer.write_prefixed(payload);
            }
            Self::Outcome { frame, text } => {
                writer.write_u8(2);
                writer.write_varint(frame);
                writer.write_prefixed(text.as_bytes());
            }
            Self::Stats(stats) => {
                writer.write_bytes(&[3, stats.loss_percent]);
                writer.write_varint(stats.rtt_ms);
            }
            Self::Digest(digest) => {
                writer.write_u8(4);
                digest.encode(writer);
            }
            Self::CaughtUp => writer.write_u8(5),
        }
    }

    pub fn decode(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        Ok(match reader.read_u8()? {
            0 => Self::Ready,
            1 => Self::Command {
                seat: reader.read_u8()?,
                sequence: reader.read_varint()?,
                payload: read_bounded(reader, MAX_COMMAND_BYTES, "command size")?,
            },
            2 => Self::Outcome { frame: reader.read_varint()?, text: read_text(reader, MAX_OUTCOME_BYTES, "outcome")? },
            3 => Self::Stats(SeatStats { loss_percent: reader.read_u8()?.min(100), rtt_ms: reader.read_varint()? }),
            4 => Self::Digest(SnapshotDigest::decode(reader)?),
            5 => Self::CaughtUp,
            _ => return Err(DecodeError::Invalid("action kind")),
        })
    }

    /// Iterates over the concatenated actions in `bytes`, up to the first invalid one.
    pub fn decode_all(bytes: &'a [u8]) -> impl Iterator<Item = Self> {
        let mut reader = Reader::new(bytes);
        std::iter::from_fn(move || Self::decode(&mut reader).ok())
    }
}

pub(crate) fn read_bounded<'a>(
    reader: &mut Reader<'a>,
    max_bytes: usize,
    field: &'static str,
) -> Result<&'a [u8], DecodeError> {
    Some(reader.read_prefixed()?).filter(|bytes| bytes.len() <= max_bytes).ok_or(DecodeError::Invalid(field))
}

pub(crate) fn read_text<'a>(
    reader: &mut Reader<'a>,
    max_bytes: usize,
    field: &'static str,
) -> Result<&'a str, DecodeError> {
    str::from_utf8(read_bounded(reader, max_bytes, field)?).map_err(|_| DecodeError::Invalid(field))
}
