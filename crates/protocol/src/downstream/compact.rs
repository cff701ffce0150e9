//! The shortest form of a leader's live span, for a player who has set [`Upstream::accepts_compact_form`](crate::Upstream).
//!
//! Its headers are those of the `steady` form in term 0, in which no replica leads. Most frames take one byte, a *code*, in
//! place of their length prefix and header. The receiver restores the log's bytes. See `journal/performance/downlink-bytes.md`.

use super::{Downstream, EntrySpan, HOLD_TIME_UNIT_US, ROOM_TIME_UNIT_US, ReplicaRole, Timing};
use crate::{DecodeError, MAX_MESSAGE_BYTES, Reader, Writer};

/// Indexed by whether an extension byte follows, and then by whether there is a timing.
const HEADERS: [[u8; 2]; 2] = [[0b0110, 0b1110], [0b01, 0b11]];

/// The extension byte has these flags below the term. This value is implied without one.
const DEFAULT_EXTENSION: u8 = 1 << TERM_SHIFT;
const HAS_CHECKSUM_ACKNOWLEDGEMENT: u8 = 1;
const HAS_UPSTREAM_LOSS: u8 = 1 << 1;
const HAS_SCHEDULE_ID: u8 = 1 << 2;
const TERM_SHIFT: u32 = 3;

/// A timing has the low bits of the echoed sequence and the hold time in 16 bits. A client keeps the send times of
/// fewer datagrams than these bits distinguish.
const SEQUENCE_BITS: u32 = 9;
const SEQUENCE_MASK: u16 = (1 << SEQUENCE_BITS) - 1;
const HOLD_TIME_LIMIT_US: u64 = HOLD_TIME_UNIT_US << (u16::BITS - SEQUENCE_BITS);

// A byte below `FIRST_SEAT_CODE` is an ordinary length prefix. Each code has a count in its low bits.
const COUNT_BITS: u32 = 4;
const MAX_COUNT: u8 = (1 << COUNT_BITS) - 1;
/// A frame that changes only the input of one of the first five seats, whose header is one byte. The seat is above the
/// count, which is that of the bytes that follow.
const FIRST_SEAT_CODE: u8 = 0x80;
/// That many frames without a change.
const UNCHANGED_CODE: u8 = 0xd0;
/// The rest of the stream has no codes.
const VERBATIM_CODE: u8 = 0xe0;
const UNCHANGED_FRAME: [u8; 2] = [1, 1];

/// Holds the entries of a compact message after decoding.
pub type StreamBuffer = arrayvec::ArrayVec<u8, MAX_MESSAGE_BYTES>;

#[inline]
pub(super) fn is_header(byte: u8) -> bool {
    HEADERS.as_flattened().contains(&byte)
}

/// Returns `false`, with nothing written, unless `message` has a live span with a receipt, and its values fit this form.
#[inline]
pub(super) fn encode(message: &Downstream, buffer: &mut Vec<u8>) -> bool {
    let (Some(span), Some(receipt_tag)) = (message.entries, message.receipt_tag) else { return false };
    if span.backlog_count > 0
        || message.term >= 1 << (u8::BITS - TERM_SHIFT)
        || message.timing.is_some_and(|timing| timing.hold_time_us >= HOLD_TIME_LIMIT_US)
    {
        return false;
    }
    let schedule_id = message.timing.map_or(0, |timing| timing.schedule_id);
    let extension = (message.term as u8) << TERM_SHIFT
        | (u8::from(message.checksum_acknowledgement.is_some()) * HAS_CHECKSUM_ACKNOWLEDGEMENT)
        | (u8::from(message.upstream_loss_mask != 0) * HAS_UPSTREAM_LOSS)
        | (u8::from(schedule_id != 0) * HAS_SCHEDULE_ID);
    buffer.write_u8(HEADERS[usize::from(extension != DEFAULT_EXTENSION)][usize::from(message.timing.is_some())]);
    if extension != DEFAULT_EXTENSION {
        buffer.write_u8(extension);
        if let Some(frame) = message.checksum_acknowledgement {
            buffer.write_varint(frame);
        }
        if message.upstream_loss_mask != 0 {
            buffer.write_varint(message.upstream_loss_mask);
        }
        if schedule_id != 0 {
            buffer.write_u8(schedule_id);
        }
    }
    if let Some(timing) = message.timing {
        let hold_time = (timing.hold_time_us / HOLD_TIME_UNIT_US) as u16;
        buffer.write_u16(hold_time << SEQUENCE_BITS | timing.echoed_sequence & SEQUENCE_MASK);
        buffer.write_signed_varint(timing.arrival_room_time_us / ROOM_TIME_UNIT_US);
    }
    buffer.write_u64(u64::from(span.end_hash) << u32::BITS | u64::from(receipt_tag));
    buffer.write_varint(span.first_index);
    encode_stream(span.stream, buffer);
    true
}

/// Writes at most one byte more than `stream` has.
#[inline]
fn encode_stream(mut stream: &[u8], buffer: &mut Vec<u8>) {
    while let Some(&prefix) = stream.first() {
        let Some(entry) = stream.get(..=prefix.into()).filter(|_| prefix < FIRST_SEAT_CODE) else {
            buffer.write_u8(VERBATIM_CODE);
            return buffer.write_bytes(stream);
        };
        let mut entry_count = 1;
        match entry {
            _ if entry == UNCHANGED_FRAME => {
                let frames = stream.as_chunks().0.iter().take(MAX_COUNT.into());
                entry_count = frames.take_while(|frame| **frame == UNCHANGED_FRAME).count();
                buffer.write_u8(UNCHANGED_CODE | entry_count as u8);
            }
            [_, header @ (5 | 9 | 17 | 33 | 65), inputs @ ..] if inputs.len() <= MAX_COUNT.into() => {
                let seat = (header >> 2).trailing_zeros() as u8;
                buffer.write_u8(FIRST_SEAT_CODE | seat << COUNT_BITS | inputs.len() as u8);
                buffer.write_bytes(inputs);
            }
            _ => buffer.write_bytes(entry),
        }
        stream = &stream[entry_count * entry.len()..];
    }
}

fn decode_stream(reader: &mut Reader, stream: &mut StreamBuffer) -> Result<(), DecodeError> {
    let mut append = |bytes: &[u8]| stream.try_extend_from_slice(bytes).map_err(|_| DecodeError::Invalid("span size"));
    while let Ok(code) = reader.read_u8() {
        let count = code & MAX_COUNT;
        match code & !MAX_COUNT {
            ..FIRST_SEAT_CODE => {
                append(&[code])?;
                append(reader.read_bytes(code.into())?)?;
            }
            FIRST_SEAT_CODE..UNCHANGED_CODE => {
                append(&[1 + count, 4 << ((code - FIRST_SEAT_CODE) >> COUNT_BITS) | 1])?;
                append(reader.read_bytes(count.into())?)?;
            }
            UNCHANGED_CODE => (0..count).try_for_each(|_| append(&UNCHANGED_FRAME))?,
            VERBATIM_CODE => append(reader.read_remaining())?,
            _ => return Err(DecodeError::Invalid("frame code")),
        }
    }
    Ok(())
}

/// `message` must start with a header of this form.
#[inline]
pub(super) fn decode<'a>(
    message: &[u8],
    sent_sequence: u16,
    stream: &'a mut StreamBuffer,
) -> Result<Downstream<'a>, DecodeError> {
    let reader = &mut Reader::new(message);
    let header = reader.read_u8()?;
    let extension = reader.read_if(HEADERS[1].contains(&header), Reader::read_u8)?.unwrap_or(DEFAULT_EXTENSION);
    let has_flag = |flag| extension & flag != 0;
    let checksum_acknowledgement = reader.read_if(has_flag(HAS_CHECKSUM_ACKNOWLEDGEMENT), Reader::read_varint)?;
    let upstream_loss_mask = reader.read_if(has_flag(HAS_UPSTREAM_LOSS), Reader::read_varint)?.unwrap_or(0);
    let schedule_id = reader.read_if(has_flag(HAS_SCHEDULE_ID), Reader::read_u8)?.unwrap_or(0);
    let timing = reader.read_if(HEADERS.iter().any(|headers| headers[1] == header), |reader| {
        let fields = reader.read_u16()?;
        Ok(Timing {
            echoed_sequence: sent_sequence.wrapping_sub(sent_sequence.wrapping_sub(fields) & SEQUENCE_MASK),
            schedule_id,
            arrival_room_time_us: Timing::read_room_time_us(reader)?,
            hold_time_us: u64::from(fields >> SEQUENCE_BITS) * HOLD_TIME_UNIT_US,
        })
    })?;
    let (receipt_tag, end_hash, first_index) = (reader.read_u32()?, reader.read_u32()?, reader.read_varint()?);
    stream.clear();
    decode_stream(reader, stream)?;
    Ok(Downstream {
        role: ReplicaRole::Leader,
        is_seated: true,
        term: (extension >> TERM_SHIFT).into(),
        timing,
        upstream_loss_mask,
        checksum_acknowledgement,
        entries: Some(EntrySpan { first_index, backlog_count: 0, end_hash, stream }),
        receipt_tag: Some(receipt_tag),
        ..Downstream::default()
    })
}
