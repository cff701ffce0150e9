//! What the leader records in the log for the other replicas. To a client an annotation is an [`Entry::Internal`].
//!
//! [`Entry::Internal`]: crate::Entry::Internal

use crate::{DecodeError, INTERNAL_ENTRY_TAG, Reader, SeatSet, Writer};

/// In replication's own entries a ballot follows the tag, and no leader's ballot starts with 0.
const PREFIX: [u8; 2] = [INTERNAL_ENTRY_TAG, 0];
const FRAME_TIMING: u8 = 0;
const SILENCE: u8 = 1;
const REPORT: u8 = 2;
const SUPERVISION: u8 = 3;

/// How the times of frames deviate from the tick rate. On the *log's clock*, a frame's time is its number of ticks plus
/// the sum of all earlier shifts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FrameTiming {
    /// It is positive after a stall, and negative in the burst that follows.
    pub shift_ms: i32,
    /// The earlier frames were committed up to this long after their times, with `shift_ms` included in those.
    pub commit_delay_ms: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Annotation {
    FrameTiming(FrameTiming),
    /// The previous frame has an input that `seats` had queued before they went silent. Without their queued inputs they
    /// would have been absent for `frame_count` frames.
    Silence {
        seats: SeatSet,
        frame_count: u32,
    },
    /// The header of a [`ReportAnnotation`](crate::ReportAnnotation).
    Report,
    /// The header of a [`Supervision`](crate::Supervision).
    Supervision,
}

impl Annotation {
    pub(crate) const REPORT_HEADER: [u8; 3] = [PREFIX[0], PREFIX[1], REPORT];
    pub(crate) const SUPERVISION_HEADER: [u8; 3] = [PREFIX[0], PREFIX[1], SUPERVISION];

    pub fn encode(&self, writer: &mut impl Writer) {
        writer.write_bytes(&PREFIX);
        match *self {
            Self::FrameTiming(FrameTiming { shift_ms, commit_delay_ms }) => {
                writer.write_u8(FRAME_TIMING);
                writer.write_signed_varint(shift_ms.into());
                writer.write_varint(commit_delay_ms);
            }
            Self::Silence { seats, frame_count } => {
                writer.write_u8(SILENCE);
                writer.write_varint(seats.0);
                writer.write_varint(frame_count);
            }
            Self::Report => writer.write_u8(REPORT),
            Self::Supervision => writer.write_u8(SUPERVISION),
        }
    }

    /// Returns `None` if `payload` is any other entry, or an annotation of a later release.
    pub fn decode(payload: &[u8]) -> Option<Self> {
        Self::decode_fields(&mut Reader::new(payload.strip_prefix(&PREFIX)?)).ok()
    }

    fn decode_fields(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(match reader.read_u8()? {
            FRAME_TIMING => Self::FrameTiming(FrameTiming {
                shift_ms: reader.read_signed_varint()?.try_into().map_err(|_| DecodeError::Invalid("shift_ms"))?,
                commit_delay_ms: reader.read_varint()?,
            }),
            SILENCE => Self::Silence { seats: SeatSet(reader.read_varint()?), frame_count: reader.read_varint()? },
            REPORT => Self::Report,
            SUPERVISION => Self::Supervision,
            _ => return Err(DecodeError::Invalid("annotation kind")),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Entry;

    #[test]
    fn annotation_is_an_internal_entry_and_differs_from_those_with_a_ballot() {
        for annotation in [
            Annotation::FrameTiming(FrameTiming { shift_ms: -120, commit_delay_ms: 300 }),
            Annotation::Silence { seats: SeatSet(0x8001), frame_count: 64 },
        ] {
            let mut payload = Vec::new();
            annotation.encode(&mut payload);
            assert_eq!(
                (Annotation::decode(&payload), Entry::decode(&payload)),
                (Some(annotation), Ok(Entry::Internal))
            );
        }
        for payload in [&[INTERNAL_ENTRY_TAG][..], &[INTERNAL_ENTRY_TAG, 0], &[INTERNAL_ENTRY_TAG, 1, 0, 0, 0]] {
            assert_eq!(Annotation::decode(payload), None, "{payload:?}");
        }
    }
}
