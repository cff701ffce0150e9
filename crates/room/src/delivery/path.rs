//! Where a connection's datagrams go, and how many bytes may go there.
//!
//! A connection follows its client to any address. Until the client proves that it receives at an address, that
//! address gets no more bytes than it sent, so a forged source cannot turn a server into an amplifier.

use std::net::SocketAddr;

#[derive(Clone, Copy, Debug)]
struct Validation {
    challenge: u32,
    credit_bytes: usize,
}

#[derive(Debug)]
pub(super) struct Path {
    pub address: SocketAddr,
    /// Present while `address` is not validated.
    validation: Option<Box<Validation>>,
}

impl Path {
    /// Returns the path to the source of a hello. An authentic message on the connection proves that the welcome
    /// arrived there, and nothing is sent before one.
    pub fn new(address: SocketAddr) -> Self {
        Self { address, validation: None }
    }

    /// Notes that the welcome also goes to `destination`. If that is another address, a message proves neither.
    pub fn handle_welcome(&mut self, destination: SocketAddr, draw_challenge: impl FnOnce() -> u32) {
        if destination != self.address {
            self.start_validation(draw_challenge());
        }
    }

    pub fn start_validation(&mut self, challenge: u32) {
        self.validation = Some(Box::new(Validation { challenge, credit_bytes: 0 }));
    }

    /// Follows the source of the newest authentic datagram. Returns whether the address is new or newly validated.
    #[inline]
    pub fn handle_datagram(
        &mut self,
        source: SocketAddr,
        byte_count: usize,
        response: Option<u32>,
        draw_challenge: impl FnOnce() -> u32,
    ) -> bool {
        if source != self.address {
            self.address = source;
            self.validation = Some(Box::new(Validation { challenge: draw_challenge(), credit_bytes: byte_count }));
            return true;
        }
        let Some(validation) = &mut self.validation else { return false };
        validation.credit_bytes += byte_count;
        self.validation.take_if(|validation| response == Some(validation.challenge)).is_some()
    }

    #[inline]
    pub fn get_challenge(&self) -> Option<u32> {
        self.validation.as_ref().map(|validation| validation.challenge)
    }

    #[inline]
    pub fn get_credit_bytes(&self) -> usize {
        self.validation.as_ref().map_or(usize::MAX, |validation| validation.credit_bytes)
    }

    /// Returns whether a datagram of `byte_count` bytes may be sent, and counts it if so.
    #[inline]
    pub fn take_credit(&mut self, byte_count: usize) -> bool {
        let Some(validation) = &mut self.validation else { return true };
        let remaining_bytes = validation.credit_bytes.checked_sub(byte_count);
        remaining_bytes.map(|remaining_bytes| validation.credit_bytes = remaining_bytes).is_some()
    }
}
