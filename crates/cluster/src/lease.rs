//! Limits how long a node stays an established owner without contact with the rest of its cluster.
//!
//! The others stop waiting for a silent node about 13 s after its last message. Its own member list shows the isolation
//! much later if it was paused, or if the cluster is large, and two such owners would confirm each other meanwhile.

use std::collections::BTreeSet;

use framelog_protocol::ServerId;

use crate::view::View;

/// Messages that have waited in a socket during a shorter pause renew the lease, so it covers at most twice this time.
const LEASE_DURATION_US: u64 = 5_000_000;
const RENEWAL_INTERVAL_US: u64 = 500_000;
/// Three servers that are cut off together are awaited for 70 s, as a mass failure.
const MIN_SERVER_COUNT: usize = 3;
/// Within those 70 s, each server of a minority lists more than this many others as down, and so the majority is lost.
const SERVERS_PER_CONTACT: usize = 100;

pub(crate) struct Lease {
    local_server_id: ServerId,
    /// The servers that have been heard since `interval_start_us`.
    heard_servers: BTreeSet<ServerId>,
    interval_start_us: u64,
    next_renewal_us: u64,
    expiry_us: u64,
}

impl Lease {
    pub fn new(local_server_id: ServerId, now_us: u64) -> Self {
        Self {
            local_server_id,
            heard_servers: [local_server_id].into(),
            interval_start_us: now_us,
            next_renewal_us: now_us,
            expiry_us: now_us + LEASE_DURATION_US,
        }
    }

    pub fn is_valid(&self, now_us: u64) -> bool {
        now_us < self.expiry_us
    }

    pub fn record_contact(&mut self, server_id: ServerId) {
        self.heard_servers.insert(server_id);
    }

    /// Renews the lease once a majority, or enough servers for the size of the cluster, have been heard.
    pub fn advance(&mut self, now_us: u64, view: &View) {
        if now_us < self.next_renewal_us && self.is_valid(now_us) {
            return;
        }
        self.next_renewal_us = now_us + RENEWAL_INTERVAL_US;
        let is_renewed = self.heard_servers.len()
            >= MIN_SERVER_COUNT.max(view.alive_server_count / SERVERS_PER_CONTACT)
            || view.is_majority(|entry| self.heard_servers.contains(&entry.member.id.node_id.server_id));
        if is_renewed {
            self.expiry_us = self.interval_start_us + LEASE_DURATION_US;
        }
        if is_renewed || !self.is_valid(now_us) && now_us >= self.interval_start_us + LEASE_DURATION_US {
            (self.heard_servers, self.interval_start_us) = ([self.local_server_id].into(), now_us);
        }
    }
}
