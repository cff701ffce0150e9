//! Short-lived byte strings that the room layer keeps in this node's WAL. Like notes they are not replicated, but each has
//! its own record, so that adding one does not write the others again.

use std::collections::VecDeque;

use super::Replica;
use crate::Host;
use crate::record::write_attachment;

/// Beyond this count the oldest attachment is discarded.
const MAX_ATTACHMENT_COUNT: usize = 8192;
/// The length, the room id and the type of a WAL record.
const MAX_RECORD_HEADER_BYTES: usize = 12;

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Attachments(VecDeque<Box<[u8]>>);

impl Attachments {
    pub fn push(&mut self, attachment: &[u8]) {
        if self.0.len() == MAX_ATTACHMENT_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(attachment.into());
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
    pub fn iter_attachments(&self) -> impl Iterator<Item = &[u8]> {
        self.attachments.0.iter().map(AsRef::as_ref)
    }

    /// Returns at least the size of the attachments' records in a snapshot.
    pub fn count_attachment_bytes(&self) -> usize {
        self.iter_attachments().map(|attachment| attachment.len() + MAX_RECORD_HEADER_BYTES).sum()
    }

    /// Discards the attachments for which `is_needed` is false, from the memory and from later snapshots.
    pub fn retain_attachments(&mut self, mut is_needed: impl FnMut(&[u8]) -> bool) {
        self.attachments.0.retain(|attachment| is_needed(attachment));
        self.attachments.0.shrink_to_fit();
    }

    pub(crate) fn restore_attachments(&mut self, attachments: Attachments) {
        self.attachments = attachments;
    }

    pub(super) fn write_attachments(&self, host: &mut impl Host) {
        self.iter_attachments().for_each(|attachment| write_attachment(attachment, host));
    }
}
