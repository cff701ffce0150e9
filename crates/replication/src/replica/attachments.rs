//! Short-lived byte strings that the room layer keeps in this node's WAL. Like notes they are not replicated, but each has
//! its own record, so that adding one does not write the others again.

use framelog_protocol::{Reader, Writer};

use super::Replica;
use crate::Host;
use crate::record::write_attachment;

/// Beyond this count the oldest attachment is discarded.
const MAX_ATTACHMENT_COUNT: usize = 8192;
/// The length, the room id and the type of a WAL record.
const MAX_RECORD_HEADER_BYTES: usize = 12;

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Attachments {
    /// Each with its length prefix. One allocation, because the room layer scans them for each new one.
    bytes: Vec<u8>,
    count: usize,
}

impl Attachments {
    pub fn push(&mut self, attachment: &[u8]) {
        if self.count == MAX_ATTACHMENT_COUNT {
            let mut reader = Reader::new(&self.bytes);
            reader.read_prefixed().expect("`count` attachments are stored");
            self.bytes.drain(..self.bytes.len() - reader.get_remaining().len());
        } else {
            self.count += 1;
        }
        self.bytes.write_prefixed(attachment);
    }

    #[inline]
    fn iter(&self) -> impl Iterator<Item = &[u8]> {
        let mut reader = Reader::new(&self.bytes);
        std::iter::from_fn(move || reader.read_prefixed().ok())
    }
}

impl Replica {
    pub fn add_attachment(&mut self, attachment: &[u8], host: &mut impl Host) {
        if !self.is_removed() {
            self.attachments.push(attachment);
            write_attachment(attachment, host);
        }
    }

    /// Iterates from the oldest on. After a restart, this can include duplicates and discarded attachments.
    #[inline]
    pub fn iter_attachments(&self) -> impl Iterator<Item = &[u8]> {
        self.attachments.iter()
    }

    /// Returns at least the size of the attachments' records in a snapshot.
    pub fn count_attachment_bytes(&self) -> usize {
        self.iter_attachments().map(|attachment| attachment.len() + MAX_RECORD_HEADER_BYTES).sum()
    }

    /// Discards the attachments for which `is_needed` is false, from the memory and from later snapshots.
    pub fn retain_attachments(&mut self, mut is_needed: impl FnMut(&[u8]) -> bool) {
        let old_attachments = std::mem::take(&mut self.attachments);
        old_attachments
            .iter()
            .filter(|attachment| is_needed(attachment))
            .for_each(|attachment| self.attachments.push(attachment));
    }

    pub(crate) fn restore_attachments(&mut self, attachments: Attachments) {
        self.attachments = attachments;
    }

    pub(super) fn write_attachments(&self, host: &mut impl Host) {
        self.iter_attachments().for_each(|attachment| write_attachment(attachment, host));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_attachments_are_discarded_beyond_the_limit() {
        let create_attachment = |index: usize| vec![index as u8; index % 200];
        let mut attachments = Attachments::default();
        (0..MAX_ATTACHMENT_COUNT + 150).for_each(|index| attachments.push(&create_attachment(index)));
        assert!(attachments.iter().eq((150..MAX_ATTACHMENT_COUNT + 150).map(create_attachment)));
    }
}
