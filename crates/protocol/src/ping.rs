//! An echo that needs no room or token, with which a player measures its path to a region.

use crate::{DecodeError, PacketKind};

/// A ping is padded to exceed its answer, so a forged source address gains nothing.
pub const PING_BYTES: usize = 32;
const PONG_BYTES: usize = 1 + size_of::<u64>();

pub fn encode_ping(nonce: u64) -> [u8; PING_BYTES] {
    let mut ping = [0; PING_BYTES];
    ping[0] = PacketKind::Ping as u8;
    ping[1..PONG_BYTES].copy_from_slice(&nonce.to_le_bytes());
    ping
}

/// Returns the answer to `ping`. Nothing answers that answer, so two servers cannot be made to loop.
pub fn encode_pong(ping: &[u8]) -> Result<[u8; PONG_BYTES], DecodeError> {
    let mut pong = [PacketKind::Pong as u8; PONG_BYTES];
    pong[1..]
        .copy_from_slice(&PacketKind::Ping.read_header(ping)?.read_array::<{ PING_BYTES - 1 }>()?[..PONG_BYTES - 1]);
    Ok(pong)
}

/// Returns the nonce of the ping that `pong` answers.
pub fn decode_pong(pong: &[u8]) -> Result<u64, DecodeError> {
    PacketKind::Pong.read_header(pong)?.read_u64()
}
