//! The messages with which a node fetches a room's prefix from another.

use framelog_protocol::{DecodeError, Member, Reader, RoomId, Writer};
use framelog_replication::{BLOCK_ENTRY_COUNT, Fragment, Receipt};

use super::{BULK_RUN_BYTES, HistoryHost, MAX_FETCHED_RUN_BYTES};

const REQUEST: u8 = 0;
const FRAGMENT: u8 = 1;
const REFUSAL: u8 = 2;
const OFFER: u8 = 3;
const OFFER_REPLY: u8 = 4;
const SCRUB_REQUEST: u8 = 5;
const SCRUB_REPLY: u8 = 6;

/// Asks for a run of blocks that ends at the length `end` with the chain hash `end_hash`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Request {
    pub end: u32,
    pub end_hash: u64,
    /// The fragments that earlier requests have brought.
    pub receipt: Receipt,
    /// The size of the run.
    pub run_bytes: usize,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum HistoryMessage<'a> {
    Request(Request),
    /// A fragment of the run that ends at `end`, or `None` if the sender lacks it.
    Response {
        end: u32,
        fragment: Option<Fragment<'a>>,
    },
    /// The sender is a former member, and answers requests from its retired files.
    Offer,
    /// With `has_prefix`, the sender needs nothing from the recipient's retired files.
    OfferReply {
        has_prefix: bool,
    },
    /// The sender is a voter that is about to exit, and asks the recipient to read its prefix back.
    ScrubRequest,
    /// The entries that the sender has yet to read back since the recipient's first request, or to repair.
    ScrubReply {
        unread_count: u32,
    },
}

impl<'a> HistoryMessage<'a> {
    pub fn send(&self, room_id: RoomId, recipient: &Member, host: &mut dyn HistoryHost) {
        let mut bytes = Vec::new();
        match self {
            Self::Request(Request { end, end_hash, receipt, run_bytes }) => {
                bytes.write_u8(REQUEST);
                bytes.write_u32(*end);
                bytes.write_u64(*end_hash);
                receipt.encode(&mut bytes);
                bytes.write_u32(*run_bytes as u32);
            }
            Self::Response { end, fragment } => {
                bytes.write_u8(if fragment.is_some() { FRAGMENT } else { REFUSAL });
                bytes.write_u32(*end);
                fragment.inspect(|fragment| fragment.encode(&mut bytes));
            }
            Self::Offer => bytes.write_u8(OFFER),
            Self::OfferReply { has_prefix } => {
                bytes.write_u8(OFFER_REPLY);
                bytes.write_bool(*has_prefix);
            }
            Self::ScrubRequest => bytes.write_u8(SCRUB_REQUEST),
            Self::ScrubReply { unread_count } => {
                bytes.write_u8(SCRUB_REPLY);
                bytes.write_u32(*unread_count);
            }
        }
        host.send_message(room_id, recipient, &bytes);
    }

    pub fn decode(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        Ok(match reader.read_u8()? {
            REQUEST => Self::Request(Request {
                end: decode_run_end(reader)?,
                end_hash: reader.read_u64()?,
                receipt: Receipt::decode(reader)?,
                run_bytes: (reader.read_u32()? as usize).clamp(BULK_RUN_BYTES, MAX_FETCHED_RUN_BYTES),
            }),
            FRAGMENT => Self::Response { end: decode_run_end(reader)?, fragment: Some(Fragment::decode(reader)?) },
            REFUSAL => Self::Response { end: decode_run_end(reader)?, fragment: None },
            OFFER => Self::Offer,
            OFFER_REPLY => Self::OfferReply { has_prefix: reader.read_bool()? },
            SCRUB_REQUEST => Self::ScrubRequest,
            SCRUB_REPLY => Self::ScrubReply { unread_count: reader.read_u32()? },
            _ => return Err(DecodeError::Invalid("history message type")),
        })
    }
}

fn decode_run_end(reader: &mut Reader) -> Result<u32, DecodeError> {
    let end = reader.read_u32()?;
    (end > 0 && end.is_multiple_of(BLOCK_ENTRY_COUNT)).then_some(end).ok_or(DecodeError::Invalid("end of an entry run"))
}
