//! Messages as datagrams. The few that exceed one, such as a page of rooms, are split, and lost if any fragment is.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::codec::{MAX_PAYLOAD_BYTES, append_value, encode_value};
use crate::message::{Message, Sender};

/// The largest datagram in an [`crate::Output::Send`].
pub const MAX_DATAGRAM_BYTES: usize = 1060;
const WIRE_VERSION: u8 = 1;
/// The incomplete messages that are kept. The oldest gives way.
const MAX_INCOMPLETE_COUNT: usize = 64;

#[derive(Debug, Serialize, Deserialize)]
struct Header {
    version: u8,
    sender: Sender,
    fragment: Option<Fragment>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Fragment {
    message_id: u32,
    index: u8,
    count: u8,
}

struct IncompleteMessage {
    sender: Sender,
    message_id: u32,
    fragments: Vec<Option<Vec<u8>>>,
}

#[derive(Default)]
pub(crate) struct DatagramCodec {
    next_message_id: u32,
    incomplete_messages: VecDeque<IncompleteMessage>,
}

impl DatagramCodec {
    pub fn encode_message(&mut self, sender: Sender, message: &Message) -> Vec<Vec<u8>> {
        let encode_header = |fragment| encode_value(&Header { version: WIRE_VERSION, sender, fragment });
        let mut datagram = encode_header(None);
        let header_bytes = datagram.len();
        append_value(&mut datagram, message);
        if datagram.len() <= MAX_DATAGRAM_BYTES {
            return vec![datagram];
        }
        let parts = datagram[header_bytes..].chunks(MAX_PAYLOAD_BYTES);
        let count = u8::try_from(parts.len()).expect("no message has 256 fragments");
        self.next_message_id = self.next_message_id.wrapping_add(1);
        let encode_fragment = |(index, part)| {
            [&encode_header(Some(Fragment { message_id: self.next_message_id, index, count }))[..], part].concat()
        };
        (0..).zip(parts).map(encode_fragment).collect()
    }

    /// Returns `Ok(None)` for a fragment that completes no message.
    pub fn decode_datagram(&mut self, datagram: &[u8]) -> postcard::Result<Option<(Sender, Message)>> {
        let (Header { version: WIRE_VERSION, sender, fragment }, bytes) = postcard::take_from_bytes(datagram)? else {
            return Err(postcard::Error::DeserializeBadEncoding);
        };
        let Some(Fragment { message_id, index, count }) = fragment else {
            return Ok(Some((sender, postcard::from_bytes(bytes)?)));
        };
        let messages = &mut self.incomplete_messages;
        let position =
            messages.iter().rposition(|message| (message.sender, message.message_id) == (sender, message_id));
        let mut message = (position.and_then(|position| messages.remove(position)))
            .unwrap_or_else(|| IncompleteMessage { sender, message_id, fragments: vec![None; count.into()] });
        *message.fragments.get_mut(usize::from(index)).ok_or(postcard::Error::DeserializeBadEncoding)? =
            Some(bytes.to_vec());
        if message.fragments.iter().all(Option::is_some) {
            let bytes = Vec::from_iter(message.fragments.into_iter().flatten().flatten());
            return Ok(Some((sender, postcard::from_bytes(&bytes)?)));
        }
        if messages.len() == MAX_INCOMPLETE_COUNT {
            messages.pop_front();
        }
        messages.push_back(message);
        Ok(None)
    }
}
