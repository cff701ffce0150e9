//! QUIC stateless resets, with which a restarted gateway ends the connections of its previous process.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use framelog_protocol::ServerId;
use quinn_proto::crypto::{CryptoError, HmacKey};
use quinn_proto::{EndpointConfig, RandomConnectionIdGenerator};

/// The key of a gateway's stateless resets. It opens no datagram of a room.
#[derive(Clone)]
pub struct StatelessResetKey([u8; blake3::KEY_LEN]);

impl StatelessResetKey {
    /// The key survives a restart. It differs between servers, or each would give out the others' reset tokens.
    pub fn derive(cluster_secret: &str, server_id: ServerId) -> Self {
        let cluster_key = blake3::derive_key("framelog 1 stateless reset key", cluster_secret.as_bytes());
        Self(blake3::keyed_hash(&cluster_key, &server_id.0.to_le_bytes()).into())
    }

    pub(crate) fn build_endpoint_config(&self) -> EndpointConfig {
        let mut config = EndpointConfig::new(Arc::new(self.clone()));
        // The default generator ignores the connection ids of another process.
        config.cid_generator(|| Box::new(RandomConnectionIdGenerator::default()));
        // Every browser needs a reset at once. Each is smaller than the packet that it answers.
        config.min_reset_interval(Duration::ZERO);
        config
    }
}

impl HmacKey for StatelessResetKey {
    fn sign(&self, data: &[u8], signature: &mut [u8]) {
        signature.copy_from_slice(blake3::keyed_hash(&self.0, data).as_bytes());
    }

    fn signature_len(&self) -> usize {
        blake3::OUT_LEN
    }

    fn verify(&self, data: &[u8], signature: &[u8]) -> Result<(), CryptoError> {
        (blake3::keyed_hash(&self.0, data) == *signature).then_some(()).ok_or(CryptoError)
    }
}

impl fmt::Debug for StatelessResetKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("<redacted>")
    }
}
