//! A player of the floor server.

use std::net::SocketAddr;

use framelog_protocol::DatagramQueue;

use super::wire::{
    Inputs, Key, PAIR_DELIVERY, apply_entry, derive_key, extend_hash, open_datagram, parse_nonce, seal_datagram,
};
use crate::relay::{Endpoint, MessageHandler, encode_frame, split_u32};

pub struct FloorClient {
    server_address: SocketAddr,
    key: Key,
    inputs: Inputs,
    chain_hash: u64,
}

impl FloorClient {
    pub fn new(server_address: SocketAddr, player_index: u32) -> Self {
        Self { server_address, key: derive_key(player_index), inputs: Inputs::default(), chain_hash: 0 }
    }

    /// Returns `None` if the datagram is invalid.
    fn handle_delivery(&mut self, datagram: &mut [u8], handle_message: MessageHandler) -> Option<()> {
        let [last_frame, kind] = parse_nonce(datagram)?;
        let (chain_hash, mut entries) = open_datagram(datagram, &self.key)?.split_first_chunk()?;
        for frame in last_frame - u32::from(kind == PAIR_DELIVERY)..=last_frame {
            entries = apply_entry(entries, &mut self.inputs)?;
            self.chain_hash = extend_hash(self.chain_hash, &self.inputs);
            handle_message(0, &encode_frame(frame, &self.inputs));
        }
        // The server repeats no lost datagram. With its hash, the chain is right again once each input has changed.
        let expected_hash = u64::from_le_bytes(*chain_hash);
        if std::mem::replace(&mut self.chain_hash, expected_hash) != expected_hash {
            // The checker counts a frame without inputs as wrong.
            handle_message(0, &last_frame.to_le_bytes());
        }
        Some(())
    }
}

impl Endpoint for FloorClient {
    fn handle_datagram(
        &mut self,
        _: SocketAddr,
        datagram: &mut [u8],
        _: &mut DatagramQueue,
        handle_message: MessageHandler,
    ) {
        if self.handle_delivery(datagram, handle_message).is_none() {
            // The checker counts an empty message as a wrong frame.
            handle_message(0, &[]);
        }
    }

    fn send_message(&mut self, _: u64, message: &[u8], output: &mut DatagramQueue) {
        let (frame, rest) = split_u32(message).expect("an input starts with its frame");
        let (player_index, input) = split_u32(rest).expect("the player index follows the frame");
        output
            .push_with(self.server_address, |buffer| seal_datagram(buffer, &self.key, [frame, player_index], &[input]));
    }
}
