//! The cluster secrets and the keys derived from them.

use std::fmt;

use crate::{ClientKey, Grant, RoomId, RoomSettings, ServerAddress, Token, Writer};

pub const MIN_SECRET_BYTES: usize = 16;

/// A public fingerprint that tells a receiver which secret a packet uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct KeyId(pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyRingError {
    #[error("a cluster secret is required")]
    NoSecret,
    #[error("a cluster secret must have at least {MIN_SECRET_BYTES} bytes, but has {byte_count}")]
    ShortSecret { byte_count: usize },
}

/// What a token permits in one room through the HTTP API, without an API key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HttpGrant {
    Referee,
    /// Reading the segments, this long after the players.
    Viewer {
        delay_ms: u32,
    },
}

#[derive(Clone)]
pub(crate) struct SecretKeys {
    pub key_id: KeyId,
    pub peer_key: [u8; 32],
    pub receipt_key: [u8; 32],
    token_key: [u8; 32],
    http_token_key: [u8; 32],
}

impl SecretKeys {
    fn derive(secret: &[u8]) -> Self {
        let [a, b, c, d, ..] = blake3::derive_key("framelog 1 key id", secret);
        Self {
            key_id: KeyId(u32::from_le_bytes([a, b, c, d])),
            peer_key: blake3::derive_key("framelog 1 peer key", secret),
            receipt_key: blake3::derive_key("framelog 1 receipt key", secret),
            token_key: blake3::derive_key("framelog 1 token key", secret),
            http_token_key: blake3::derive_key("framelog 1 HTTP token key", secret),
        }
    }

    fn derive_http_token(&self, room_id: RoomId, grant: HttpGrant) -> blake3::Hash {
        let mut claims = Vec::with_capacity(16);
        claims.write_u64(room_id.0);
        match grant {
            HttpGrant::Referee => claims.write_u8(0),
            HttpGrant::Viewer { delay_ms } => {
                claims.write_u8(1);
                claims.write_u32(delay_ms);
            }
        }
        blake3::keyed_hash(&self.http_token_key, &claims)
    }

    fn derive_client_key(&self, room_id: RoomId, grant: Grant) -> ClientKey {
        let mut claims = Vec::with_capacity(16);
        claims.write_u64(room_id.0);
        // Stored tokens of version 1 hold the key of generation 0.
        match grant.get_generation() {
            0 => grant.encode_without_generation(&mut claims),
            _ => grant.encode(&mut claims),
        }
        ClientKey(blake3::keyed_hash(&self.token_key, &claims).into())
    }
}

/// The secrets that a server accepts. The first one seals new tokens and peer datagrams.
#[derive(Clone)]
pub struct KeyRing {
    keys: Vec<SecretKeys>,
}

impl KeyRing {
    pub fn new(secrets: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Result<Self, KeyRingError> {
        let derive_keys = |secret: &[u8]| match secret.len() {
            byte_count @ ..MIN_SECRET_BYTES => Err(KeyRingError::ShortSecret { byte_count }),
            _ => Ok(SecretKeys::derive(secret)),
        };
        let keys = secrets.into_iter().map(|secret| derive_keys(secret.as_ref())).collect::<Result<Vec<_>, _>>()?;
        if keys.is_empty() { Err(KeyRingError::NoSecret) } else { Ok(Self { keys }) }
    }

    /// Returns the token for `grant`. `addresses` are client addresses: the room's replicas, the leader first.
    /// Those beyond the capacity of an `AddressList` are omitted.
    pub fn issue_token(
        &self,
        room_id: RoomId,
        grant: Grant,
        settings: RoomSettings,
        addresses: impl IntoIterator<Item = ServerAddress>,
    ) -> Token {
        let keys = self.get_active_keys();
        let (key_id, client_key) = (keys.key_id, keys.derive_client_key(room_id, grant));
        Token {
            key_id,
            room_id,
            grant,
            settings,
            client_key,
            addresses: addresses.into_iter().collect(),
            bootstrap_name: None,
            gateway_ports: None,
        }
    }

    /// Returns the key that the token for `grant` holds, or `None` if `key_id` is not on this ring.
    pub fn derive_client_key(&self, key_id: KeyId, room_id: RoomId, grant: Grant) -> Option<ClientKey> {
        Some(self.find_keys(key_id)?.derive_client_key(room_id, grant))
    }

    /// Returns the token for `grant`, as 64 hexadecimal digits.
    pub fn issue_http_token(&self, room_id: RoomId, grant: HttpGrant) -> String {
        self.get_active_keys().derive_http_token(room_id, grant).to_string()
    }

    /// Returns whether any secret of this ring has issued `token` for `grant`. The comparison takes constant time.
    pub fn verify_http_token(&self, room_id: RoomId, grant: HttpGrant, token: &[u8]) -> bool {
        blake3::Hash::from_hex(token)
            .is_ok_and(|token| self.keys.iter().any(|keys| keys.derive_http_token(room_id, grant) == token))
    }

    pub(crate) fn get_active_keys(&self) -> &SecretKeys {
        &self.keys[0]
    }

    pub(crate) fn iter_keys(&self) -> impl Iterator<Item = &SecretKeys> {
        self.keys.iter()
    }

    pub(crate) fn find_keys(&self, key_id: KeyId) -> Option<&SecretKeys> {
        self.keys.iter().find(|keys| keys.key_id == key_id)
    }
}

impl fmt::Debug for KeyRing {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.keys.iter().map(|keys| keys.key_id)).finish()
    }
}
