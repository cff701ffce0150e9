//! The encoding of messages, records and log entries. Their variants are numbered by position, so new ones go last.

use postcard::ser_flavors::Size;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The size of the items of one message, which leaves room for its headers in one datagram.
pub(crate) const MAX_PAYLOAD_BYTES: usize = 950;

pub(crate) fn append_value(bytes: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, bytes).expect("every stored or sent type is serializable");
}

pub(crate) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    append_value(&mut bytes, value);
    bytes
}

pub(crate) fn count_encoded_bytes(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, Size::default()).expect("every stored or sent type is serializable")
}

/// Decodes values that were appended one after the other.
pub(crate) fn decode_values<T: DeserializeOwned>(mut bytes: &[u8]) -> postcard::Result<Vec<T>> {
    let mut values = Vec::new();
    while !bytes.is_empty() {
        let (value, rest) = postcard::take_from_bytes(bytes)?;
        values.push(value);
        bytes = rest;
    }
    Ok(values)
}

/// Splits `items` into groups of at most [`MAX_PAYLOAD_BYTES`]. A larger item is a group of its own.
pub(crate) fn pack_items<T>(items: impl IntoIterator<Item = T>, count_bytes: impl Fn(&T) -> usize) -> Vec<Vec<T>> {
    let (mut groups, mut group_bytes) = (Vec::<Vec<T>>::new(), 0);
    for item in items {
        let byte_count = count_bytes(&item);
        group_bytes += byte_count;
        match groups.last_mut() {
            Some(group) if group_bytes <= MAX_PAYLOAD_BYTES => group.push(item),
            _ => {
                groups.push(vec![item]);
                group_bytes = byte_count;
            }
        }
    }
    groups
}
