//! Splitting a value that exceeds one message, and reassembling it from lost, repeated and reordered fragments.

use std::collections::BTreeMap;

use framelog_protocol::{DecodeError, INITIAL_CHAIN_HASH, Reader, Writer, extend_chain_hash};

const FRAGMENT_BYTES: usize = 1024;

/// One part of a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fragment<'a> {
    /// Identifies the value.
    digest: u64,
    index: u16,
    count: u16,
    bytes: &'a [u8],
}

impl<'a> Fragment<'a> {
    pub fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }

    /// Writes the fragment as the rest of a message.
    pub fn encode(&self, writer: &mut impl Writer) {
        writer.write_u64(self.digest);
        writer.write_u16(self.index);
        writer.write_u16(self.count);
        writer.write_bytes(self.bytes);
    }

    pub fn decode(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let (digest, index, count) = (reader.read_u64()?, reader.read_u16()?, reader.read_u16()?);
        let bytes = reader.read_remaining();
        let is_valid = index < count && bytes.len() <= FRAGMENT_BYTES;
        is_valid.then_some(Self { digest, index, count, bytes }).ok_or(DecodeError::Invalid("fragment"))
    }
}

/// The sender's side: an encoded value of at most 64 MiB.
#[derive(Clone, Debug)]
pub struct FragmentedValue {
    digest: u64,
    bytes: Vec<u8>,
}

impl FragmentedValue {
    pub fn new(bytes: Vec<u8>) -> Self {
        Self { digest: extend_chain_hash(INITIAL_CHAIN_HASH, &bytes), bytes }
    }

    /// Iterates over the fragments that `receipt` does not list.
    pub fn get_fragments(&self, receipt: &Receipt) -> impl Iterator<Item = Fragment<'_>> {
        let (digest, count) = (self.digest, self.bytes.len().div_ceil(FRAGMENT_BYTES) as u16);
        let chunks = (0..count).zip(self.bytes.chunks(FRAGMENT_BYTES));
        chunks.filter(move |(index, _)| !receipt.contains(digest, *index)).map(move |(index, bytes)| Fragment {
            digest,
            index,
            count,
            bytes,
        })
    }
}

/// The fragments that a receiver has. The default lists none.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Receipt {
    digest: u64,
    bitmap: Vec<u8>,
}

impl Receipt {
    /// Later fragments are not listed, so that a receipt fits a message.
    const MAX_LISTED_COUNT: u16 = 4096;

    fn contains(&self, digest: u64, index: u16) -> bool {
        self.digest == digest
            && self.bitmap.get(usize::from(index / 8)).is_some_and(|bits| bits >> (index % 8) & 1 == 1)
    }

    pub fn encode(&self, writer: &mut impl Writer) {
        writer.write_u64(self.digest);
        writer.write_prefixed(&self.bitmap);
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self { digest: reader.read_u64()?, bitmap: reader.read_prefixed()?.to_vec() })
    }
}

/// The receiver's side. A fragment of another value discards those collected so far.
#[derive(Clone, Debug, Default, Hash)]
pub struct Reassembly {
    /// The digest and the fragment count of the value.
    value_id: (u64, u16),
    fragments: BTreeMap<u16, Box<[u8]>>,
}

impl Reassembly {
    /// Returns the value if `fragment` completes it.
    pub fn add_fragment(&mut self, fragment: Fragment) -> Option<Vec<u8>> {
        let value_id = (fragment.digest, fragment.count);
        if std::mem::replace(&mut self.value_id, value_id) != value_id {
            self.fragments.clear();
        }
        self.fragments.insert(fragment.index, fragment.bytes.into());
        (self.fragments.len() == usize::from(fragment.count))
            .then(|| std::mem::take(&mut self.fragments).into_values().collect::<Vec<_>>().concat())
            .filter(|bytes| extend_chain_hash(INITIAL_CHAIN_HASH, bytes) == fragment.digest)
    }

    pub fn get_receipt(&self) -> Receipt {
        let mut bitmap = Vec::new();
        for (&index, _) in self.fragments.range(..Receipt::MAX_LISTED_COUNT) {
            bitmap.resize(usize::from(index / 8) + 1, 0);
            bitmap[usize::from(index / 8)] |= 1 << (index % 8);
        }
        Receipt { digest: self.value_id.0, bitmap }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_lost_fragments_are_repeated() {
        let bytes: Vec<u8> = (0..20_000u32).map(|index| (index % 251) as u8).collect();
        let (value, mut reassembly) = (FragmentedValue::new(bytes.clone()), Reassembly::default());
        for fragment in value.get_fragments(&Receipt::default()).filter(|fragment| fragment.index % 9 != 0) {
            assert_eq!(reassembly.add_fragment(fragment), None);
        }
        let receipt = reassembly.get_receipt();
        let results: Vec<_> = value.get_fragments(&receipt).map(|fragment| reassembly.add_fragment(fragment)).collect();
        assert_eq!(results, [None, None, Some(bytes)]);
    }

    #[test]
    fn fragments_of_two_values_are_not_mixed() {
        let (mut reassembly, receipt) = (Reassembly::default(), Receipt::default());
        for index in 0..2 {
            let value = FragmentedValue::new(vec![index; 2 * FRAGMENT_BYTES]);
            assert_eq!(reassembly.add_fragment(value.get_fragments(&receipt).nth(index.into()).unwrap()), None);
        }
    }
}
