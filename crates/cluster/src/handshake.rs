//! The two messages that travel outside a link, and so pass between clusters.
//!
//! A node accepts only links that name its boot id, and answers any other with an [`Introduction`]. The sender uses the
//! boot id in it only if both have the same cluster id. So the first contact is the only check: gossip then spreads the
//! boot ids within the cluster. It guards against reused addresses, not against anybody who has the cluster secret.
//!
//! After an upgrade, the id from the earlier release's files stands in until the founding, for which no match may wait.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use framelog_metadata::ClusterId;
use framelog_protocol::{BootId, Member};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

const WARNING_INTERVAL_US: u64 = 10_000_000;
/// How long a greeting marks its sender's seed list as another cluster's. Voters greet their seeds once a second.
const FOREIGN_LIST_LIFETIME_US: u64 = 30_000_000;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Introduction {
    boot_id: BootId,
    peer_address: SocketAddr,
    cluster_id: Option<ClusterId>,
    earlier_cluster_id: Option<u64>,
}

/// A datagram of the metadata group for a seed, or the answer to one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Greeting {
    pub source: SocketAddr,
    pub datagram: Vec<u8>,
    cluster_id: Option<ClusterId>,
    seed_list_hash: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Handshake {
    Introduction(Introduction),
    Greeting(Greeting),
}

impl Handshake {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a handshake message is serializable")
    }
}

/// The server's cluster, which its registry driver reports, and its seeds.
#[derive(Default)]
pub(crate) struct Affiliation {
    cluster_id: Option<ClusterId>,
    earlier_cluster_id: Option<u64>,
    seed_addresses: BTreeSet<SocketAddr>,
    seed_list_hash: u32,
    /// The seed lists of other clusters that name this node's address, each with its expiry.
    foreign_list_hashes: BTreeMap<u32, u64>,
    next_warning_us: u64,
}

impl Affiliation {
    pub fn set_cluster_id(&mut self, cluster_id: ClusterId) {
        self.cluster_id = Some(cluster_id);
    }

    pub fn set_earlier_cluster_id(&mut self, earlier_cluster_id: Option<u64>) {
        self.earlier_cluster_id = earlier_cluster_id;
    }

    pub fn get_seed_addresses(&self) -> &BTreeSet<SocketAddr> {
        &self.seed_addresses
    }

    pub fn set_seed_addresses(&mut self, addresses: BTreeSet<SocketAddr>) {
        self.seed_list_hash = xxh3_64(&postcard::to_stdvec(&addresses).expect("addresses are serializable")) as u32;
        self.seed_addresses = addresses;
    }

    pub fn build_greeting(&self, source: SocketAddr, datagram: Vec<u8>) -> Greeting {
        Greeting { source, datagram, cluster_id: self.cluster_id, seed_list_hash: self.seed_list_hash }
    }

    /// Returns false if `other` is from an empty server of a cluster whose former seed has had this node's address. An
    /// answer would make it join this cluster.
    pub fn admit_greeting(&mut self, now_us: u64, other: &Greeting) -> bool {
        self.foreign_list_hashes.retain(|_, expiry_us| now_us < *expiry_us);
        let is_foreign = self.cluster_id.zip(other.cluster_id).is_some_and(|(own_id, other_id)| own_id != other_id);
        if is_foreign && other.seed_list_hash != self.seed_list_hash {
            self.foreign_list_hashes.insert(other.seed_list_hash, now_us + FOREIGN_LIST_LIFETIME_US);
        }
        other.cluster_id.is_some() || !self.foreign_list_hashes.contains_key(&other.seed_list_hash)
    }

    pub fn has_cluster_id(&self) -> bool {
        self.cluster_id.is_some()
    }

    pub fn can_identify_peers(&self) -> bool {
        self.cluster_id.is_some() || self.earlier_cluster_id.is_some()
    }

    pub fn build_introduction(&self, local: &Member) -> Introduction {
        let Self { cluster_id, earlier_cluster_id, .. } = *self;
        Introduction { boot_id: local.id.boot_id, peer_address: local.peer_address, cluster_id, earlier_cluster_id }
    }

    /// Returns the boot id of `other` if it belongs to this cluster.
    pub fn check_introduction(&mut self, now_us: u64, other: Introduction) -> Option<BootId> {
        let is_same_cluster = match self.cluster_id.zip(other.cluster_id) {
            Some((own_id, other_id)) => own_id == other_id,
            None => self.earlier_cluster_id? == other.earlier_cluster_id?,
        };
        if is_same_cluster {
            return Some(other.boot_id);
        }
        if now_us >= self.next_warning_us {
            self.next_warning_us = now_us + WARNING_INTERVAL_US;
            tracing::warn!(
                other_address = %other.peer_address,
                "ignoring a server of another cluster that has the same cluster secret; to add it to this cluster, \
                 drain it and start it with an empty data directory and these --seeds"
            );
        }
        None
    }
}
