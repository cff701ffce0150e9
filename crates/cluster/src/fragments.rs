//! Control messages that exceed one datagram. If a fragment is lost, the request's retransmission repeats them all.

use std::collections::VecDeque;

use framelog_protocol::{MemberId, Reader};
use framelog_replication::{Fragment, FragmentedValue, Reassembly, Receipt};
use serde::{Deserialize, Serialize};

use crate::message::Message;

/// Fragments are sent back to back, so the oldest of this many incomplete messages has lost one.
const MAX_INCOMPLETE_COUNT: usize = 64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct MessageFragment {
    /// Differs between the messages of one sender.
    serial: u32,
    bytes: Vec<u8>,
}

pub(crate) fn split_message(message: &Message, serial: u32) -> Vec<Message> {
    let value = FragmentedValue::new(postcard::to_stdvec(message).expect("a control message is serializable"));
    let wrap_fragment = |fragment: Fragment| {
        let mut bytes = Vec::new();
        fragment.encode(&mut bytes);
        Message::Fragment(MessageFragment { serial, bytes })
    };
    value.get_fragments(&Receipt::default()).map(wrap_fragment).collect()
}

#[derive(Default)]
pub(crate) struct IncompleteMessages(VecDeque<((MemberId, u32), Reassembly)>);

impl IncompleteMessages {
    /// Returns the message that `fragment` completes.
    pub fn add_fragment(&mut self, sender_id: MemberId, fragment: &MessageFragment) -> Option<Message> {
        let key = (sender_id, fragment.serial);
        let fragment = Fragment::decode(&mut Reader::new(&fragment.bytes)).ok()?;
        let known = self.0.iter().position(|(other_key, _)| *other_key == key).and_then(|index| self.0.remove(index));
        let mut reassembly = known.map(|(_, reassembly)| reassembly).unwrap_or_default();
        let Some(bytes) = reassembly.add_fragment(fragment) else {
            self.0.truncate(MAX_INCOMPLETE_COUNT - 1);
            self.0.push_front((key, reassembly));
            return None;
        };
        postcard::from_bytes(&bytes).ok()
    }
}
