//! The token that a matchmaker hands to a player.
//!
//! Its client key is a keyed hash of the room and the grant. A server derives the same key from a hello's cleartext,
//! so it stores no tokens, and a token whose room or seats were edited authenticates nothing.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;

use crate::{
    AddressList, BootstrapAddress, DecodeError, GatewayPorts, Grant, KeyId, NamedAddress, Reader, RoomId, RoomSettings,
    SeatSet, Writer,
};

/// Version 1 has no generation, and version 2 no dual-stack address or bootstrap name.
pub const TOKEN_VERSION: u8 = 3;
const MAX_REPLICA_COUNT: usize = 3;
/// Every token is longer, and a room id or an API key that is passed by mistake is not.
const MIN_TOKEN_TEXT_BYTES: usize = 65;
const MAX_TOKEN_TEXT_BYTES: usize = 512;

/// The secret that a token's holder shares with the servers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ClientKey(pub [u8; 32]);

impl fmt::Debug for ClientKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ClientKey(redacted)")
    }
}

/// The right to play or watch one room. Its text form is URL-safe Base64, and is a secret.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Token {
    pub key_id: KeyId,
    pub room_id: RoomId,
    pub grant: Grant,
    pub settings: RoomSettings,
    pub client_key: ClientKey,
    /// The room's replicas when the token was issued, the leader first, then possibly a bootstrap address or a
    /// server's first port.
    pub addresses: AddressList,
    pub bootstrap_name: Option<NamedAddress>,
    /// Present if the issuing server has a gateway.
    pub gateway_ports: Option<GatewayPorts>,
}

impl Token {
    /// Adds `bootstrap_address`, if there is one, in place of the addresses after the first three.
    pub fn with_bootstrap_address(self, bootstrap_address: Option<&BootstrapAddress>) -> Self {
        let (literal_address, bootstrap_name) = match bootstrap_address {
            Some(BootstrapAddress::Literal(address)) => (Some((*address).into()), None),
            Some(BootstrapAddress::Named(name)) => (None, Some(name.clone())),
            None => return self,
        };
        let addresses = self.addresses.iter().copied().take(MAX_REPLICA_COUNT).chain(literal_address).collect();
        Self { addresses, bootstrap_name, ..self }
    }
}

impl fmt::Display for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = vec![TOKEN_VERSION];
        bytes.write_u32(self.key_id.0);
        bytes.write_u64(self.room_id.0);
        self.grant.encode(&mut bytes);
        let mut suffix = Vec::new();
        self.gateway_ports.iter().for_each(|ports| ports.encode(&mut suffix));
        self.settings.encode_with_suffix(&suffix, &mut bytes);
        bytes.write_bytes(&self.client_key.0);
        self.addresses.encode(&mut bytes);
        self.bootstrap_name.iter().for_each(|name| name.encode(&mut bytes));
        formatter.write_str(&URL_SAFE_NO_PAD.encode(bytes))
    }
}

impl FromStr for Token {
    type Err = DecodeError;

    /// Parses a token, ignoring surrounding white space and a byte order mark.
    fn from_str(text: &str) -> Result<Self, DecodeError> {
        let text = text.trim_start_matches('\u{feff}').trim();
        if text.len() > MAX_TOKEN_TEXT_BYTES {
            return Err(DecodeError::Invalid("token: longer than 512 characters"));
        }
        if text.len() < MIN_TOKEN_TEXT_BYTES {
            return Err(DecodeError::Invalid("token: too short; expected one of the `tokens` from the room API"));
        }
        let bytes = URL_SAFE_NO_PAD.decode(text).map_err(|_| DecodeError::Invalid("token: not URL-safe Base64"))?;
        let reader = &mut Reader::new(&bytes);
        let version = reader.read_stored_version("token", TOKEN_VERSION)?;
        let (key_id, room_id) = (KeyId(reader.read_u32()?), RoomId(reader.read_u64()?));
        let grant = if version == 1 { Grant::decode_without_generation(reader)? } else { Grant::decode(reader)? };
        let (settings, suffix) = RoomSettings::decode_with_suffix(reader)?;
        let token = Self {
            key_id,
            room_id,
            grant,
            settings,
            gateway_ports: Reader::new(suffix).read_if(!suffix.is_empty(), GatewayPorts::decode)?,
            client_key: ClientKey(reader.read_array()?),
            addresses: AddressList::decode(reader)?,
            bootstrap_name: reader.read_if(version >= 3 && !reader.is_empty(), NamedAddress::decode)?,
        };
        let has_valid_seats = token.grant.get_seats().is_subset(SeatSet::from_count(token.settings.seat_count));
        let is_valid = reader.is_empty() && has_valid_seats && !token.addresses.is_empty();
        is_valid.then_some(token).ok_or(DecodeError::Invalid("token content"))
    }
}
