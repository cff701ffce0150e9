//! Finding out which boot of which cluster's node is at a peer address.

use framelog_peer::HandshakeEvent;

use super::Node;

impl Node {
    /// Call it after each peer datagram.
    #[inline]
    pub(super) fn advance_handshake(&mut self, now_us: u64) {
        let transport = &mut self.context.transport;
        match transport.poll_handshake_event() {
            Some(HandshakeEvent::Misdirected { link_id, sender_address }) => {
                transport.send_handshake(sender_address, link_id, &self.cluster.encode_introduction());
            }
            Some(HandshakeEvent::Received { link_id, bytes }) => {
                if let Some(boot_id) = self.cluster.handle_handshake(now_us, &bytes)
                    && let Some(address) = transport.find_link_address(link_id)
                {
                    transport.bind_link(now_us, address, boot_id);
                }
            }
            None => {}
        }
    }
}
