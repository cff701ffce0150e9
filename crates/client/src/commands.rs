//! The commands of a confirmed frame.

use framelog_protocol::{Action, Entry};

/// A message from a player or the backend, which every client gets once, with the same frame and in the same order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Command<'a> {
    /// `None` for a command of the backend.
    pub seat: Option<usize>,
    pub payload: &'a [u8],
}

impl<'a> Command<'a> {
    #[inline]
    pub(crate) fn from_entry(entry_payload: &'a [u8]) -> Option<Self> {
        if Entry::is_frame(entry_payload) {
            return None;
        }
        match Entry::decode(entry_payload).ok()? {
            Entry::Action { action: Action::Command { seat, payload, .. }, .. } => {
                Some(Self { seat: Some(seat.into()), payload })
            }
            Entry::BackendCommand { payload, .. } => Some(Self { seat: None, payload }),
            _ => None,
        }
    }
}
