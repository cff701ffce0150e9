//! Hooks for test harnesses that record what a session sends and receives.

use std::net::SocketAddr;

use crate::FrameInputs;

/// Sees a session's traffic. Pass it to the `*_observed` methods of [`Session`](crate::Session); `()` observes nothing.
#[allow(unused_variables)]
pub trait Observer {
    /// A local input was bound to `frame`. It is sent, unchanged, by the next `transmit` and until it is acknowledged.
    fn on_input_sampled(&mut self, frame: u32, seat: usize, input: &[u8]) {}

    /// A datagram held log entry `index`. This precedes de-duplication and the check of the hash chain.
    fn on_entry_received(&mut self, source: SocketAddr, index: u32, payload: &[u8]) {}

    /// A datagram after a gap showed that the server has sent the first `length` entries.
    fn on_gap_detected(&mut self, source: SocketAddr, length: u32) {}

    /// An entry extended the session's history by a confirmed frame.
    fn on_frame_received(&mut self, source: SocketAddr, frame: u32, inputs: FrameInputs<'_>) {}

    /// The session continues from a snapshot, and receives no frame before `frame`.
    fn on_snapshot_restored(&mut self, frame: u32) {}

    /// A datagram acknowledged the first `frame_count` frames.
    fn on_acknowledgement_sent(&mut self, destination: SocketAddr, frame_count: u32) {}

    /// A handshake was sent, to join or to reconnect.
    fn on_handshake_sent(&mut self, destination: SocketAddr) {}

    /// An authentic datagram was received.
    fn on_datagram_received(&mut self, source: SocketAddr) {}

    /// Appends `message` to `buffer`, where it is then encrypted. A misbehaving client encodes an edited copy instead,
    /// of at most `MAX_MESSAGE_BYTES`.
    #[cfg(feature = "tampering")]
    fn encode_upstream(&mut self, message: &crate::Upstream<'_>, buffer: &mut Vec<u8>) {
        message.encode(buffer);
    }

    /// Sees an encoded message about a snapshot before it is sent. Only a misbehaving client edits it.
    #[cfg(feature = "tampering")]
    fn edit_transfer(&mut self, transfer: &mut [u8]) {}

    /// Returns how much of the encoded and padded message is sent. Only a misbehaving client truncates it.
    #[cfg(feature = "tampering")]
    fn choose_message_size(&mut self, byte_count: usize) -> usize {
        byte_count
    }
}

impl Observer for () {}
