//! QUIC stateless resets, with which a restarted gateway ends the connections of its previous process.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use framelog_protocol::ServerId;
use quinn_proto::crypto::{CryptoError, HmacKey};
use quinn_proto::{ConnectionId, ConnectionIdGenerator, EndpointConfig, RandomConnectionIdGenerator};

const KEY_ID_BYTES: usize = 2;

/// The keys of a gateway's stateless resets, one for each cluster secret. They open no datagram of a room.
///
/// A connection id starts with the id of its key, so a process finds that key after a rotation has reordered the secrets.
#[derive(Clone)]
pub struct StatelessResetKey(Vec<DerivedKey>);

#[derive(Clone)]
struct DerivedKey {
    id: [u8; KEY_ID_BYTES],
    bytes: [u8; blake3::KEY_LEN],
}

impl StatelessResetKey {
    /// The keys survive a restart. They differ between servers, or each would give out the others' reset tokens.
    ///
    /// # Panics
    /// If `cluster_secrets` is empty.
    pub fn derive(cluster_secrets: &[&str], server_id: ServerId) -> Self {
        assert!(!cluster_secrets.is_empty(), "cluster_secrets is empty");
        let derive_key = |secret: &&str| {
            let cluster_key = blake3::derive_key("framelog 1 stateless reset key", secret.as_bytes());
            let bytes: [u8; blake3::KEY_LEN] = blake3::keyed_hash(&cluster_key, &server_id.0.to_le_bytes()).into();
            let id = blake3::derive_key("framelog 1 stateless reset key id", &bytes);
            DerivedKey { id: std::array::from_fn(|index| id[index]), bytes }
        };
        Self(cluster_secrets.iter().map(derive_key).collect())
    }

    fn sign_connection_id(&self, connection_id: &[u8]) -> blake3::Hash {
        let key = self.0.iter().find(|key| connection_id.starts_with(&key.id)).unwrap_or(&self.0[0]);
        blake3::keyed_hash(&key.bytes, connection_id)
    }

    pub(crate) fn build_endpoint_config(&self) -> EndpointConfig {
        let mut config = EndpointConfig::new(Arc::new(self.clone()));
        let key_id = self.0[0].id;
        config.cid_generator(move || Box::new(PrefixedIdGenerator { key_id, generator: Default::default() }));
        // Every browser needs a reset at once. Each is smaller than the packet that it answers.
        config.min_reset_interval(Duration::ZERO);
        config
    }
}

impl HmacKey for StatelessResetKey {
    fn sign(&self, data: &[u8], signature: &mut [u8]) {
        signature.copy_from_slice(self.sign_connection_id(data).as_bytes());
    }

    fn signature_len(&self) -> usize {
        blake3::OUT_LEN
    }

    fn verify(&self, data: &[u8], signature: &[u8]) -> Result<(), CryptoError> {
        (self.sign_connection_id(data) == *signature).then_some(()).ok_or(CryptoError)
    }
}

impl fmt::Debug for StatelessResetKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("<redacted>")
    }
}

/// Starts each connection id with `key_id`. Unlike the default generator, it accepts the ids of another process.
struct PrefixedIdGenerator {
    key_id: [u8; KEY_ID_BYTES],
    generator: RandomConnectionIdGenerator,
}

impl ConnectionIdGenerator for PrefixedIdGenerator {
    fn generate_cid(&mut self) -> ConnectionId {
        let mut connection_id = self.generator.generate_cid();
        connection_id[..KEY_ID_BYTES].copy_from_slice(&self.key_id);
        connection_id
    }

    fn cid_len(&self) -> usize {
        self.generator.cid_len()
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}
