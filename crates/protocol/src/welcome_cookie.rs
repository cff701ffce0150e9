//! A welcome's server nonce is a cookie, so a replica that has evicted the pending connection can restore it from the
//! client's confirmation. See `journal/seats/edge-replayed-hellos-block-rejoin.md`.

use crate::{ConnectionId, HandshakeNonce, Hello, Writer};

const SERIAL_BYTES: usize = 6;

/// What a connection needs that the client's confirmation does not repeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WelcomeCookie {
    pub connection_id: ConnectionId,
    /// Rises with each welcome under one key, which makes the nonce unique. It is below 2^48.
    pub serial: u64,
    /// The number of claims of the seats that the replica knew of at the hello.
    pub claim_count: u8,
}

impl WelcomeCookie {
    /// Returns the server nonce for the welcome of `hello`: `serial`, `claim_count` and a tag under `key`.
    pub fn seal(self, key: &[u8; 32], hello: &Hello) -> HandshakeNonce {
        let mut fields = Vec::with_capacity(48);
        fields.write_bytes(&self.serial.to_le_bytes()[..SERIAL_BYTES]);
        fields.write_u8(self.claim_count);
        fields.write_u32(self.connection_id.0);
        fields.write_u32(hello.key_id.0);
        fields.write_u64(hello.session_id.0);
        fields.write_bytes(&hello.client_nonce);
        hello.grant.encode(&mut fields);
        let tag = blake3::keyed_hash(key, &fields);
        std::array::from_fn(|index| if index <= SERIAL_BYTES { fields[index] } else { tag.as_bytes()[index] })
    }

    /// Returns the cookie in `server_nonce`, if `key` has sealed it for `hello` and `connection_id`.
    pub fn open(
        key: &[u8; 32],
        hello: &Hello,
        connection_id: ConnectionId,
        server_nonce: HandshakeNonce,
    ) -> Option<Self> {
        let mut serial_bytes = [0; 8];
        serial_bytes[..SERIAL_BYTES].copy_from_slice(&server_nonce[..SERIAL_BYTES]);
        let cookie =
            Self { connection_id, serial: u64::from_le_bytes(serial_bytes), claim_count: server_nonce[SERIAL_BYTES] };
        // Integers compare in constant time.
        (u128::from_le_bytes(cookie.seal(key, hello)) == u128::from_le_bytes(server_nonce)).then_some(cookie)
    }
}
